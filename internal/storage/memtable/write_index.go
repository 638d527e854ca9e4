package memtable

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/cacheline"
)

// keyHashSeed is random, so that clients cannot choose colliding keys.
var keyHashSeed = maphash.MakeSeed()

func hashKey(key string) uint32 {
	return uint32(maphash.String(keyHashSeed, key))
}

// writeIndex is a list of writes, and a hash table with linear probing from each key to its last one. Unlike a map, it grows
// without reading the keys, and lets the cache misses of a batch overlap. One goroutine adds writes while any number read.
//
// Invariant: a write is in the published list, and linked to its predecessor, before a slot names it.
type writeIndex struct {
	writes atomic.Pointer[WriteList]
	// slots holds writeSlots. Its length is a power of two, and at most two thirds are used.
	slots    atomic.Pointer[[]atomic.Uint64]
	keyCount int
}

// writeSlot is a key's hash and the ordinal of a write, which is its index plus 1. A free slot is 0.
type writeSlot uint64

func (s writeSlot) getKeyHash() uint32 { return uint32(s >> 32) }
func (s writeSlot) getOrdinal() uint32 { return uint32(s) }

// getSlotCount returns the length of a table for keyCount keys.
func getSlotCount(keyCount int) int {
	return 1 << bits.Len(uint(keyCount+keyCount/2))
}

func newWriteIndex(expectedKeyCount int) *writeIndex {
	x := &writeIndex{}
	x.writes.Store(&WriteList{})
	x.slots.Store(new(make([]atomic.Uint64, getSlotCount(expectedKeyCount))))
	return x
}

// addWrites indexes each write under computeHash of its key.
func (x *writeIndex) addWrites(computeHash func(string) uint32, source []byte, added ...Write) {
	writes := new(*x.writes.Load())
	ordinal := writes.count
	writes.appendWrites(source, added)
	x.writes.Store(writes)
	x.reserveSlots(len(added))
	var keyHashes [64]uint32
	for group := range slices.Chunk(added, len(keyHashes)) {
		for index := range group {
			keyHashes[index] = computeHash(group[index].Key)
		}
		x.loadSlots(keyHashes[:len(group)])
		for index, write := range group {
			slot, previous := x.findSlot(write.Key, keyHashes[index])
			if previous == 0 {
				x.keyCount++
			}
			writes.getStoredWrite(ordinal).previousOrdinal = previous.getOrdinal()
			ordinal++
			slot.Store(uint64(keyHashes[index])<<32 | uint64(ordinal))
		}
	}
}

// reserveSlots makes room for addedCount more keys. The former slots stay valid for the earlier writes.
func (x *writeIndex) reserveSlots(addedCount int) {
	slots, slotCount := *x.slots.Load(), getSlotCount(x.keyCount+addedCount)
	if slotCount <= len(slots) {
		return
	}
	grown, mask := make([]atomic.Uint64, slotCount), uint32(slotCount-1)
	for index := range slots {
		if slot := writeSlot(slots[index].Load()); slot != 0 {
			position := slot.getKeyHash()
			for grown[position&mask].Load() != 0 {
				position++
			}
			grown[position&mask].Store(uint64(slot))
		}
	}
	x.slots.Store(&grown)
}

// loadSlots brings what findSlot will read into the cache.
func (x *writeIndex) loadSlots(keyHashes []uint32) {
	slots, writes := *x.slots.Load(), x.writes.Load()
	var loader cacheline.Loader
	mask := uint32(len(slots) - 1)
	for _, keyHash := range keyHashes {
		cacheline.AddPointer(&loader, &slots[keyHash&mask])
	}
	loader.StartLoads()
	for _, keyHash := range keyHashes {
		if slot := writeSlot(slots[keyHash&mask].Load()); slot != 0 && slot.getKeyHash() == keyHash {
			loader.AddBytes(AliasBytes(writes.GetKey(slot.getOrdinal() - 1)))
		}
	}
	loader.StartLoads()
}

// findSlot returns the slot of key, or the free one that it would take, and its content.
func (x *writeIndex) findSlot(key string, keyHash uint32) (*atomic.Uint64, writeSlot) {
	slots := *x.slots.Load()
	for position, mask := keyHash, uint32(len(slots)-1); ; position++ {
		slot := writeSlot(slots[position&mask].Load())
		if slot == 0 || slot.getKeyHash() == keyHash && x.writes.Load().GetKey(slot.getOrdinal()-1) == key {
			return &slots[position&mask], slot
		}
	}
}

// findOrdinal returns the ordinal of the last write of key among the first writeCount, or 0.
func (x *writeIndex) findOrdinal(key string, keyHash, writeCount uint32) uint32 {
	_, slot := x.findSlot(key, keyHash)
	ordinal := slot.getOrdinal()
	for ordinal > writeCount {
		ordinal = x.writes.Load().getStoredWrite(ordinal - 1).previousOrdinal
	}
	return ordinal
}
