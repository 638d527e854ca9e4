package host

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// readBufferBytes is the largest request that does not delay the syncs of a WAL on the same disk.
	readBufferBytes = 256 << 10
	// A read below minBufferedReadBytes moves the buffer only if it continues the previous one. Any other is of an index.
	minBufferedReadBytes = 32 << 10
)

var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// BufferReads returns fs with large reads, for sequential passes over a few immutable files.
// On a busy disk, the count of its reads decides how long such a pass takes.
func BufferReads(fs vfs.FS) vfs.FS {
	return bufferedFileSystem{fs}
}

type bufferedFileSystem struct{ vfs.FS }

func (f bufferedFileSystem) Unwrap() vfs.FS {
	return f.FS
}

func (f bufferedFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &bufferedFile{File: file}, nil
}

type bufferedFile struct {
	vfs.File
	mutex sync.Mutex
	// buffer is nil until the first large read, and then holds the bytes from start to end.
	buffer      *[readBufferBytes]byte
	start, end  int64
	previousEnd int64
}

// Fd hides the descriptor, through which a caller would bypass the buffer.
func (*bufferedFile) Fd() uintptr {
	return vfs.InvalidFd
}

func (f *bufferedFile) ReadAt(output []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isBuffered := func() bool { return f.buffer != nil && offset >= f.start && offset+int64(len(output)) <= f.end }
	if !isBuffered() && (len(output) >= minBufferedReadBytes || offset == f.previousEnd) && len(output) < readBufferBytes {
		if f.buffer == nil {
			f.buffer = readBuffers.Get().(*[readBufferBytes]byte)
		}
		count, _ := f.File.ReadAt(f.buffer[:], offset) // The direct read reports an error that concerns output.
		f.start, f.end = offset, offset+int64(count)
	}
	if f.previousEnd = offset + int64(len(output)); isBuffered() {
		return copy(output, f.buffer[offset-f.start:]), nil
	}
	return f.File.ReadAt(output, offset)
}

func (f *bufferedFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.buffer != nil {
		readBuffers.Put(f.buffer)
		f.buffer = nil
	}
	return f.File.Close()
}
