package host

import (
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Open makes the random reads of a file yield their processor while the disk works.
func (f *fileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !slices.Contains(options, vfs.RandomReadsOption) {
		return file, err
	}
	return &yieldingFile{File: file, descriptor: int(file.Fd())}, nil
}

// yieldingFile keeps disk reads from occupying processors. The runtime takes a
// processor back from a blocked system call only after about as long as an SSD
// needs to answer, so 30,000 reads a second would hold several of them.
type yieldingFile struct {
	vfs.File
	descriptor int
}

// ReadAt must not overlap Close.
func (f *yieldingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	// On a miss in the page cache, this starts the read and returns.
	if count, err := unix.Preadv2(f.descriptor, [][]byte{buffer}, offset, unix.RWF_NOWAIT); err == nil && count == len(buffer) {
		PageCacheHitCount.Add(1)
		return count, nil
	}
	PageCacheMissCount.Add(1)
	runtime.Gosched()
	return f.File.ReadAt(buffer, offset)
}
