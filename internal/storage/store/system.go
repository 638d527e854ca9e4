package store

import (
	"math"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// SystemObserver receives the committed writes of system keys, and the version
// through which it has now received all of them. It must copy what it retains.
type SystemObserver func(items []transaction.Item, version ledger.Version)

// reportStoredSystemKeys gives the observer the state that the store opened with.
func (s *Store) reportStoredSystemKeys() error {
	if s.options.SystemObserver == nil {
		return nil
	}
	page, err := s.ScanItems(transaction.ScanRange{Prefix: []byte(transaction.SystemKeyPrefix), Limit: math.MaxInt, MaxBytes: math.MaxInt})
	if err == nil {
		s.options.SystemObserver(page.Items, page.ReadAt.Version)
	}
	return err
}

// reportStagedSystemKeys runs before any read can observe the batch.
func (s *Store) reportStagedSystemKeys(staged *stagedBatch) {
	if s.options.SystemObserver == nil {
		return
	}
	var items []transaction.Item
	for index := range staged.writes {
		if write := &staged.writes[index]; transaction.IsSystemKey(write.key) {
			items = append(items, transaction.Item{Key: []byte(write.key), Value: write.entry.Value, ID: write.entry.ID})
		}
	}
	s.options.SystemObserver(items, staged.LastID.Version)
}
