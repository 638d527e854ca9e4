package store

import (
	"bytes"
	"math"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// SystemObserver receives the committed writes of system keys, and the version
// through which it has now received all of them. It must copy what it retains.
type SystemObserver func(items []transaction.Item, version ledger.Version)

// GetRules returns the applied value of ledger.RulesKey, or nil. It never waits for the disk.
func (s *Store) GetRules() []byte {
	if value := s.rules.Load(); value != nil {
		return *value
	}
	return nil
}

// GetSystemVersion returns a version after which no system key was written. It is exact once the store has applied such a write.
func (s *Store) GetSystemVersion() ledger.Version {
	return ledger.Version(s.systemVersion.Load())
}

// reportStoredSystemKeys loads the rules, and gives the observer the state that the store opened with.
func (s *Store) reportStoredSystemKeys() error {
	rules, err := s.GetItems([][]byte{[]byte(ledger.RulesKey)}, math.MaxInt)
	if len(rules.Items) > 0 {
		s.rules.Store(&rules.Items[0].Value)
	}
	if err != nil || s.options.SystemObserver == nil {
		return err
	}
	page, err := s.ScanItems(transaction.ScanRange{Prefix: []byte(transaction.SystemKeyPrefix), Limit: math.MaxInt, MaxBytes: math.MaxInt})
	if err == nil {
		s.options.SystemObserver(page.Items, page.ReadAt.Version)
	}
	return err
}

// reportStagedSystemKeys runs before any read can observe the batch.
func (s *Store) reportStagedSystemKeys(staged *stagedBatch) {
	var items []transaction.Item
	for index := range staged.writes {
		if write := &staged.writes[index]; transaction.IsSystemKey(write.Key) {
			items = append(items, transaction.Item{Key: []byte(write.Key), Value: write.Entry.Value, ID: write.Entry.ID})
			s.systemVersion.Store(uint64(write.Entry.ID.Version))
			if write.Key == ledger.RulesKey {
				s.rules.Store(new(bytes.Clone(write.Entry.Value)))
			}
		}
	}
	if s.options.SystemObserver != nil {
		s.options.SystemObserver(items, staged.LastID.Version)
	}
}
