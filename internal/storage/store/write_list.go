package store

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const writeBlockSize = 256

// keyWrite is one put or delete.
type keyWrite struct {
	key   string
	entry transaction.Entry
}

// storedWrite is a keyWrite without pointers, so a collection takes no time per write.
type storedWrite struct {
	id         ledger.TransactionID
	key, value bufferRange
	// previousOrdinal is the index of the key's previous write plus 1, or 0. writeIndex sets it.
	previousOrdinal uint32
	isDelete        bool
}

// writeList is append-only, so a copy of it can be read while it grows. It
// grows by blocks: reallocating one slice would stall ApplyEntry for milliseconds.
type writeList struct {
	blocks []*[writeBlockSize]storedWrite
	count  uint32
	// Among the values, each key would cost the sort its own cache miss.
	keys, values bufferList
}

// appendWrite retains a large value, and copies everything else.
func (l *writeList) appendWrite(write keyWrite) {
	if l.count%writeBlockSize == 0 {
		l.blocks = append(l.blocks, new([writeBlockSize]storedWrite))
	}
	*l.getStoredWrite(l.count) = storedWrite{
		id: write.entry.ID, key: l.keys.addBytes(aliasBytes(write.key)), value: l.values.addBytes(write.entry.Value), isDelete: write.entry.Deleted,
	}
	l.count++
}

func (l *writeList) getStoredWrite(index uint32) *storedWrite {
	return &l.blocks[index/writeBlockSize][index%writeBlockSize]
}

func (l *writeList) getKey(index uint32) string {
	return aliasString(l.keys.getBytes(l.getStoredWrite(index).key))
}

func (l *writeList) getEntry(index uint32) transaction.Entry {
	stored := l.getStoredWrite(index)
	if stored.isDelete {
		return transaction.Entry{ID: stored.id, Deleted: true}
	}
	return transaction.Entry{ID: stored.id, Value: l.values.getBytes(stored.value)}
}
