// Package cacheline loads scattered memory into the processor's cache ahead of its use, so that the misses overlap.
// On amd64 and arm64, that takes about half as long as a loop of ordinary loads. Elsewhere it does nothing.
package cacheline

import "unsafe"

const (
	lineBytes = 64
	// groupLength exceeds the number of cache misses that a core keeps in flight.
	groupLength = 64
)

// Loader collects addresses, and starts their loads in groups. The zero value is empty. It belongs on the stack.
type Loader struct {
	addresses [groupLength]unsafe.Pointer
	count     int
}

// AddPointer adds the line that holds the first byte of *pointer. pointer may be nil.
func AddPointer[T any](l *Loader, pointer *T) {
	if l.count == groupLength {
		l.StartLoads()
	}
	l.addresses[l.count%groupLength] = unsafe.Pointer(pointer)
	l.count++
}

// AddBytes adds every line of content.
func (l *Loader) AddBytes(content []byte) {
	for offset := 0; offset < len(content)-1; offset += lineBytes {
		AddPointer(l, &content[offset])
	}
	if len(content) > 0 {
		AddPointer(l, &content[len(content)-1])
	}
}

// StartLoads empties l, and does not wait for the memory.
func (l *Loader) StartLoads() {
	prefetchAddresses(&l.addresses[0], l.count)
	l.count = 0
}
