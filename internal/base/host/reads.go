package host

import (
	"errors"
	"sync/atomic"
	"unsafe"
)

// ErrNotCached reports a read that would have to wait for the disk.
var ErrNotCached = errors.New("data is not in the page cache")

// PageCacheMissCount counts the lookups of this process that waited for the disk. It stays 0 except on Linux.
var PageCacheMissCount atomic.Uint64

// DirectAlignmentBytes suits O_DIRECT on disks with sectors of up to that size.
const DirectAlignmentBytes = 4 << 10

// AllocateAligned returns a buffer for reads with O_DIRECT.
func AllocateAligned(sizeBytes int) []byte {
	// The allocator aligns most multiples of a page by itself.
	for slackBytes := 0; ; slackBytes = DirectAlignmentBytes {
		buffer := make([]byte, sizeBytes+slackBytes)
		if skippedBytes := int(-uintptr(unsafe.Pointer(&buffer[0])) % DirectAlignmentBytes); skippedBytes <= slackBytes {
			return buffer[skippedBytes : skippedBytes+sizeBytes : skippedBytes+sizeBytes]
		}
	}
}
