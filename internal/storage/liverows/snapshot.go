package liverows

import (
	"time"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/memtable"
)

// A snapshot that is older than memtableRetention replaces its memtables with copies of their visible writes. A memtable also
// retains its hash table, the log entries of its values and the writes after the snapshot, which more than doubles its memory.
const memtableRetention = 10 * time.Second

// Snapshot is the keys at one version. Until Close it retains the recent writes
// and the tables of that version. One goroutine at a time uses it.
type Snapshot struct {
	// state has no memtables.
	state *State
	view  *engine.View
	// memory is newest first. The elements from copiedCount on still belong to the memtables at openedAt.
	memory      []orderedWrites
	copiedCount int
	openedAt    time.Time
	// emptyRanges are those that were known when the snapshot was opened.
	emptyRanges emptyRangeSet
}

type orderedWrites struct {
	writes *memtable.WriteList
	index  *btree.Map[string, uint32]
}

// copyWrites returns the last write of each key, in buffers of its own.
func (o orderedWrites) copyWrites() orderedWrites {
	copied := orderedWrites{writes: &memtable.WriteList{}, index: new(btree.Map[string, uint32])}
	for key, writeIndex := range o.index.Scan {
		copiedIndex := copied.writes.GetCount()
		copied.writes.AppendCopy(memtable.Write{Key: key, Entry: o.writes.GetEntry(writeIndex)})
		copied.index.Load(copied.writes.GetKey(copiedIndex), copiedIndex)
	}
	return copied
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
	opened := &Snapshot{state: new(*state), view: view, openedAt: time.Now(), emptyRanges: s.emptyRanges.copyRanges(state)}
	opened.state.Stack = memtable.Stack{}
	for index, table := range state.Tables {
		writes := state.GetWrites(index)
		opened.memory = append(opened.memory, orderedWrites{writes, table.BuildFullIndex(writes)})
	}
	return opened
}

// GetState returns the state that the snapshot holds, without its memtables.
func (s *Snapshot) GetState() *State {
	return s.state
}

// ScanItems is Scanner.ScanItems at the snapshot's version.
func (s *Snapshot) ScanItems(scan transaction.ScanRange) (transaction.Page, error) {
	// One copy per page bounds its delay.
	if s.copiedCount < len(s.memory) && time.Since(s.openedAt) >= memtableRetention {
		s.memory[s.copiedCount] = s.memory[s.copiedCount].copyWrites()
		s.copiedCount++
	}
	merged := mergeIterator{state: s.state, view: s.view, knownRanges: s.emptyRanges, costDivisor: 1}
	for _, ordered := range s.memory {
		merged.memory = append(merged.memory, memtableCursor{MapIter: ordered.index.Iter(), writes: ordered.writes})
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
