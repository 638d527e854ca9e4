package host

import (
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// From minDirectReadBytes on, a direct read saves more CPU time than its descriptor costs.
	minDirectReadBytes = 32 << 10
	// directReadBufferBytes holds a read of readBufferBytes at any offset.
	directReadBufferBytes = readBufferBytes + DirectAlignmentBytes
)

var (
	systemPageBytes   = int64(os.Getpagesize())
	directReadBuffers = sync.Pool{New: func() any { return new(AllocateAligned(directReadBufferBytes)) }}
)

// ReopenDirect returns a second descriptor of an open file, with O_DIRECT. It also works after the file has been unlinked.
func ReopenDirect(descriptor uintptr) (int, error) {
	return unix.Open("/proc/self/fd/"+strconv.Itoa(int(descriptor)), unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
}

// CheckRangeCached reports whether the page cache has every page of a range that is not empty. It counts a page
// whose read is still in progress. It fails before Linux 6.5.
func CheckRangeCached(descriptor uintptr, offset int64, sizeBytes int) (bool, error) {
	var counts unix.Cachestat_t
	err := unix.Cachestat(uint(descriptor), &unix.CachestatRange{Off: uint64(offset), Len: uint64(sizeBytes)}, &counts, 0)
	return err == nil && int64(counts.Cache) > (offset+int64(sizeBytes)-1)/systemPageBytes-offset/systemPageBytes, err
}

// ReadWithoutCaching reports whether it has filled buffer. If not, the caller makes an ordinary read, which also reports any error.
//
// A large range that is not known to be cached is read with O_DIRECT, which takes a third of the CPU time of filling and
// evicting pages. Any other read adds no page from Linux 6.17 on.
func ReadWithoutCaching(descriptor uintptr, buffer []byte, offset int64) bool {
	if len(buffer) >= minDirectReadBytes {
		if isCached, _ := CheckRangeCached(descriptor, offset, len(buffer)); !isCached && readDirectly(descriptor, buffer, offset) {
			return true
		}
	}
	count, _ := unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_DONTCACHE)
	return count == len(buffer)
}

// readDirectly holds its descriptor only during the call, so no budget of descriptors counts one for each open file.
func readDirectly(descriptor uintptr, output []byte, offset int64) bool {
	direct, err := ReopenDirect(descriptor)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(direct) }() // The file is only read.
	buffer := directReadBuffers.Get().(*[]byte)
	defer directReadBuffers.Put(buffer)
	for len(output) > 0 {
		skippedBytes := int(offset % DirectAlignmentBytes)
		endBytes := min(skippedBytes+len(output), directReadBufferBytes)
		alignedBytes := (endBytes + DirectAlignmentBytes - 1) / DirectAlignmentBytes * DirectAlignmentBytes
		if count, _ := unix.Pread(direct, (*buffer)[:alignedBytes], offset-int64(skippedBytes)); count < endBytes {
			return false
		}
		copiedBytes := copy(output, (*buffer)[skippedBytes:endBytes])
		output, offset = output[copiedBytes:], offset+int64(copiedBytes)
	}
	return true
}
