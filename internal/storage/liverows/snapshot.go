package liverows

import (
	"iter"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/memtable"
)

// A narrowed snapshot that is older than memtableRetention replaces its memtables with copies of their visible writes. A memtable also
// retains its hash table, the log entries of its values and the writes after the snapshot, which more than doubles its memory.
// NarrowRange makes that copy at once if it needs at most one key in fewKeysDivisor.
const (
	memtableRetention = 10 * time.Second
	fewKeysDivisor    = 8
	indexEntryBytes   = 32
)

// Snapshot is the keys at one version. Until Close it retains the recent writes
// and the tables of that version. One goroutine at a time uses it.
type Snapshot struct {
	// state has no memtables.
	state *State
	view  *engine.View
	// memory is newest first.
	memory   []orderedWrites
	openedAt time.Time
	// keys is nil until NarrowRange.
	keys *transaction.ScanRange
	// emptyRanges are those that were known when the snapshot was opened.
	emptyRanges emptyRangeSet
}

type orderedWrites struct {
	writes *memtable.WriteList
	index  *btree.Map[string, uint32]
	// isCopy is false while writes belongs to a memtable.
	isCopy bool
}

// selectKeys yields the part of the index that a scan of keys can reach.
func (o orderedWrites) selectKeys(keys transaction.ScanRange) iter.Seq2[string, uint32] {
	start, end := keys.GetBounds()
	return func(yield func(string, uint32) bool) {
		o.index.Ascend(start, func(key string, writeIndex uint32) bool { return (end == "" || key < end) && yield(key, writeIndex) })
	}
}

func (o orderedWrites) hasFewKeys(keys transaction.ScanRange) bool {
	remainingCount := o.index.Len() / fewKeysDivisor
	for range o.selectKeys(keys) {
		if remainingCount--; remainingCount < 0 {
			return false
		}
	}
	return true
}

// copyWrites returns the last write of each of keys, in buffers of its own.
func (o orderedWrites) copyWrites(keys transaction.ScanRange) orderedWrites {
	copied := orderedWrites{writes: &memtable.WriteList{}, index: new(btree.Map[string, uint32]), isCopy: true}
	for key, writeIndex := range o.selectKeys(keys) {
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
		opened.memory = append(opened.memory, orderedWrites{writes: writes, index: table.BuildFullIndex(writes)})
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
	if index := slices.IndexFunc(s.memory, func(ordered orderedWrites) bool { return !ordered.isCopy }); index >= 0 && s.keys != nil && time.Since(s.openedAt) >= memtableRetention {
		s.memory[index] = s.memory[index].copyWrites(*s.keys)
	}
	merged := mergeIterator{state: s.state, view: s.view, knownRanges: s.emptyRanges, costDivisor: 1}
	for _, ordered := range s.memory {
		merged.memory = append(merged.memory, memtableCursor{MapIter: ordered.index.Iter(), writes: ordered.writes})
	}
	page, err := merged.readPage(scan)
	page.ReadAt = s.state.LastID
	return page, err
}

// NarrowRange releases the tables that hold no key of remaining, and most other recent writes. It retains remaining, and every later scan must be within it.
func (s *Snapshot) NarrowRange(remaining transaction.ScanRange) {
	whole := s.view
	s.view = whole.SelectRange(encodeRowRange(remaining.GetBounds()))
	whole.Release()
	s.keys = &remaining
	for index, ordered := range s.memory {
		if ordered.hasFewKeys(remaining) {
			s.memory[index] = ordered.copyWrites(remaining)
		}
	}
}

// EstimateMemoryBytes counts the recent writes.
func (s *Snapshot) EstimateMemoryBytes() (sizeBytes int64) {
	for _, ordered := range s.memory {
		sizeBytes += ordered.writes.EstimateBytes() + int64(ordered.index.Len())*indexEntryBytes
	}
	return sizeBytes
}

// Close releases the view.
func (s *Snapshot) Close() {
	s.view.Release()
}
