package store

import (
	"bytes"
	"slices"
)

const maxArenaBlockBytes = 32 << 10

// byteArena copies many small slices into few allocations, whose size doubles up to maxArenaBlockBytes.
type byteArena struct {
	block []byte
}

func (a *byteArena) cloneBytes(content []byte) []byte {
	if len(content) > maxArenaBlockBytes/8 {
		return bytes.Clone(content)
	}
	if len(content) > cap(a.block)-len(a.block) {
		a.block = make([]byte, 0, max(min(2*cap(a.block), maxArenaBlockBytes), len(content)))
	}
	a.block = append(a.block, content...)
	return slices.Clip(a.block[len(a.block)-len(content):])
}
