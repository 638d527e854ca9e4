package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/ledger"
)

// errWindowExhausted reports that deletes left too few keys in a scanWindow to fill the page.
var errWindowExhausted = errors.New("scan window is exhausted")

// ScanItems returns one page of existing keys, in the order of scan and at one version.
// HasMore is set exactly if another key is in the range. The empty prefix
// excludes the system keys.
func (s *Store) ScanItems(scan transaction.ScanRange) (transaction.Page, error) {
	return s.scanItems(scan, minEmptyRangeRows)
}

// scanItems records an emptyRange if it skips at least minSkippedRows.
func (s *Store) scanItems(scan transaction.ScanRange, minSkippedRows int) (transaction.Page, error) {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if err := s.checkUsable(); err != nil {
		return transaction.Page{}, err
	}
	low, _ := scan.GetBounds()
	// One key beyond the limit decides HasMore.
	window := scanWindow{prefix: string(scan.Prefix), start: low, keyCount: min(max(scan.Limit, 0), math.MaxInt-1) + 1}
	if scan.IsReverse {
		window.keyCount = math.MaxInt
	}
	page, err := s.readPage(scan, window, minSkippedRows)
	if errors.Is(err, errWindowExhausted) {
		window.keyCount = math.MaxInt
		page, err = s.readPage(scan, window, minSkippedRows)
	}
	return s.checkScanResult(scan, page, err)
}

func (s *Store) checkScanResult(scan transaction.ScanRange, page transaction.Page, err error) (transaction.Page, error) {
	if err != nil {
		return transaction.Page{}, fmt.Errorf("scan prefix %.64q: %w", scan.Prefix, s.database.CheckError(err))
	}
	return page, nil
}

func (s *Store) readPage(scan transaction.ScanRange, window scanWindow, minSkippedRows int) (transaction.Page, error) {
	merged, readAt := s.openMergeIterator(window)
	page := transaction.Page{ReadAt: readAt}
	defer merged.view.Release()
	merged.seekRange(&scan)
	err := merged.fillPage(&page, scan)
	// Renewing a range that was used moves it to the active memtable. The retry of an interrupted scan starts at its end.
	if (err == nil || merged.isInterrupted) && !scan.IsReverse && (merged.start != window.start || merged.countSkippedRows() >= minSkippedRows) {
		s.recordEmptyRange(&merged, window.start, page)
	}
	return page, cmp.Or(err, merged.disk.Close())
}

// openMergeIterator returns an unpositioned iterator over the state at readAt. The caller releases its view.
func (s *Store) openMergeIterator(window scanWindow) (merged mergeIterator, readAt ledger.TransactionID) {
	s.scanMutex.Lock()
	defer s.scanMutex.Unlock()

	state, view := s.acquireState()
	memtables := state.memtables
	merged, readAt = mergeIterator{active: memtables[0], view: view}, state.LastID
	for index := range memtables {
		merged.memory = append(merged.memory, memtableCursor{writes: state.getWrites(index)})
	}

	window.start = skipEmptyRange(memtables, merged.memory, window.start)
	merged.start = window.start
	// Indexing can take milliseconds, and must not delay ApplyEntry.
	for index, table := range memtables {
		ordered, lastKey := table.buildScanIndex(merged.memory[index].writes, window)
		merged.memory[index].MapIter = ordered.Iter()
		if lastKey != "" && (merged.lastKey == "" || lastKey < merged.lastKey) {
			merged.lastKey = lastKey
		}
	}
	return merged, readAt
}

type memtableCursor struct {
	btree.MapIter[string, uint32]
	writes  *writeList
	isValid bool
}

// mergeIterator yields the newest entry of each key from start up to end.
type mergeIterator struct {
	// start is that of the scanWindow, or the end of an emptyRange from there.
	start string
	// end is exclusive, and no bound if it is empty.
	end       string
	isReverse bool
	// lastKey, unless empty, is the highest key that every cursor covers.
	lastKey string
	memory  []memtableCursor // newest first
	view    *engine.View
	// disk is nil until seekRange. diskRowCount is the number of values that it has supplied.
	disk         *engine.Iterator
	diskRowCount int
	// active is the memtable of memory[0].
	active *memtable
	// deleteCount is the number of the memtables' deletes that fillPage has skipped.
	deleteCount int
	copies      byteArena
	// skipCount is the number of calls of checkSkipLimits, and isInterrupted is set once it has failed.
	skipCount     int
	isInterrupted bool
}

