package host

import (
	"errors"
	"os"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	walCategory       = "raft-log"
	directBlockBytes  = 4096
	directBufferBytes = 1 << 20
)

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
