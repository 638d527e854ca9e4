package store

import (
	"sync"

	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/ledger"
)

// maxLargeRowCount bounds a largeRowIndex to about 10 MB with the longest keys.
const maxLargeRowCount = 8192

// largeRowIndex remembers the ID and the size of large values. A table stores a value
// in its key's block, so without the index each test of existence would read all of it.
// Tables are immutable, so no element is ever out of date.
type largeRowIndex struct {
	mutex sync.RWMutex
	rows  map[largeRowKey]largeRow
}

type largeRowKey struct {
	tableNumber uint64
	rowKey      string
}

type largeRow struct {
	id         ledger.TransactionID
	valueBytes int
}

func (x *largeRowIndex) findRow(tableNumber uint64, rowKey []byte) (largeRow, bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	row, found := x.rows[largeRowKey{tableNumber, memtable.AliasString(rowKey)}]
	return row, found
}

func (x *largeRowIndex) addRow(tableNumber uint64, rowKey []byte, row largeRow) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.rows == nil || len(x.rows) == maxLargeRowCount {
		x.rows = map[largeRowKey]largeRow{}
	}
	x.rows[largeRowKey{tableNumber, string(rowKey)}] = row
}
