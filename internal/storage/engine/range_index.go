package engine

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/cacheline"
)

// rangeIndex lists the tables that cover a key with one search, where a search in each run would have several cache misses.
type rangeIndex struct {
	// Range i starts at keys[ranges[i].keyStart:ranges[i+1].keyStart], and has slots[ranges[i].slotStart:ranges[i+1].slotStart].
	keys   []byte
	slots  []tableSlot
	ranges []indexedRange
	// tables is in the order of their first keys, so those of one range are mostly close together.
	tables []*table
	// filters is nil, or parallel to tables. It saves each probe the cache misses of the table and its tail, but may lack a filter that was loaded since.
	filters atomic.Pointer[[]bloomFilter]
}

// tableSlot is an index of rangeIndex.tables.
type tableSlot uint32

type indexedRange struct {
	keyStart, slotStart int
}

// spanBoundary is the start of a span of one run, or its end if table is nil.
type spanBoundary struct {
	key      []byte
	runIndex int
	table    *table
}

// listBoundaries returns them in key order. The end of a span precedes an equal start of the next.
func listBoundaries(runs []spanList) (boundaries []spanBoundary) {
	for runIndex, spans := range runs {
		for _, part := range spans {
			boundaries = append(boundaries, spanBoundary{part.Start, runIndex, part.table}, spanBoundary{part.End, runIndex, nil})
		}
	}
	slices.SortFunc(boundaries, func(left, right spanBoundary) int {
		return cmp.Or(bytes.Compare(left.key, right.key), left.getCoverChange()-right.getCoverChange())
	})
	return boundaries
}

// getCoverChange returns the change in the number of tables that cover a key.
func (b spanBoundary) getCoverChange() int {
	if b.table == nil {
		return -1
	}
	return 1
}

// buildRangeIndex takes runs newest first, and keeps that order within each range.
func buildRangeIndex(runs []spanList) *rangeIndex {
	boundaries := listBoundaries(runs)
	startsRange := func(index int) bool {
		return index+1 == len(boundaries) || !bytes.Equal(boundaries[index].key, boundaries[index+1].key)
	}
	coverCount, slotCount := 0, 0
	for index, boundary := range boundaries {
		if coverCount += boundary.getCoverChange(); startsRange(index) {
			slotCount += coverCount
		}
	}
	x := &rangeIndex{ranges: make([]indexedRange, 1, len(boundaries)+1), slots: make([]tableSlot, 0, slotCount)}
	// Both hold a slot plus 1, or 0: that of each table, and that of each run at the current key.
	ordinals, covering := map[*table]tableSlot{}, make([]tableSlot, len(runs))
	for index, boundary := range boundaries {
		if boundary.table != nil && ordinals[boundary.table] == 0 {
			x.tables = append(x.tables, boundary.table)
			ordinals[boundary.table] = tableSlot(len(x.tables))
		}
		if covering[boundary.runIndex] = ordinals[boundary.table]; !startsRange(index) {
			continue
		}
		for _, ordinal := range covering {
			if ordinal > 0 {
				x.slots = append(x.slots, ordinal-1)
			}
		}
		x.keys = append(x.keys, boundary.key...)
		x.ranges = append(x.ranges, indexedRange{len(x.keys), len(x.slots)})
	}
	return x
}

// findSlots returns those of the tables that cover key.
func (x *rangeIndex) findSlots(key []byte) []tableSlot {
	next := sort.Search(len(x.ranges)-1, func(index int) bool {
		return bytes.Compare(x.keys[x.ranges[index].keyStart:x.ranges[index+1].keyStart], key) > 0
	})
	return x.slots[x.ranges[max(next-1, 0)].slotStart:x.ranges[next].slotStart]
}

// copyFilters lists the filters that are now in memory.
func (x *rangeIndex) copyFilters() {
	filters := make([]bloomFilter, len(x.tables))
	for slot, listed := range x.tables {
		filters[slot] = listed.getFilter()
	}
	x.filters.Store(&filters)
}

// probeFilters sets the bit i of admitted unless the filter of slots[i] excludes the key of probe. slots has at most probeGroupSize elements.
func (x *rangeIndex) probeFilters(slots []tableSlot, probe *filterProbe) (admitted uint64) {
	var blocks [probeGroupSize]*filterBlock
	var loader cacheline.Loader
	filters := x.filters.Load()
	for index, slot := range slots {
		if filters != nil && len((*filters)[slot]) > 0 {
			blocks[index] = (*filters)[slot].getBlock(probe)
		} else {
			blocks[index] = x.tables[slot].getFilter().getBlock(probe)
		}
		cacheline.AddPointer(&loader, blocks[index])
	}
	loader.StartLoads()
	for index, block := range blocks[:len(slots)] {
		if block.findMissingBits(probe) == 0 {
			admitted |= 1 << index
		}
	}
	return admitted
}
