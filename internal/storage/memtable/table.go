// Package memtable holds the writes between two flush points.
//
// Invariants:
//  1. A table only grows. One goroutine adds writes, and readers take no lock.
//  2. A Stack is immutable: it hides the writes that were added after its creation.
package memtable

import (
	"strings"
	"time"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// scanIndexDegree gives nodes of up to 31 keys.
	scanIndexDegree = 16
	// ScanIndexStep is the number of writes that a scan indexes before it filters the rest.
	ScanIndexStep = 1024
)

// Table holds the writes between two flush points. Applying a write does not
// order it: the flush sorts once, and only scans maintain an ordered index.
type Table struct {
	// CreatedAt serves only to pace the flush.
	CreatedAt time.Time
	// baseVersion is the last version before its writes.
	baseVersion ledger.Version
	*writeIndex
	// Rows holds the encoded rows of other keyspaces, by database key. The caller guards it.
	Rows map[string][]byte

	// scanIndex maps each key to its last write, as of the first indexedCount writes.
	// The caller serializes the methods that use them.
	scanIndex    *btree.Map[string, uint32]
	indexedCount uint32
}

// NewTable returns an empty table for the writes after baseVersion. Beyond expectedKeyCount keys its hash table doubles,
// which stalls AddWrites for milliseconds, on all replicas at once.
func NewTable(baseVersion ledger.Version, expectedKeyCount int) *Table {
	return &Table{
		CreatedAt: time.Now(), baseVersion: baseVersion, writeIndex: newWriteIndex(expectedKeyCount),
		Rows: map[string][]byte{}, scanIndex: btree.NewMap[string, uint32](scanIndexDegree),
	}
}

// AddWrites copies added, but may retain each large value and source, which holds the values or is nil.
func (m *Table) AddWrites(source []byte, added ...Write) {
	m.addWrites(hashKey, source, added...)
}

// GetWrites returns all writes so far. The result does not grow.
func (m *Table) GetWrites() *WriteList {
	return m.writes.Load()
}

// GetKeyCount returns the number of distinct keys. Only the goroutine of AddWrites may call it.
func (m *Table) GetKeyCount() int {
	return m.keyCount
}

// ScanWindow is the keys that a scan needs: the lowest KeyCount from Start on that have Prefix.
type ScanWindow struct {
	Prefix, Start string
	KeyCount      int
}

// BuildScanIndex returns an ordered index of writes. It is complete for the keys
// of window, through lastKey unless that is empty. writes is a value of m.writes
// no older than in any earlier call.
//
// Frequent scans keep scanIndex current. After a pause, selecting a short window
// is far cheaper than indexing.
func (m *Table) BuildScanIndex(writes *WriteList, window ScanWindow) (ordered *btree.Map[string, uint32], lastKey string) {
	m.extendScanIndex(writes, min(writes.count, m.indexedCount+ScanIndexStep))
	selected := btree.NewMap[string, uint32](scanIndexDegree)
	for index := m.indexedCount; index < writes.count; index++ {
		key := writes.GetKey(index)
		if lastKey != "" && key > lastKey || key < window.Start || !strings.HasPrefix(key, window.Prefix) {
			continue
		}
		selected.Set(key, index)
		if selected.Len() > window.KeyCount {
			selected.PopMax()
			lastKey, _, _ = selected.Max()
		} else if selected.Len() > ScanIndexStep {
			return m.BuildFullIndex(writes), ""
		}
	}
	ordered = m.scanIndex.Copy()
	for key, index := range selected.Scan {
		ordered.Set(key, index)
	}
	return ordered, lastKey
}

// BuildFullIndex is BuildScanIndex for all keys.
func (m *Table) BuildFullIndex(writes *WriteList) *btree.Map[string, uint32] {
	m.extendScanIndex(writes, writes.count)
	return m.scanIndex.Copy()
}

func (m *Table) extendScanIndex(writes *WriteList, count uint32) {
	for ; m.indexedCount < count; m.indexedCount++ {
		m.scanIndex.Set(writes.GetKey(m.indexedCount), m.indexedCount)
	}
}
