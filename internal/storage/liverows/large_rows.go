package liverows

import (
	"sync"

	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/ledger"
)

// maxLargeRowCount bounds a LargeRowIndex to about 10 MB with the longest keys.
const maxLargeRowCount = 8192

// LargeRowIndex remembers the ID and the size of large values. A table stores a value
// in its key's block, so without the index each test of existence would read all of it.
// Tables are immutable, so no element is ever out of date.
type LargeRowIndex struct {
	mutex sync.RWMutex
	rows  map[largeRowKey]LargeRow
}

type largeRowKey struct {
	tableNumber uint64
	rowKey      string
}

// LargeRow describes a row without its value.
type LargeRow struct {
	ID         ledger.TransactionID
	ValueBytes int
}

// FindRow returns an earlier argument of AddRow, if x has kept it.
func (x *LargeRowIndex) FindRow(tableNumber uint64, rowKey []byte) (LargeRow, bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	row, found := x.rows[largeRowKey{tableNumber, memtable.AliasString(rowKey)}]
	return row, found
}

// AddRow first empties a full index.
func (x *LargeRowIndex) AddRow(tableNumber uint64, rowKey []byte, row LargeRow) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.rows == nil || len(x.rows) == maxLargeRowCount {
		x.rows = map[largeRowKey]LargeRow{}
	}
	x.rows[largeRowKey{tableNumber, string(rowKey)}] = row
}
