package engine

import (
	"bytes"
	"slices"
	"sort"
)

// rangeIndex lists the tables that cover a key with one search, where a search in each run would have several cache misses.
type rangeIndex struct {
	// Range i starts at keys[ranges[i].keyStart:ranges[i+1].keyStart], and has tables[ranges[i].tableStart:ranges[i+1].tableStart].
	keys   []byte
	tables []*table
	ranges []indexedRange
}

type indexedRange struct {
	keyStart, tableStart int
}

// buildRangeIndex takes runs newest first, and keeps that order within each range.
func buildRangeIndex(runs []spanList) *rangeIndex {
	var boundaries [][]byte
	for _, spans := range runs {
		for _, part := range spans {
			boundaries = append(boundaries, part.Start, part.End)
		}
	}
	slices.SortFunc(boundaries, bytes.Compare)
	x, remaining := &rangeIndex{ranges: make([]indexedRange, 1)}, slices.Clone(runs)
	for _, start := range slices.CompactFunc(boundaries, bytes.Equal) {
		for index, spans := range remaining {
			if len(spans) > 0 && !spans[0].endsAfter(start) {
				spans = spans[1:]
			}
			if remaining[index] = spans; len(spans) > 0 && bytes.Compare(start, spans[0].Start) >= 0 {
				x.tables = append(x.tables, spans[0].table)
			}
		}
		x.keys = append(x.keys, start...)
		x.ranges = append(x.ranges, indexedRange{len(x.keys), len(x.tables)})
	}
	return x
}

func (x *rangeIndex) findTables(key []byte) []*table {
	next := sort.Search(len(x.ranges)-1, func(index int) bool {
		return bytes.Compare(x.keys[x.ranges[index].keyStart:x.ranges[index+1].keyStart], key) > 0
	})
	return x.tables[x.ranges[max(next-1, 0)].tableStart:x.ranges[next].tableStart]
}
