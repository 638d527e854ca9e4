// Package bufferpool reuses the buffers of large responses and of watches. As garbage they would cause a
// collection, which delays commits, about twice a second. An unused buffer is freed after two collections.
package bufferpool

import "sync"

const (
	// A pooled capacity is a multiple of classBytes, up to maxBytes. A size below minBytes would waste most of it.
	classBytes = 64 << 10
	minBytes   = classBytes / 2
	maxBytes   = 8 << 20
)

var pools [maxBytes/classBytes + 1]sync.Pool

// AcquireBuffer returns an empty buffer with a capacity of at least sizeBytes. That capacity may hold old data.
func AcquireBuffer(sizeBytes int) []byte {
	if sizeBytes < minBytes || sizeBytes > maxBytes {
		return make([]byte, 0, sizeBytes)
	}
	class := (sizeBytes + classBytes - 1) / classBytes
	if buffer, isPooled := pools[class].Get().(*[]byte); isPooled {
		return *buffer
	}
	return make([]byte, 0, class*classBytes)
}

// ReleaseBuffer takes ownership of buffer, which need not come from AcquireBuffer.
func ReleaseBuffer(buffer []byte) {
	if cap(buffer) >= classBytes && cap(buffer) <= maxBytes {
		pools[cap(buffer)/classBytes].Put(new(buffer[:0]))
	}
}
