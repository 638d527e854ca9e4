package liverows

import (
	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
)

// Snapshot is the keys at one version. Until Close it retains the memtables
// and the tables of that version. One goroutine at a time uses it.
type Snapshot struct {
	state *State
	view  *engine.View
	// indexes has an element for each memtable of state.
	indexes []*btree.Map[string, uint32]
	// emptyRanges are those that were known when the snapshot was opened.
	emptyRanges emptyRangeSet
}

// NewSnapshot takes a state without memtables, and the view that holds all of its rows.
func NewSnapshot(state *State, view *engine.View) *Snapshot {
	return &Snapshot{state: state, view: view, emptyRanges: newEmptyRangeSet()}
}

// OpenSnapshot returns the current state.
func (s *Scanner) OpenSnapshot() *Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()

	state, view := s.source.AcquireState()
	opened := &Snapshot{state: state, view: view, emptyRanges: s.emptyRanges.copyRanges(state)}
	for index, table := range state.Tables {
		opened.indexes = append(opened.indexes, table.BuildFullIndex(state.GetWrites(index)))
	}
	return opened
}

// GetState returns the state that the snapshot holds.
func (s *Snapshot) GetState() *State {
	return s.state
}

// ScanItems is Scanner.ScanItems at the snapshot's version.
func (s *Snapshot) ScanItems(scan transaction.ScanRange) (transaction.Page, error) {
	merged := mergeIterator{state: s.state, view: s.view, knownRanges: s.emptyRanges, costDivisor: 1}
	for index, ordered := range s.indexes {
		merged.memory = append(merged.memory, memtableCursor{MapIter: ordered.Iter(), writes: s.state.GetWrites(index)})
	}
	page, err := merged.readPage(scan)
	page.ReadAt = s.state.LastID
	return page, err
}

// NarrowRange releases the tables that hold no key of remaining. Every later scan must be within remaining.
func (s *Snapshot) NarrowRange(remaining transaction.ScanRange) {
	whole := s.view
	s.view = whole.SelectRange(encodeRowRange(remaining.GetBounds()))
	whole.Release()
}

// Close releases the view.
func (s *Snapshot) Close() {
	s.view.Release()
}
