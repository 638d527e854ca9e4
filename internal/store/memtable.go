package store

import (
	"slices"
	"unsafe"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/transaction"
)

// memtableDegree gives nodes of up to 31 entries.
const memtableDegree = 16

// memtable holds the writes between two flush points.
type memtable struct {
	// The keys and values of entries alias committed log entries, which are immutable.
	entries *btree.Map[string, transaction.Entry]
	// rows holds encoded inactive client rows and term rows, by database key.
	rows map[string][]byte
}

func newMemtable() *memtable {
	return &memtable{entries: btree.NewMap[string, transaction.Entry](memtableDegree), rows: map[string][]byte{}}
}

// aliasString returns key as a string. key must not change while the string is in use.
func aliasString(key []byte) string {
	return unsafe.String(unsafe.SliceData(key), len(key))
}

// findEntryLocked returns the last write of key after the durable flush point.
func (s *Store) findEntryLocked(key []byte) (transaction.Entry, bool) {
	if entry, found := s.active.entries.Get(aliasString(key)); found {
		return entry, true
	}
	for _, frozen := range slices.Backward(s.frozen) {
		if entry, found := frozen.entries.Get(aliasString(key)); found {
			return entry, true
		}
	}
	return transaction.Entry{}, false
}

// findRowLocked returns the last value of a row after the durable flush point, or nil.
func (s *Store) findRowLocked(rowKey []byte) []byte {
	value := s.active.rows[string(rowKey)]
	for index := len(s.frozen) - 1; value == nil && index >= 0; index-- {
		value = s.frozen[index].rows[string(rowKey)]
	}
	return value
}
