package httpapi

import "slices"

// maxPooledBufferBytes bounds each buffer that a pooled exchange keeps.
const maxPooledBufferBytes = 16 << 10

func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxPooledBufferBytes {
		return nil
	}
	return buffer[:0]
}

// growBuffer is slices.Grow for sizes that a client chooses. That function clears its memory without
// preemption, which can keep a garbage collection, and with it the whole node, waiting for 100 ms.
func growBuffer(buffer []byte, extraBytes int) []byte {
	sizeBytes := len(buffer) + extraBytes
	if sizeBytes <= max(cap(buffer), maxPooledBufferBytes) {
		return slices.Grow(buffer, extraBytes)
	}
	return append(make([]byte, 0, sizeBytes), buffer...)
}
