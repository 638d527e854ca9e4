package liverows

import (
	"errors"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/ledger"
)

// maxUnchangedScanRows bounds the rows, deleted ones included, that one call of ScanUnchangedItems passes.
const maxUnchangedScanRows = 1024

// ScanUnchangedItems returns the start of the ascending scan as of an applied version, as far as no key in it was written after that.
// It applies the current cuts. A page with HasMore may be empty, and NextStartAfter continues it. The work is bounded.
func (s *Scanner) ScanUnchangedItems(scan transaction.ScanRange, version ledger.Version) (transaction.Page, error) {
	low, _ := scan.GetBounds()
	merged, _ := s.openMergeIterator(memtable.ScanWindow{Prefix: string(scan.Prefix), Start: low, KeyCount: scan.Limit + 1})
	defer merged.view.Release()
	page := transaction.Page{HasMore: true, NextStartAfter: scan.StartAfter}
	// The tables do not date their deletes, so the memtables must hold every later write.
	if merged.state.GetBaseVersion() > version {
		return page, nil
	}
	merged.selectCuts(&scan)
	merged.seekRange(&scan)
	err := merged.fillUnchangedPage(&page, &scan, version)
	if errors.Is(err, errWindowExhausted) {
		err = nil
	}
	return page, merged.closeIterator(err)
}

func (m *mergeIterator) fillUnchangedPage(page *transaction.Page, scan *transaction.ScanRange, version ledger.Version) error {
	for rowCount, pageBytes := 0, 0; ; rowCount++ {
		key, isDeleted, err := m.peekRow()
		if err != nil {
			return err
		}
		page.HasMore = key != ""
		isChanged := m.source != nil && m.source.writes.GetEntry(m.source.Value()).ID.Version > version
		if !page.HasMore || isChanged || rowCount == maxUnchangedScanRows || len(page.Items) >= scan.Limit || pageBytes >= scan.MaxBytes {
			return nil
		}
		if page.NextStartAfter = []byte(key); isDeleted {
			m.passRow()
			continue
		}
		item, err := m.readItem()
		if err != nil {
			return err
		}
		page.Items, pageBytes = append(page.Items, item), pageBytes+len(item.Key)+len(item.Value)
	}
}
