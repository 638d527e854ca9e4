package keyedhash

import (
	"math/bits"
	"sync/atomic"
)

// maxProbeCount bounds the time of a call, and the tags that a hash is compared with.
const maxProbeCount = 32

// Set remembers hashes in 10 bytes each. It may forget one, and is safe for concurrent use.
type Set struct {
	// Zero is an empty slot.
	tags []atomic.Uint64
}

// GetSetBytes returns the size of NewSet(capacity).
func GetSetBytes(capacity int64) int64 {
	return 8 * (capacity + capacity/4 + 1)
}

// NewSet returns an empty set.
func NewSet(capacity int64) Set {
	return Set{make([]atomic.Uint64, GetSetBytes(capacity)/8)}
}

// findSlot returns the first slot that is empty or has hash, or nil.
func (s Set) findSlot(hash Hash) *atomic.Uint64 {
	index, _ := bits.Mul64(hash.Slot, uint64(len(s.tags)))
	for range min(maxProbeCount, len(s.tags)) {
		if tag := s.tags[index].Load(); tag == 0 || tag == hash.Tag {
			return &s.tags[index]
		}
		if index++; index == uint64(len(s.tags)) {
			index = 0
		}
	}
	return nil
}

// ContainsHash reports whether hash was added.
func (s Set) ContainsHash(hash Hash) bool {
	slot := s.findSlot(hash)
	return slot != nil && hash.Tag != 0 && slot.Load() == hash.Tag
}

// AddHash does nothing if the slots of hash are taken.
func (s Set) AddHash(hash Hash) {
	if slot := s.findSlot(hash); slot != nil {
		slot.CompareAndSwap(0, hash.Tag)
	}
}
