package store

import (
	"cmp"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

const (
	// minEmptyRangeRows is the number of skipped rows from which a scan records an emptyRange.
	minEmptyRangeRows = 256
	// maxEmptyRangeCount bounds the emptyRanges of a memtable.
	maxEmptyRangeCount = 1024
)

// emptyRange states that no key existed from a scan's start up to end, exclusive,
// after the first writeCount writes of the memtable that holds it.
//
// Deleted keys stay in the memtables and in the tables until a compaction. Without
// these ranges, a queue that scans for its head and deletes it would skip all of
// them in every scan. A scan checks the later writes, so ApplyEntry does nothing.
type emptyRange struct {
	end        string
	writeCount uint32
}

// skipEmptyRange returns a key, not below start, such that none exists from start
// up to it. cursors hold the writes of memtables; both are newest first. The
// caller holds scanMutex.
func skipEmptyRange(memtables []*memtable, cursors []memtableCursor, start string) string {
	holderIndex := slices.IndexFunc(memtables, func(table *memtable) bool { return table.emptyRanges[start].end != "" })
	if holderIndex < 0 {
		return start
	}
	known := memtables[holderIndex].emptyRanges[start]
	end, firstWrite := known.end, known.writeCount
	for index := holderIndex; index >= 0; index-- {
		writes := cursors[index].writes
		for writeIndex := firstWrite; writeIndex < writes.count; writeIndex++ {
			if key := writes.getKey(writeIndex); !writes.getStoredWrite(writeIndex).isDelete && start <= key && key < end {
				end = key
			}
		}
		firstWrite = 0
	}
	return end
}

// countSkippedRows returns the number of deleted and superseded rows that m has passed.
func (m *mergeIterator) countSkippedRows() int {
	return m.deleteCount + m.disk.CountPassedRows() - m.diskRowCount
}

// getUnreadStart returns the lowest of end and the keys that m may not have read.
func (m *mergeIterator) getUnreadStart(end string) string {
	if row := m.disk.GetRow(); row != nil {
		end = min(end, string(row.Key[1:]))
	}
	for index := range m.memory {
		if cursor := &m.memory[index]; cursor.isValid {
			end = min(end, cursor.Key())
		}
	}
	return min(end, cmp.Or(m.lastKey, end))
}

// recordEmptyRange records the range from start to the first key of the page that merged filled, or to where it was interrupted.
func (s *Store) recordEmptyRange(merged *mergeIterator, start string, page transaction.Page) {
	// If no key is left, none is below the end of the scan.
	end := merged.end
	switch {
	case len(page.Items) > 0:
		end = string(page.Items[0].Key)
	case page.HasMore || merged.disk.GetError() != nil:
		return
	case merged.isInterrupted:
		end = merged.getUnreadStart(end)
	}
	s.scanMutex.Lock()
	defer s.scanMutex.Unlock()
	if merged.active.emptyRanges == nil || len(merged.active.emptyRanges) >= maxEmptyRangeCount {
		merged.active.emptyRanges = map[string]emptyRange{}
	}
	merged.active.emptyRanges[start] = emptyRange{end: max(start, end), writeCount: merged.memory[0].writes.count}
}
