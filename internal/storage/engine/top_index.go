package engine

import (
	"bytes"
	"sort"
)

// topIndex maps the last key of each index block to its location. It is two allocations
// without pointers, so a search has few cache misses, and a collection skips it.
type topIndex struct {
	keys    []byte
	entries []topIndexEntry
}

// topIndexEntry has offsets in topIndex.keys.
type topIndexEntry struct {
	keyStart, keyEnd uint32
	location
}

func (x *topIndex) appendEntry(lastKey []byte, block location) {
	x.entries = append(x.entries, topIndexEntry{uint32(len(x.keys)), uint32(len(x.keys) + len(lastKey)), block})
	x.keys = append(x.keys, lastKey...)
}

func (x *topIndex) getLastKey(index int) []byte {
	entry := &x.entries[index]
	return x.keys[entry.keyStart:entry.keyEnd:entry.keyEnd]
}

// skipBefore returns the entries whose blocks end at key or later.
func (x *topIndex) skipBefore(key []byte) topIndex {
	index := sort.Search(len(x.entries), func(index int) bool { return bytes.Compare(x.getLastKey(index), key) >= 0 })
	return topIndex{x.keys, x.entries[index:]}
}
