package store

import (
	"sync"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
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
	row, found := x.rows[largeRowKey{tableNumber, aliasString(rowKey)}]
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

// GetSmallEntry is GetEntry, but omits a value above transaction.MaxSmallValueBytes and returns its size.
// likelyValue may be nil, and affects no result. If it is the key's value, the read seldom needs the disk.
func (s *Store) GetSmallEntry(key, likelyValue []byte) (entry transaction.Entry, omittedBytes int, err error) {
	return s.readSmallEntry(key, likelyValue, false)
}

// GetCachedEntry is GetSmallEntry, but where that would wait for the disk, it starts the read and fails with host.ErrNotCached.
func (s *Store) GetCachedEntry(key, likelyValue []byte) (entry transaction.Entry, omittedBytes int, err error) {
	return s.readSmallEntry(key, likelyValue, true)
}

func (s *Store) readSmallEntry(key, likelyValue []byte, isCachedOnly bool) (entry transaction.Entry, omittedBytes int, err error) {
	var expiry Expiry
	err = s.readAtOnePosition(func(state *visibleState, view *engine.View) (err error) {
		var found bool
		expiry = state.Expiry
		if entry, found = state.findEntry(key); found {
			return nil
		}
		if isCachedOnly {
			view = view.GetCachedView()
		}
		if entry, omittedBytes, err = s.largeRows.readLiveEntry(view, key, likelyValue); err == nil && entry.ID.IsZero() {
			entry, err = readEntry(view, keyspaceTombstones, key)
		}
		return err
	})
	if len(entry.Value) > transaction.MaxSmallValueBytes {
		entry.Value, omittedBytes = nil, len(entry.Value)
	}
	return expiry.hideExpiredEntry(entry), omittedBytes, err
}

// readLiveEntry reads no value that x lists, and adds those that it lacks.
func (x *largeRowIndex) readLiveEntry(view *engine.View, key, likelyValue []byte) (entry transaction.Entry, omittedBytes int, err error) {
	rowKey := keyspaceLive.encodeKey(key)
	for candidate := range view.FindCandidates(rowKey) {
		if row, found := x.findRow(candidate.GetTableNumber(), rowKey); found {
			return transaction.Entry{ID: row.id}, row.valueBytes, nil
		}
		value, found, err := candidate.SeekRow(rowKey, likelyValue)
		if err != nil || found && value == nil {
			return entry, 0, err
		}
		if found {
			if entry, err = decodeEntry(value); len(entry.Value) > transaction.MaxSmallValueBytes {
				x.addRow(candidate.GetTableNumber(), rowKey, largeRow{entry.ID, len(entry.Value)})
			}
			return entry, 0, engine.MarkDamage(err)
		}
	}
	return entry, 0, nil
}
