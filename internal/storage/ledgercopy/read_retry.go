package ledgercopy

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The delays between the attempts of one read double, and total about 4 s.
const (
	firstReadRetryDelay = 250 * time.Millisecond
	maxReadRetryCount   = 4
)

// ReadRetrier repeats the reads of one survivor's file, so that a transient EIO is not taken for damage.
type ReadRetrier struct {
	// hasFailed is set once every attempt of a read has failed. Later reads are repeated
	// once and without a delay, since a file can have thousands of unreadable blocks.
	hasFailed atomic.Bool
}

func RetryRead[Result any](retrier *ReadRetrier, read func() (Result, error)) (Result, error) {
	result, err := read()
	for retryCount := 0; errors.Is(err, syscall.EIO); retryCount++ {
		if retrier.hasFailed.Load() {
			return read()
		} else if retryCount == maxReadRetryCount {
			retrier.hasFailed.Store(true)
			break
		}
		time.Sleep(firstReadRetryDelay << retryCount)
		result, err = read()
	}
	return result, err
}

// RetryingFileSystem gives each file that it opens for reading a ReadRetrier.
type RetryingFileSystem struct {
	vfs.FS
}

func (f RetryingFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &retryingFile{File: file}, nil
}

type retryingFile struct {
	vfs.File
	retrier ReadRetrier
}

func (f *retryingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return RetryRead(&f.retrier, func() (int, error) { return f.File.ReadAt(buffer, offset) })
}

// Read relies on read(2), which does not advance the offset if it fails.
func (f *retryingFile) Read(buffer []byte) (int, error) {
	return RetryRead(&f.retrier, func() (int, error) { return f.File.Read(buffer) })
}
