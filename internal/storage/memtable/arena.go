package memtable

import (
	"bytes"
	"slices"
	"unsafe"
)

const (
	maxArenaBlockBytes = 32 << 10
	maxCopiedBytes     = maxArenaBlockBytes / 8
)

// Arena copies many small slices into few allocations, whose size doubles up to maxArenaBlockBytes.
type Arena struct {
	block []byte
}

// CloneBytes returns a copy of content.
func (a *Arena) CloneBytes(content []byte) []byte {
	if len(content) > maxCopiedBytes {
		return bytes.Clone(content)
	}
	if len(content) > cap(a.block)-len(a.block) {
		a.block = make([]byte, 0, max(min(2*cap(a.block), maxArenaBlockBytes), len(content)))
	}
	a.block = append(a.block, content...)
	return slices.Clip(a.block[len(a.block)-len(content):])
}

// bufferRange locates bytes in a bufferList without a pointer.
type bufferRange struct {
	bufferIndex, start, end uint32
}

// bufferList is an append-only list of an arena's blocks and of slices that are too large to copy.
type bufferList struct {
	buffers    [][]byte
	arena      Arena
	arenaIndex uint32
}

func (l *bufferList) addBytes(content []byte) bufferRange {
	switch {
	case len(content) == 0:
		return bufferRange{}
	case len(content) > maxCopiedBytes:
		l.buffers = append(l.buffers, content)
		return bufferRange{uint32(len(l.buffers) - 1), 0, uint32(len(content))}
	}
	l.arena.CloneBytes(content)
	block := l.arena.block
	if len(block) == len(content) {
		l.arenaIndex, l.buffers = uint32(len(l.buffers)), append(l.buffers, block[:cap(block)])
	}
	return bufferRange{l.arenaIndex, uint32(len(block) - len(content)), uint32(len(block))}
}

// retainedBuffer is an element of a bufferList whose parts are not copied. The zero value has no part.
type retainedBuffer struct {
	content []byte
	index   uint32
}

func (l *bufferList) retainBuffer(content []byte) retainedBuffer {
	l.buffers = append(l.buffers, content)
	return retainedBuffer{content, uint32(len(l.buffers) - 1)}
}

// findPart reports whether part is a slice of b that is not empty.
func (b retainedBuffer) findPart(part []byte) (_ bufferRange, found bool) {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(b.content)))
	found = len(part) > 0 && len(part) <= len(b.content) && start <= uintptr(len(b.content)-len(part))
	return bufferRange{b.index, uint32(start), uint32(start) + uint32(len(part))}, found
}

// getBytes never returns nil.
func (l *bufferList) getBytes(located bufferRange) []byte {
	if located.end == 0 {
		return []byte{}
	}
	return l.buffers[located.bufferIndex][located.start:located.end:located.end]
}

// AliasString returns key as a string. key must not change while the string is in use.
func AliasString(key []byte) string {
	return unsafe.String(unsafe.SliceData(key), len(key))
}

// AliasBytes is the inverse of AliasString. The result must not be modified.
func AliasBytes(key string) []byte {
	return unsafe.Slice(unsafe.StringData(key), len(key))
}
