package host

import (
	"errors"
	"os"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"hubbard.example/ledgerkv/internal/wal"
)

const (
	directBlockBytes  = 4096
	directBufferBytes = 1 << 20
	// writebackBytes is the most bulk data that a WAL sync can find ahead of it
	// in the disk's queue.
	writebackBytes = 128 << 10
)

// fileSystem keeps the disk responsive for the WAL. WAL writes bypass the page
// cache, and all other sequential writes reach the disk one small piece at a time.
type fileSystem struct {
	vfs.FS
	writeback sync.Mutex
}

// NewFileSystem returns the file system of a node's data directory.
func NewFileSystem() vfs.FS {
	return &fileSystem{FS: vfs.Default}
}

func (f *fileSystem) Unwrap() vfs.FS {
	return f.FS
}

func (f *fileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	switch {
	case err != nil:
		return nil, err
	case category == wal.WriteCategory:
		return openDirect(name, file), nil
	default:
		return &pacedFile{File: file, writeback: &f.writeback}, nil
	}
}

func (f *fileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err == nil && category == wal.WriteCategory {
		file = openDirect(name, file)
	}
	return file, err
}

// directFile writes whole blocks with O_DIRECT. Reads and syncs use the ordinary descriptor.
type directFile struct {
	vfs.File
	direct *os.File
}

// openDirect returns file itself on a file system without direct I/O.
func openDirect(name string, file vfs.File) vfs.File {
	direct, err := os.OpenFile(name, os.O_WRONLY|unix.O_DIRECT, 0)
	if err != nil {
		return file
	}
	return &directFile{File: file, direct: direct}
}

var alignedBuffers = sync.Pool{New: func() any {
	buffer := make([]byte, directBufferBytes+directBlockBytes)
	padding := -uintptr(unsafe.Pointer(&buffer[0])) % directBlockBytes
	return (*[directBufferBytes]byte)(buffer[padding:])
}}

func (f *directFile) WriteAt(data []byte, offset int64) (writtenBytes int, err error) {
	if len(data)%directBlockBytes != 0 || offset%directBlockBytes != 0 {
		return f.File.WriteAt(data, offset)
	}
	buffer := alignedBuffers.Get().(*[directBufferBytes]byte)
	defer alignedBuffers.Put(buffer)
	for writtenBytes < len(data) && err == nil {
		var pieceBytes int
		pieceBytes, err = f.direct.WriteAt(buffer[:copy(buffer[:], data[writtenBytes:])], offset+int64(writtenBytes))
		writtenBytes += pieceBytes
	}
	if errors.Is(err, unix.EINVAL) {
		// The device's blocks are larger than directBlockBytes.
		return f.File.WriteAt(data, offset)
	}
	return writtenBytes, err
}

func (f *directFile) Close() error {
	return errors.Join(f.direct.Close(), f.File.Close())
}

// pacedFile writes back as it is written, so that its final sync is short.
type pacedFile struct {
	vfs.File
	writeback                 *sync.Mutex
	writtenBytes, onDiskBytes int64
}

func (f *pacedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.writtenBytes += int64(count)
	for ; err == nil && f.writtenBytes-f.onDiskBytes >= writebackBytes; f.onDiskBytes += writebackBytes {
		f.writeback.Lock()
		// Waiting consumes a writeback error that fsync would have reported, so it is returned here.
		err = unix.SyncFileRange(int(f.Fd()), f.onDiskBytes, writebackBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		f.writeback.Unlock()
		if errors.Is(err, unix.ENOSYS) {
			return count, nil
		}
	}
	return count, err
}
