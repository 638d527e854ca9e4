package store

import (
	"strings"
	"time"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// scanIndexDegree gives nodes of up to 31 keys.
	scanIndexDegree = 16
	// scanIndexStep is the number of writes that a scan indexes before it filters the rest.
	scanIndexStep = 1024
)

// memtable holds the writes between two flush points. Applying a write does not
// order it: the flush sorts once, and only scans maintain an ordered index.
type memtable struct {
	// createdAt serves only to pace the flush.
	createdAt time.Time
	// baseVersion is the last version before its writes.
	baseVersion ledger.Version
	*writeIndex
	// rows holds encoded inactive client rows and term rows, by database key. Store.mutex guards it.
	rows map[string][]byte

	// scanIndex maps each key to its last write, as of the first indexedCount writes.
	// Store.scanMutex guards both.
	scanIndex    *btree.Map[string, uint32]
	indexedCount uint32
}

func newMemtable(baseVersion ledger.Version) *memtable {
	return &memtable{createdAt: time.Now(), baseVersion: baseVersion, writeIndex: newWriteIndex(), rows: map[string][]byte{}, scanIndex: btree.NewMap[string, uint32](scanIndexDegree)}
}

// scanWindow is the keys that a scan needs: the lowest keyCount from start on that have prefix.
type scanWindow struct {
	prefix, start string
	keyCount      int
}

// buildScanIndex returns an ordered index of writes. It is complete for the keys
// of window, through lastKey unless that is empty. writes is a value of m.writes
// no older than in any earlier call.
//
// Frequent scans keep scanIndex current. After a pause, selecting a short window
// is far cheaper than indexing.
func (m *memtable) buildScanIndex(writes *writeList, window scanWindow) (ordered *btree.Map[string, uint32], lastKey string) {
	m.extendScanIndex(writes, min(writes.count, m.indexedCount+scanIndexStep))
	selected := btree.NewMap[string, uint32](scanIndexDegree)
	for index := m.indexedCount; index < writes.count; index++ {
		key := writes.getKey(index)
		if lastKey != "" && key > lastKey || key < window.start || !strings.HasPrefix(key, window.prefix) {
			continue
		}
		selected.Set(key, index)
		if selected.Len() > window.keyCount {
			selected.PopMax()
			lastKey, _, _ = selected.Max()
		} else if selected.Len() > scanIndexStep {
			m.extendScanIndex(writes, writes.count)
			return m.scanIndex.Copy(), ""
		}
	}
	ordered = m.scanIndex.Copy()
	for key, index := range selected.Scan {
		ordered.Set(key, index)
	}
	return ordered, lastKey
}

func (m *memtable) extendScanIndex(writes *writeList, count uint32) {
	for ; m.indexedCount < count; m.indexedCount++ {
		m.scanIndex.Set(writes.getKey(m.indexedCount), m.indexedCount)
	}
}

// findRowLocked returns the last value of a row after the durable flush point, or nil.
func (s *Store) findRowLocked(rowKey []byte) []byte {
	value := s.active.rows[string(rowKey)]
	for index := len(s.frozen) - 1; value == nil && index >= 0; index-- {
		value = s.frozen[index].rows[string(rowKey)]
	}
	return value
}
