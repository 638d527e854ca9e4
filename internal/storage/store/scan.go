package store

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// ScanItems returns one page of existing keys, in the order of scan and at one version.
// HasMore is set exactly if another key is in the range. The empty prefix
// excludes the system keys.
func (s *Store) ScanItems(scan transaction.ScanRange) (transaction.Page, error) {
	return s.scanItems(scan, 1)
}

func (s *Store) scanItems(scan transaction.ScanRange, costDivisor int) (transaction.Page, error) {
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
	page, err := s.readPage(scan, window, costDivisor)
	if errors.Is(err, errWindowExhausted) {
		window.keyCount = math.MaxInt
		page, err = s.readPage(scan, window, costDivisor)
	}
	return s.checkScanResult(scan, page, err)
}

func (s *Store) checkScanResult(scan transaction.ScanRange, page transaction.Page, err error) (transaction.Page, error) {
	if err != nil {
		return transaction.Page{}, fmt.Errorf("scan prefix %.64q: %w", scan.Prefix, s.database.CheckError(err))
	}
	return page, nil
}

func (s *Store) readPage(scan transaction.ScanRange, window scanWindow, costDivisor int) (transaction.Page, error) {
	merged, readAt := s.openMergeIterator(window)
	page := transaction.Page{ReadAt: readAt}
	defer merged.view.Release()
	merged.costDivisor = costDivisor
	merged.seekRange(&scan)
	err := merged.fillPage(&page, scan)
	return page, merged.closeIterator(err)
}

// openMergeIterator returns an unpositioned iterator over the state at readAt. The caller releases its view.
func (s *Store) openMergeIterator(window scanWindow) (merged mergeIterator, readAt ledger.TransactionID) {
	s.scanMutex.Lock()
	defer s.scanMutex.Unlock()

	state, view := s.acquireState()
	merged = mergeIterator{view: view, knownRanges: s.emptyRanges.copyRanges(state), costDivisor: 1}
	merged.recordRanges = func(ranges []emptyRange) { s.recordEmptyRanges(state.getWritePosition(), ranges) }
	// Indexing can take milliseconds, and must not delay ApplyEntry.
	for index, table := range state.memtables {
		writes := state.getWrites(index)
		ordered, lastKey := table.buildScanIndex(writes, window)
		merged.memory = append(merged.memory, memtableCursor{MapIter: ordered.Iter(), writes: writes})
		if lastKey != "" && (merged.lastKey == "" || lastKey < merged.lastKey) {
			merged.lastKey = lastKey
		}
	}
	return merged, state.LastID
}

func (m *mergeIterator) fillPage(page *transaction.Page, scan transaction.ScanRange) error {
	for pageBytes := 0; ; {
		key, err := m.findKey(&scan)
		if err != nil || key == "" {
			return err
		}
		if len(page.Items) >= scan.Limit || len(page.Items) > 0 && pageBytes >= scan.MaxBytes {
			page.HasMore = true
			return nil
		}
		item, err := m.readItem()
		if err != nil {
			return err
		}
		if count := len(page.Items); count == cap(page.Items) {
			// append alone would allocate five times the result.
			page.Items = slices.Grow(page.Items, min(3*count, scan.Limit-count))
		}
		page.Items = append(page.Items, item)
		pageBytes += len(item.Key) + len(item.Value)
	}
}