// checkSkipLimits follows each deleted row.
func (m *mergeIterator) checkSkipLimits(scan *transaction.ScanRange) (err error) {
	const rowsPerClockRead = 1024
	switch m.skipCount++; {
	case scan.MaxSkippedRows > 0 && m.skipCount > scan.MaxSkippedRows:
		err = transaction.ErrTooManySkippedRows
	case m.skipCount%rowsPerClockRead == 0 && !scan.Deadline.IsZero() && time.Now().After(scan.Deadline):
		err = cluster.ErrTimeout
	}
	m.isInterrupted = err != nil
	return err
}

// seekRange moves to the first key of scan that is not below m.start.
func (m *mergeIterator) seekRange(scan *transaction.ScanRange) {
	low, high := scan.GetBounds()
	m.start, m.end, m.isReverse = max(m.start, low), high, scan.IsReverse
	keys := engine.KeyRange{Start: appendRowKey(nil, keyspaceLive, m.start), End: appendRowKey(nil, keyspaceLive, m.end)}
	if m.end == "" {
		keys.End = (keyspaceLive + 1).encodeKey(nil)
	}
	for index := range m.memory {
		switch cursor := &m.memory[index]; {
		case !m.isReverse:
			cursor.isValid = cursor.Seek(m.start)
		case m.end != "" && cursor.Seek(m.end):
			cursor.isValid = cursor.Prev()
		default:
			cursor.isValid = cursor.Last()
		}
	}
	if m.isReverse {
		m.disk = m.view.NewReverseIterator(keys)
	} else {
		m.disk = m.view.NewIterator(keys)
	}
}

func (m *mergeIterator) containsKey(key string) bool {
	return m.start <= key && (m.end == "" || key < m.end)
}

// precedesKey reports whether left comes before right in the order of the scan.
func (m *mergeIterator) precedesKey(left, right string) bool {
	if m.isReverse {
		return left > right
	}
	return left < right
}

// readNext returns the zero entry at the end. The results do not alias the disk iterator.
func (m *mergeIterator) readNext(scan *transaction.ScanRange) (key []byte, entry transaction.Entry, err error) {
	row := m.disk.GetRow()
	for ; row != nil && row.Value == nil; row = m.disk.GetRow() {
		if err := m.checkSkipLimits(scan); err != nil {
			return nil, entry, err
		}
		m.disk.Advance()
	}
	if err := m.disk.GetError(); err != nil {
		return nil, entry, err
	}
	var memoryKey string
	for index := range m.memory {
		cursor := &m.memory[index]
		if cursor.isValid && m.containsKey(cursor.Key()) && (entry.ID.IsZero() || m.precedesKey(cursor.Key(), memoryKey)) {
			memoryKey, entry = cursor.Key(), cursor.writes.getEntry(cursor.Value())
		}
	}
	if row != nil {
		diskKey := row.Key[1:]
		if entry.ID.IsZero() || m.precedesKey(aliasString(diskKey), memoryKey) {
			key = m.copies.cloneBytes(diskKey)
			entry, err = decodeEntry(m.copies.cloneBytes(row.Value))
			m.diskRowCount++
			m.disk.Advance()
			return key, entry, engine.MarkDamage(err)
		}
		if string(diskKey) == memoryKey {
			m.disk.Advance()
		}
	}
	for index := range m.memory {
		if cursor := &m.memory[index]; cursor.isValid && cursor.Key() == memoryKey {
			cursor.isValid = m.isReverse && cursor.Prev() || !m.isReverse && cursor.Next()
		}
	}
	return []byte(memoryKey), entry, nil
}

func (m *mergeIterator) fillPage(page *transaction.Page, scan transaction.ScanRange) error {
	for pageBytes := 0; ; {
		key, entry, err := m.readNext(&scan)
		if err == nil && m.lastKey != "" && (entry.ID.IsZero() || string(key) > m.lastKey) {
			return errWindowExhausted
		}
		if err != nil || entry.ID.IsZero() {
			return err
		}
		if entry.Deleted {
			m.deleteCount++
			if err := m.checkSkipLimits(&scan); err != nil {
				return err
			}
			continue
		}
		if len(page.Items) >= scan.Limit || len(page.Items) > 0 && pageBytes >= scan.MaxBytes {
			page.HasMore = true
			return nil
		}
		if count := len(page.Items); count == cap(page.Items) {
			// append alone would allocate five times the result.
			page.Items = slices.Grow(page.Items, min(3*count, scan.Limit-count))
		}
		page.Items = append(page.Items, transaction.Item{Key: key, Value: entry.Value, ID: entry.ID})
		pageBytes += len(key) + len(entry.Value)
	}
}
