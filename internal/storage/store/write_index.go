package store

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"strings"
)

// keyHashSeed is random, so that clients cannot choose colliding keys.
var keyHashSeed = maphash.MakeSeed()

func hashKey(key string) uint32 {
	return uint32(maphash.String(keyHashSeed, key))
}

// writeIndex is a hash table with linear probing, from each key of a writeList to its last write.
// Unlike a map, it grows without reading the keys, and lets the cache misses of a batch overlap.
type writeIndex struct {
	// slots has a length of 0 or a power of two, and at most half are used.
	slots    []writeSlot
	keyCount int
	// loadedBytes receives the results of loadSlots, which the compiler would otherwise omit.
	loadedBytes byte
}

type writeSlot struct {
	keyHash uint32
	// ordinal is the index of the write plus 1, or 0 in a free slot.
	ordinal uint32
}

// reserveSlots makes room for addedCount more keys.
func (x *writeIndex) reserveSlots(addedCount int) {
	slotCount := max(len(x.slots), 1)
	for slotCount < 2*(x.keyCount+addedCount) {
		slotCount *= 2
	}
	if slotCount == len(x.slots) {
		return
	}
	grown, mask := make([]writeSlot, slotCount), uint32(slotCount-1)
	for _, slot := range x.slots {
		if slot.ordinal != 0 {
			position := slot.keyHash
			for grown[position&mask].ordinal != 0 {
				position++
			}
			grown[position&mask] = slot
		}
	}
	x.slots = grown
}

// loadSlots brings what findSlot will read into the cache. The reads of one loop do not depend on each other.
func (x *writeIndex) loadSlots(writes *writeList, keyHashes []uint32) {
	mask, loaded := uint32(len(x.slots)-1), byte(0)
	for _, keyHash := range keyHashes {
		loaded += byte(x.slots[keyHash&mask].ordinal)
	}
	for _, keyHash := range keyHashes {
		if slot := x.slots[keyHash&mask]; slot.keyHash == keyHash && slot.ordinal != 0 {
			if key := writes.getWrite(slot.ordinal - 1).key; key != "" {
				loaded += key[0]
			}
		}
	}
	x.loadedBytes = loaded
}

// findSlot returns the slot of key, or the free one that it would take. The index must have slots.
func (x *writeIndex) findSlot(writes *writeList, key string, keyHash uint32) *writeSlot {
	for position, mask := keyHash, uint32(len(x.slots)-1); ; position++ {
		slot := &x.slots[position&mask]
		if slot.ordinal == 0 || slot.keyHash == keyHash && writes.getWrite(slot.ordinal-1).key == key {
			return slot
		}
	}
}

// appendWrite adds write to writes and to the index. It follows reserveSlots.
func (x *writeIndex) appendWrite(writes *writeList, write keyWrite, keyHash uint32) {
	slot := x.findSlot(writes, write.key, keyHash)
	if slot.ordinal == 0 {
		x.keyCount++
	}
	writes.appendWrite(write)
	*slot = writeSlot{keyHash: keyHash, ordinal: writes.count}
}

// findWrite returns nil if key has no write.
func (x *writeIndex) findWrite(writes *writeList, key string, keyHash uint32) *keyWrite {
	if x.keyCount > 0 {
		if slot := x.findSlot(writes, key, keyHash); slot.ordinal != 0 {
			return writes.getWrite(slot.ordinal - 1)
		}
	}
	return nil
}

// sortedWrite locates a write of a memtable.
type sortedWrite struct {
	key   string
	index uint32
	// digit is the part of key that sortByKey compares.
	digit uint32
}

// sortWrites returns the last write of each key, in key order.
func (x *writeIndex) sortWrites(writes *writeList) []sortedWrite {
	isLast := make([]bool, writes.count+1)
	for _, slot := range x.slots {
		isLast[slot.ordinal] = true
	}
	sorted := make([]sortedWrite, 0, x.keyCount)
	for index := range writes.count {
		if isLast[index+1] {
			sorted = append(sorted, sortedWrite{key: writes.getWrite(index).key, index: index})
		}
	}
	sortByKey(sorted, 0)
	return sorted
}

// sortByKey sorts distinct keys whose first offset bytes are equal, with zeros after a key's
// end. It compares four bytes at a time, which are at hand, where each key would be a cache miss.
func sortByKey(items []sortedWrite, offset int) {
	const digitBytes, minItemCount = 4, 16
	if len(items) < minItemCount || !slices.ContainsFunc(items, func(item sortedWrite) bool { return len(item.key) > offset }) {
		slices.SortFunc(items, func(left, right sortedWrite) int { return strings.Compare(left.key, right.key) })
		return
	}
	for index := range items {
		var digit [digitBytes]byte
		if key := items[index].key; offset+digitBytes <= len(key) {
			copy(digit[:], key[offset:][:digitBytes])
		} else {
			copy(digit[:], key[min(offset, len(key)):])
		}
		items[index].digit = binary.BigEndian.Uint32(digit[:])
	}
	slices.SortFunc(items, func(left, right sortedWrite) int { return cmp.Compare(left.digit, right.digit) })
	for start, end := 0, 1; end <= len(items); end++ {
		if end == len(items) || items[end].digit != items[start].digit {
			sortByKey(items[start:end], offset+digitBytes)
			start = end
		}
	}
}
