package store

import (
	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/ledger"
)

// ReadSnapshot is the state at one version. Until Close it retains the memtables
// and the tables of that version. One goroutine at a time uses it.
type ReadSnapshot struct {
	store  *Store
	readAt ledger.TransactionID
	view   *engine.View
	// writes and indexes have an element for each memtable, newest first.
	writes  []*writeList
	indexes []*btree.Map[string, uint32]
	// emptyRanges are those that were known when the snapshot was opened.
	emptyRanges emptyRangeSet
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
	s.scanMutex.Lock()
	defer s.scanMutex.Unlock()

	state, view := s.acquireState()
	opened := &ReadSnapshot{store: s, readAt: state.LastID, view: view, emptyRanges: s.emptyRanges.copyRanges(state)}
	for index, table := range state.memtables {
		opened.writes = append(opened.writes, state.getWrites(index))
		table.extendScanIndex(opened.writes[index], opened.writes[index].count)
		opened.indexes = append(opened.indexes, table.scanIndex.Copy())
	}
	return opened, nil
}

// ScanItems is Store.ScanItems at the snapshot's version.
func (r *ReadSnapshot) ScanItems(scan transaction.ScanRange) (page transaction.Page, err error) {
	if err := r.store.checkUsable(); err != nil {
		return page, err
	}
	merged := mergeIterator{view: r.view, knownRanges: r.emptyRanges, costDivisor: 1}
	for index, ordered := range r.indexes {
		merged.memory = append(merged.memory, memtableCursor{MapIter: ordered.Iter(), writes: r.writes[index]})
	}
	page.ReadAt = r.readAt
	merged.seekRange(&scan)
	err = merged.closeIterator(merged.fillPage(&page, scan))
	return r.store.checkScanResult(scan, page, err)
}

// Close releases the snapshot.
func (r *ReadSnapshot) Close() {
	r.store.scanStateBytes.Add(-r.scanStateBytes)
	r.view.Release()
}
