package host

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// writebackBytes is the most bulk data that a WAL sync can find ahead of it in
// the disk's queue.
const writebackBytes = 128 << 10

// fileSystem keeps the disk responsive for the WAL: a node's sequential writes
// reach the disk one small piece at a time.
type fileSystem struct {
	vfs.FS
	pieceBytes int64
	writeback  sync.Mutex
}

// NewFileSystem returns the file system of a node's data directory.
func NewFileSystem() vfs.FS {
	return NewPacedFileSystem(writebackBytes)
}

// NewPacedFileSystem returns a file system whose new files together have at most pieceBytes in the disk's queue.
func NewPacedFileSystem(pieceBytes int64) vfs.FS {
	return &fileSystem{FS: vfs.Default, pieceBytes: pieceBytes}
}

func (f *fileSystem) Unwrap() vfs.FS {
	return f.FS
}

func (f *fileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &pacedFile{File: file, writeback: &f.writeback, pieceBytes: f.pieceBytes}, nil
}

func (f *fileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil || category != TableCategory {
		return file, err
	}
	return &pacedFile{File: file, writeback: &f.writeback, pieceBytes: f.pieceBytes}, nil
}

// pacedFile writes back as it is written, so that its final sync is short.
type pacedFile struct {
	vfs.File
	writeback                             *sync.Mutex
	pieceBytes, writtenBytes, onDiskBytes int64
}

func (f *pacedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.writtenBytes += int64(count)
	for ; err == nil && f.writtenBytes-f.onDiskBytes >= f.pieceBytes; f.onDiskBytes += f.pieceBytes {
		f.writeback.Lock()
		// Waiting consumes a writeback error that fsync would have reported, so it is returned here.
		err = unix.SyncFileRange(int(f.Fd()), f.onDiskBytes, f.pieceBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		f.writeback.Unlock()
		if errors.Is(err, unix.ENOSYS) {
			return count, nil
		}
	}
	return count, err
}
