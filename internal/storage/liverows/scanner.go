package liverows

import (
	"errors"
	"math"
	"sync"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/ledger"
)

// State is what a scan needs of one applied position, beside a view of the engine. It is immutable.
type State struct {
	LastID ledger.TransactionID
	memtable.Stack
	// Cuts have removed some of the puts. Compactions drop those that are at or below both Horizon and the Dropped of their cut.
	Cuts    ledger.Cuts
	Horizon ledger.Version
}

// Source supplies the current state of a store.
type Source interface {
	GetState() *State
	// AcquireState also returns a view of the rows that the state's memtables lack. The caller releases the view.
	AcquireState() (*State, *engine.View)
}

// Scanner reads pages of one Source. It is safe for concurrent use.
type Scanner struct {
	// CostDivisor lowers SeekCost and MinEmptyRangeCost in tests.
	CostDivisor int
	source      Source
	// mutex guards emptyRanges, and the scan index of every memtable. Applying an entry never takes it, since indexing can take milliseconds.
	mutex       sync.Mutex
	emptyRanges emptyRangeCache
}

// NewScanner returns the only Scanner of source.
func NewScanner(source Source) *Scanner {
	return &Scanner{source: source, CostDivisor: 1}
}

// ScanItems returns one page of existing keys, in the order of scan and at one version.
func (s *Scanner) ScanItems(scan transaction.ScanRange) (transaction.Page, error) {
	low, _ := scan.GetBounds()
	// One key beyond the limit decides HasMore.
	window := memtable.ScanWindow{Prefix: string(scan.Prefix), Start: low, KeyCount: min(max(scan.Limit, 0), math.MaxInt-1) + 1}
	if scan.IsReverse {
		window.KeyCount = math.MaxInt
	}
	page, err := s.readPage(scan, window)
	if errors.Is(err, errWindowExhausted) {
		window.KeyCount = math.MaxInt
		page, err = s.readPage(scan, window)
	}
	return page, err
}

func (s *Scanner) readPage(scan transaction.ScanRange, window memtable.ScanWindow) (transaction.Page, error) {
	merged, readAt := s.openMergeIterator(window)
	defer merged.view.Release()
	page, err := merged.readPage(scan)
	page.ReadAt = readAt
	return page, err
}

// openMergeIterator returns an unpositioned iterator over the state at readAt. The caller releases its view.
func (s *Scanner) openMergeIterator(window memtable.ScanWindow) (merged mergeIterator, readAt ledger.TransactionID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()

	state, view := s.source.AcquireState()
	merged = mergeIterator{state: state, view: view, knownRanges: s.emptyRanges.copyRanges(state), costDivisor: s.CostDivisor}
	merged.recordRanges = func(ranges []emptyRange) { s.recordEmptyRanges(state.getWritePosition(), ranges) }
	for index, table := range state.Tables {
		writes := state.GetWrites(index)
		ordered, lastKey := table.BuildScanIndex(writes, window)
		merged.memory = append(merged.memory, memtableCursor{MapIter: ordered.Iter(), writes: writes})
		if lastKey != "" && (merged.lastKey == "" || lastKey < merged.lastKey) {
			merged.lastKey = lastKey
		}
	}
	return merged, state.LastID
}
