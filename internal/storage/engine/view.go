package engine

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// probeGroupSize exceeds the number of cache misses that a core keeps in flight.
const probeGroupSize = 64

// View is the rows at one moment. It is safe for concurrent use until Release.
// It keeps the disk space of its tables, also of those that are compacted meanwhile.
type View struct {
	layout         layout
	runs           []spanList
	tables         []*table
	index          *rangeIndex
	counters       *counters
	fingerprints   *fingerprintState
	width          *widthSelector
	hasHashTrees   bool
	referenceCount atomic.Int64
}

func (e *Engine) newView(listed layout) *View {
	return newView(listed, &e.counters, &e.fingerprints, &e.width)
}

func newView(listed layout, counters *counters, fingerprints *fingerprintState, width *widthSelector) *View {
	view := &View{layout: listed, runs: listed.listRuns(), tables: listed.listTables(), counters: counters, fingerprints: fingerprints, width: width}
	view.index, view.hasHashTrees = buildRangeIndex(view.runs), haveHashTrees(view.tables)
	view.referenceCount.Store(1)
	for _, held := range view.tables {
		held.referenceCount.Add(1)
	}
	return view
}

// AcquireView returns the current view without blocking. It has every Ingest that has returned.
func (e *Engine) AcquireView() *View {
	for {
		view := e.current.Load()
		if count := view.referenceCount.Load(); count > 0 && view.referenceCount.CompareAndSwap(count, count+1) {
			return view
		}
	}
}

// OpenView returns the rows of a checkpoint, after those of the tables at newerPaths have been
// added in order. An empty directory stands for no rows. It modifies no file.
func OpenView(options Options, directory string, newerPaths ...string) (_ *View, err error) {
	e := newEngine(options, directory)
	defer e.stopBackground()
	var stored layout
	if directory != "" {
		if stored, _, _, err = e.readLayout(); err != nil {
			return nil, fmt.Errorf("open database %s: %w", directory, ClassifyParseError(err))
		}
	}
	if err := e.openTables(stored); err != nil {
		return nil, err
	}
	// The view closes the stored tables if a newer one fails.
	defer e.newView(stored).Release()
	for _, path := range newerPaths {
		whole, err := openSpan(options.FS, path)
		if err != nil {
			return nil, err
		}
		defer whole.table.releaseReference()
		stored.tiers[0].runs = slices.Insert(stored.tiers[0].runs, 0, run{}.appendSpan(whole))
	}
	return e.newView(stored), nil
}

// Release ends one AcquireView or OpenView.
func (v *View) Release() {
	if v.referenceCount.Add(-1) == 0 {
		for _, held := range v.tables {
			held.releaseReference()
		}
	}
}

// Candidate is a table that may hold a write of a key.
type Candidate struct {
	view  *View
	table *table
	slot  tableSlot
	// missedBlock, unless it is zero, is the data block for which SeekRow has failed with host.ErrNotCached.
	missedBlock location
}

// GetTableNumber returns a number that no other table of the same Engine ever has.
func (c Candidate) GetTableNumber() uint64 {
	return c.table.number
}

// SeekRow returns a copy of the table's value of key. If the table deletes key, found is true and value is nil.
// likelyPayload may be nil, and affects no result: if it is the value without its header, the lookup seldom reads a block.
// batch may be nil. All calls on one Candidate take the same key.
func (c *Candidate) SeekRow(key, likelyPayload []byte, batch *ReadBatch) (value []byte, found bool, err error) {
	var ctx context.Context = &c.view.counters.lookups
	if batch != nil {
		batch.readCounter, ctx = &c.view.counters.lookups, batch
	}
	if c.missedBlock.SizeBytes == 0 {
		value = c.view.fingerprints.confirmRow(c.table, key, likelyPayload)
	}
	if found = value != nil; !found {
		value, found, err = c.table.seekRow(ctx, key, &c.missedBlock)
	}
	if err == nil {
		c.view.counters.seekCount.Add(1)
	}
	return value, found, err
}

// FindCandidatesAfter yields the tables whose bounds and filter admit key, newest first.
// Unless previous is zero, it is an earlier result for key, and only older tables follow.
func (v *View) FindCandidatesAfter(key []byte, previous Candidate) iter.Seq[Candidate] {
	return func(yield func(Candidate) bool) {
		probe, covering := newFilterProbe(xxhash.Sum64(key)), v.index.findSlots(key)
		if previous.table != nil {
			covering = covering[slices.Index(covering, previous.slot)+1:]
		}
		for slots := range slices.Chunk(covering, probeGroupSize) {
			for admitted := v.index.probeFilters(slots, &probe); admitted != 0; admitted &= admitted - 1 {
				if slot := slots[bits.TrailingZeros64(admitted)]; !yield(Candidate{view: v, table: v.index.tables[slot], slot: slot}) {
					return
				}
			}
		}
	}
}

// GetRow returns a copy of the value of key, or nil. No row may have an empty value.
func (v *View) GetRow(key []byte) ([]byte, error) {
	for candidate := range v.FindCandidatesAfter(key, Candidate{}) {
		if value, found, err := candidate.SeekRow(key, nil, nil); found || err != nil {
			return value, err
		}
	}
	return nil, nil
}

// EstimateBytes returns the size of the blocks that hold keys, from the indexes alone. keys must be bounded.
func (v *View) EstimateBytes(keys KeyRange) (totalBytes uint64, err error) {
	for _, spans := range v.runs {
		for _, part := range spans.skipBefore(keys.Start) {
			if !keys.endsAfter(part.Start) {
				break
			}
			partBytes, err := part.table.reader.estimateBytes(part.intersectRange(keys))
			if err != nil {
				return 0, part.table.describeError(err)
			}
			totalBytes += partBytes
		}
	}
	return totalBytes, nil
}

// SplitRange returns the ascending keys of stored rows that divide keys into at most partCount
// ranges of similar size. It samples the top indexes of paged tables, and omits an unreadable one.
func (v *View) SplitRange(keys KeyRange, partCount int) (boundaries [][]byte) {
	var samples [][]byte
	for _, spans := range v.runs {
		for _, part := range spans.skipBefore(keys.Start) {
			reader, isPaged := part.table.reader.(*pagedReader)
			if !isPaged || !keys.endsAfter(part.Start) {
				continue
			}
			sampled := part.intersectRange(keys)
			top, _ := reader.skipIndexBefore(&v.counters.scans, sampled.Start)
			for index := 0; index < len(top.entries) && sampled.endsAfter(top.getLastKey(index)); index++ {
				samples = append(samples, top.getLastKey(index))
			}
		}
	}
	slices.SortFunc(samples, bytes.Compare)
	for index := 1; index < partCount && len(samples) > 0; index++ {
		boundaries = append(boundaries, samples[index*len(samples)/partCount])
	}
	return slices.CompactFunc(boundaries, bytes.Equal)
}

// GetScanReadBytes counts what iterators have read from the tables of v's engine, which is v's own after OpenView.
func (v *View) GetScanReadBytes() uint64 {
	return v.counters.scans.readBytes.Load()
}

// ListTablePaths returns the file of each table. A compaction may have removed it.
func (v *View) ListTablePaths() (paths []string) {
	for _, listed := range v.tables {
		paths = append(paths, listed.path)
	}
	return paths
}
