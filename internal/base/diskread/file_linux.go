package diskread

import (
	"hash/maphash"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"hubbard.example/ledgerkv/internal/base/host"
)

// missHistoryLength is about the number of misses within which a second miss of a range makes it popular.
const missHistoryLength = 4096

var (
	pageBytes       = int64(os.Getpagesize())
	descriptorCount atomic.Int64
	lacksRangeCheck atomic.Bool
	missSeed        = maphash.MakeSeed()
	missHistory     [missHistoryLength]atomic.Uint64
)

// File is a second view of an open file. It is safe for concurrent use, and acquires its resources at their first use.
type File struct {
	descriptor uintptr
	sizeBytes  int64

	mapOnce sync.Once
	// mapping is never accessed. It exists because mincore takes an address, and unlike RWF_NOWAIT starts no read on any kernel.
	mapping []byte

	// expectsMiss is set while the last range was not cached, and the kernel has host.CheckRangeCached.
	expectsMiss atomic.Bool

	directOnce sync.Once
	// directDescriptor has O_DIRECT, or is negative.
	directDescriptor int
}

// NewFile takes the descriptor of an open file that never changes.
func NewFile(descriptor uintptr, sizeBytes int64) *File {
	return &File{descriptor: descriptor, sizeBytes: sizeBytes, directDescriptor: -1}
}

// IsCached reports whether the page cache holds all of a range. It is true for a range outside the file, whose read fails at once.
func (f *File) IsCached(offset int64, sizeBytes int) bool {
	end := offset + int64(sizeBytes)
	if offset < 0 || sizeBytes == 0 || end > f.sizeBytes {
		return true
	}
	if f.expectsMiss.Load() {
		// This call takes less than half of the time of mincore, but proves only a miss.
		isCached, err := host.CheckRangeCached(f.descriptor, offset, sizeBytes)
		if err != nil {
			lacksRangeCheck.Store(true)
		} else if !isCached {
			return false
		}
		f.expectsMiss.Store(false)
	}
	isCached := f.checkPagesLoaded(offset, end)
	if !isCached && !lacksRangeCheck.Load() {
		f.expectsMiss.Store(true)
	}
	return isCached
}

func (f *File) checkPagesLoaded(offset, end int64) bool {
	f.mapOnce.Do(func() {
		f.mapping, _ = unix.Mmap(int(f.descriptor), 0, int(f.sizeBytes), unix.PROT_NONE, unix.MAP_SHARED)
	})
	if f.mapping == nil {
		return false
	}
	var states [32]byte
	for offset -= offset % pageBytes; offset < end; offset += int64(len(states)) * pageBytes {
		pageCount := min((end-offset+pageBytes-1)/pageBytes, int64(len(states)))
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&f.mapping[offset])), uintptr(pageCount*pageBytes), uintptr(unsafe.Pointer(&states)))
		for _, state := range states[:pageCount] {
			if errno != 0 || state&1 == 0 {
				return false
			}
		}
	}
	return true
}

// prepareDirectRead reports whether f supports direct reads. Those never fill the
// page cache, so it also requests a range into that cache if it was missed recently.
func (f *File) prepareDirectRead(offset int64, sizeBytes int) bool {
	f.directOnce.Do(func() {
		if getQueue() == nil {
			return
		}
		if descriptor, err := host.ReopenDirect(f.descriptor); err == nil {
			f.directDescriptor = descriptor
			descriptorCount.Add(1)
		}
	})
	if f.directDescriptor < 0 {
		return false
	}
	hash := maphash.Comparable(missSeed, [2]int64{int64(f.descriptor), offset})
	if missHistory[hash%missHistoryLength].Swap(hash) == hash {
		f.prefetchRange(offset, sizeBytes)
	}
	return true
}

func (f *File) prefetchRange(offset int64, sizeBytes int) {
	host.PrefetchPages(f.descriptor, offset, int64(sizeBytes))
}

// Close releases what f has added to its descriptor. No call or read of f may be in progress.
func (f *File) Close() {
	if f.mapping != nil {
		_ = unix.Munmap(f.mapping) // It fails only for an invalid range.
	}
	if f.directDescriptor >= 0 {
		_ = unix.Close(f.directDescriptor) // The file is only read.
		descriptorCount.Add(-1)
	}
	f.mapping, f.directDescriptor = nil, -1
}

// CountDescriptors returns the number of descriptors that all files have added.
func CountDescriptors() int {
	return int(descriptorCount.Load())
}
