package store

import (
	"sync"

	"hubbard.example/ledgerkv/internal/model/transaction"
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
	tablePath, rowKey string
}

type largeRow struct {
	id         ledger.TransactionID
	valueBytes int
}

func (x *largeRowIndex) findRow(tablePath string, rowKey []byte) (largeRow, bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	row, found := x.rows[largeRowKey{tablePath, aliasString(rowKey)}]
	return row, found
}

func (x *largeRowIndex) addRow(tablePath string, rowKey []byte, row largeRow) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.rows == nil || len(x.rows) == maxLargeRowCount {
		x.rows = map[largeRowKey]largeRow{}
	}
	x.rows[largeRowKey{tablePath, string(rowKey)}] = row
}

// GetSmallEntry is GetEntry, but omits a value above transaction.MaxSmallValueBytes and returns its size.
func (s *Store) GetSmallEntry(key []byte) (entry transaction.Entry, omittedBytes int, err error) {
	err = s.readAtOnePosition(func() (found bool) {
		entry, found = s.findEntryLocked(key)
		return found
	}, func(view *tableView) (err error) {
		if entry, omittedBytes, err = view.getLiveEntry(key, &s.database.tables.largeRows); err == nil && entry.ID.IsZero() {
			entry, err = view.getEntry(keyspaceTombstones, key)
		}
		return err
	})
	if len(entry.Value) > transaction.MaxSmallValueBytes {
		entry.Value, omittedBytes = nil, len(entry.Value)
	}
	return entry, omittedBytes, err
}

// getLiveEntry reads no value that largeRows lists, and adds those that it lacks.
func (v *tableView) getLiveEntry(key []byte, largeRows *largeRowIndex) (entry transaction.Entry, omittedBytes int, err error) {
	rowKey := keyspaceLive.encodeKey(key)
	err = v.searchTables(rowKey, func(candidate *table) (bool, error) {
		if row, found := largeRows.findRow(candidate.path, rowKey); found {
			entry.ID, omittedBytes = row.id, row.valueBytes
			return true, nil
		}
		value, found, err := v.seekTable(candidate, rowKey)
		if err != nil || value == nil {
			return found, err
		}
		if entry, err = decodeEntry(value); len(entry.Value) > transaction.MaxSmallValueBytes {
			largeRows.addRow(candidate.path, rowKey, largeRow{entry.ID, len(entry.Value)})
		}
		return true, markDamage(err)
	})
	return entry, omittedBytes, err
}
