package host

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// uncachedFileSystem opens files as uncachedFile.
type uncachedFileSystem struct{ vfs.FS }

// BypassPageCache returns a view of fs for reading large files once. Its ReadAt calls use the
// pages that are cached, and add none. Before Linux 6.17, or on tmpfs, they are ordinary reads.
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

// ReadWithoutCaching reports whether it has filled buffer. If not, the caller makes an ordinary read.
func ReadWithoutCaching(descriptor uintptr, buffer []byte, offset int64) bool {
	count, _ := unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_DONTCACHE)
	return count == len(buffer)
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
