package memtable

import (
	"unsafe"

	"hubbard.example/ledgerkv/internal/base/cacheline"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	writeBlockSize = 256
	// The source of a batch is retained if its values are at least this part of it. They then need no allocation.
	minRetainedValueDivisor = 3
)

// Write is one put or delete.
type Write struct {
	Key   string
	Entry transaction.Entry
}

// storedWrite is a Write without pointers, so a collection takes no time per write.
type storedWrite struct {
	id         ledger.TransactionID
	key, value bufferRange
	// previousOrdinal is the index of the key's previous write plus 1, or 0. writeIndex sets it.
	previousOrdinal uint32
	isDelete        bool
}

// WriteList is append-only, so a copy of it can be read while it grows. It
// grows by blocks: reallocating one slice would stall ApplyEntry for milliseconds.
type WriteList struct {
	blocks []*[writeBlockSize]storedWrite
	count  uint32
	// Among the values, each key would cost the sort its own cache miss.
	keys, values bufferList
}

// appendWrites retains each large value and perhaps source, and copies everything else.
func (l *WriteList) appendWrites(source []byte, added []Write) {
	var retained retainedBuffer
	valueBytes := 0
	for index := range added {
		valueBytes += len(added[index].Entry.Value)
	}
	if len(source) > 0 && valueBytes*minRetainedValueDivisor >= len(source) {
		retained = l.values.retainBuffer(source)
	}
	for index := range added {
		if l.count%writeBlockSize == 0 {
			l.blocks = append(l.blocks, new([writeBlockSize]storedWrite))
		}
		write := &added[index]
		value, isRetained := retained.findPart(write.Entry.Value)
		if !isRetained {
			value = l.values.addBytes(write.Entry.Value)
		}
		*l.getStoredWrite(l.count) = storedWrite{id: write.Entry.ID, key: l.keys.addBytes(AliasBytes(write.Key)), value: value, isDelete: write.Entry.Deleted}
		l.count++
	}
}

// AppendCopy adds to a list that belongs to no Table. It retains only a large value.
func (l *WriteList) AppendCopy(added Write) {
	l.appendWrites(nil, []Write{added})
}

func (l *WriteList) getStoredWrite(index uint32) *storedWrite {
	return &l.blocks[index/writeBlockSize][index%writeBlockSize]
}

// EstimateBytes returns the memory that l retains.
func (l *WriteList) EstimateBytes() int64 {
	sizeBytes := len(l.blocks) * int(unsafe.Sizeof(*l.blocks[0]))
	for _, buffers := range [][][]byte{l.keys.buffers, l.values.buffers} {
		for _, buffer := range buffers {
			sizeBytes += len(buffer)
		}
	}
	return int64(sizeBytes)
}

// GetCount returns the number of writes, whose indexes start at 0.
func (l *WriteList) GetCount() uint32 {
	return l.count
}

// IsDelete reports whether the write at index is a delete.
func (l *WriteList) IsDelete(index uint32) bool {
	return l.getStoredWrite(index).isDelete
}

// GetKey returns the key of the write at index, which retains a buffer of the list.
func (l *WriteList) GetKey(index uint32) string {
	return AliasString(l.keys.getBytes(l.getStoredWrite(index).key))
}

// GetEntry returns the write at index. Its value must not be modified.
func (l *WriteList) GetEntry(index uint32) transaction.Entry {
	stored := l.getStoredWrite(index)
	if stored.isDelete {
		return transaction.Entry{ID: stored.id, Deleted: true}
	}
	return transaction.Entry{ID: stored.id, Value: l.values.getBytes(stored.value)}
}

// LoadWrites starts to load the keys and the values of writes, which are scattered over the list, into the processor's cache.
func (l *WriteList) LoadWrites(writes []SortedWrite) {
	const maxLoadedBytes = 512
	var loader cacheline.Loader
	for _, write := range writes {
		stored := l.getStoredWrite(write.Index)
		cacheline.AddPointer(&loader, stored)
		cacheline.AddPointer(&loader, &stored.isDelete)
	}
	loader.StartLoads()
	for _, write := range writes {
		stored := l.getStoredWrite(write.Index)
		value := l.values.getBytes(stored.value)
		loader.AddBytes(l.keys.getBytes(stored.key))
		loader.AddBytes(value[:min(len(value), maxLoadedBytes)])
	}
	loader.StartLoads()
}
