package sequencer

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

const (
	minLayerSlotCount = 16
	// A table of at most maxIdleLayerSlotCount slots never shrinks, so bursts do not resize it.
	maxIdleLayerSlotCount              = 1 << 15
	entryBlockSize, maxSpareBlockCount = 16, 1024
	requestNumberBytes                 = 8
)

// layerSeed keeps clients from choosing keys that collide. No result depends on it.
var layerSeed = maphash.MakeSeed()

// layerKey carries its hash, which the Prefetch stage computes for the loop.
type layerKey struct {
	bytes []byte
	hash  uint64
}

func newLayerKey(key []byte) layerKey {
	return layerKey{bytes: key, hash: maphash.Bytes(layerSeed, key)}
}

// appendRequestKey appends the client's key and then the request number, in requestNumberBytes.
func appendRequestKey(buffer []byte, request *forward.Request, version ledger.ClusterVersion) []byte {
	return binary.LittleEndian.AppendUint64(request.AppendClientKey(buffer, version), request.Number)
}

type layerEntry[Value any] struct {
	key   layerKey
	value Value
}

type layerSlot[Value any] struct {
	hash uint64
	// entry is nil in an empty slot.
	entry *layerEntry[Value]
}

// layerTable is a hash table with linear probing. Unlike a map, it neither hashes nor copies a key,
// and it reads one only if the hashes are equal. Its zero value is empty.
//
// Invariant: at most half of the slots are used, and none between an entry's first slot and its own is empty.
type layerTable[Value any] struct {
	slots []layerSlot[Value]
	count int
	// spareBlocks are empty.
	spareBlocks entryList[Value]
}

// findSlot returns the slot of key, or the empty one that it would take.
func (t *layerTable[Value]) findSlot(key layerKey) *layerSlot[Value] {
	mask := uint64(len(t.slots) - 1)
	for index := key.hash; ; index++ {
		if slot := &t.slots[index&mask]; slot.entry == nil || slot.hash == key.hash && bytes.Equal(slot.entry.key.bytes, key.bytes) {
			return slot
		}
	}
}

// findEntry returns nil if key has none.
func (t *layerTable[Value]) findEntry(key layerKey) *layerEntry[Value] {
	if t.count == 0 {
		return nil
	}
	return t.findSlot(key).entry
}

// putEntry retains entry, and returns the one that it replaces, or nil.
func (t *layerTable[Value]) putEntry(entry *layerEntry[Value]) (replaced *layerEntry[Value]) {
	if 2*t.count >= len(t.slots) {
		t.resizeSlots(max(2*len(t.slots), minLayerSlotCount))
	}
	slot := t.findSlot(entry.key)
	if replaced = slot.entry; replaced == nil {
		t.count++
	}
	*slot = layerSlot[Value]{entry.key.hash, entry}
	return replaced
}

// removeEntry does nothing, and reports false, if another entry has replaced entry.
func (t *layerTable[Value]) removeEntry(entry *layerEntry[Value]) bool {
	mask := uint64(len(t.slots) - 1)
	emptied := entry.key.hash & mask
	for ; t.slots[emptied].entry != entry; emptied = (emptied + 1) & mask {
		if t.slots[emptied].entry == nil {
			return false
		}
	}
	for index := (emptied + 1) & mask; t.slots[index].entry != nil; index = (index + 1) & mask {
		if probeCount := (index - t.slots[index].hash) & mask; probeCount >= (index-emptied)&mask {
			t.slots[emptied], emptied = t.slots[index], index
		}
	}
	t.slots[emptied] = layerSlot[Value]{}
	if t.count--; len(t.slots) > max(maxIdleLayerSlotCount, 16*t.count) {
		t.resizeSlots(len(t.slots) / 2)
	}
	return true
}

func (t *layerTable[Value]) resizeSlots(slotCount int) {
	previous, mask := t.slots, uint64(slotCount-1)
	t.slots = make([]layerSlot[Value], slotCount)
	for _, slot := range previous {
		if slot.entry == nil {
			continue
		}
		index := slot.hash
		for t.slots[index&mask].entry != nil {
			index++
		}
		t.slots[index&mask] = slot
	}
}

// entryList holds the entries of one batch in blocks, so that their addresses never change.
type entryList[Value any] [][]layerEntry[Value]

// allocateEntry adds an entry to list, and not yet to the table.
func (t *layerTable[Value]) allocateEntry(list *entryList[Value], key layerKey, value Value) *layerEntry[Value] {
	if len(*list) == 0 || len((*list)[len(*list)-1]) == entryBlockSize {
		if len(t.spareBlocks) == 0 {
			t.spareBlocks = append(t.spareBlocks, make([]layerEntry[Value], 0, entryBlockSize))
		}
		last := len(t.spareBlocks) - 1
		*list = append(*list, t.spareBlocks[last])
		t.spareBlocks = slices.Delete(t.spareBlocks, last, last+1)
	}
	block := &(*list)[len(*list)-1]
	*block = append(*block, layerEntry[Value]{key, value})
	return &(*block)[len(*block)-1]
}

// freeEntries passes each entry of list to evict, which must remove it from the table.
func (t *layerTable[Value]) freeEntries(list entryList[Value], evict func(*layerEntry[Value])) {
	for _, block := range list {
		for index := range block {
			evict(&block[index])
		}
		if len(t.spareBlocks) < maxSpareBlockCount {
			clear(block)
			t.spareBlocks = append(t.spareBlocks, block[:0])
		}
	}
}
