package host

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

// uncachedFileSystem opens files as uncachedFile.
type uncachedFileSystem struct{ vfs.FS }

// BypassPageCache returns a view of fs for reading large files once. Its ReadAt calls use the
// pages that are cached, and add none; see ReadWithoutCaching.
func BypassPageCache(fs vfs.FS) vfs.FS {
	return uncachedFileSystem{fs}
}

func (f uncachedFileSystem) Unwrap() vfs.FS {
	return f.FS
}

func (f uncachedFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || file.Fd() == vfs.InvalidFd {
		return file, err
	}
	DisableReadahead(file.Fd())
	return uncachedFile{file, file.Fd()}, nil
}

type uncachedFile struct {
	vfs.File
	descriptor uintptr
}

// Fd hides the descriptor, through which a caller would read into the page cache.
func (uncachedFile) Fd() uintptr {
	return vfs.InvalidFd
}

func (f uncachedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if ReadWithoutCaching(f.descriptor, buffer, offset) {
		return len(buffer), nil
	}
	// The ordinary read reports the end of the file, and any error but an unsupported flag.
	return f.File.ReadAt(buffer, offset)
}
