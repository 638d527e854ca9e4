package store

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/liverows"
)

// ReadSnapshot is the state at one version. Until Close it retains the memtables
// and the tables of that version. One goroutine at a time uses it.
type ReadSnapshot struct {
	store *Store
	rows  *liverows.Snapshot
	// scanStateBytes is the snapshot's part of Store.scanStateBytes.
	scanStateBytes int64
}

// OpenReadSnapshot returns the applied state. The caller closes it before the store.
func (s *Store) OpenReadSnapshot() (*ReadSnapshot, error) {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if err := s.checkUsable(); err != nil {
		return nil, err
	}
	return &ReadSnapshot{store: s, rows: s.scanner.OpenSnapshot()}, nil
}

// ScanItems is Store.ScanItems at the snapshot's version.
func (r *ReadSnapshot) ScanItems(scan transaction.ScanRange) (transaction.Page, error) {
	return r.store.runScan(scan, r.rows.ScanItems)
}

// NarrowRange releases the tables that hold no key of remaining. Every later scan must be within remaining.
func (r *ReadSnapshot) NarrowRange(remaining transaction.ScanRange) {
	r.rows.NarrowRange(remaining)
}

// EstimateMemoryBytes counts the recent writes that the snapshot retains.
func (r *ReadSnapshot) EstimateMemoryBytes() int64 {
	return r.rows.EstimateMemoryBytes()
}

// Close releases the snapshot.
func (r *ReadSnapshot) Close() {
	r.store.scanStateBytes.Add(-r.scanStateBytes)
	r.rows.Close()
}
