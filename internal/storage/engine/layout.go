package engine

import (
	"bytes"
	"slices"
	"sort"
)

// maxTierCount suffices for deltas of a kilobyte above a terabyte. The last tier always merges into the bottom run.
const maxTierCount = 6

// KeyRange holds the keys from Start up to End. An empty End is unbounded.
type KeyRange struct {
	Start, End []byte
}

func (k KeyRange) endsAfter(key []byte) bool {
	return len(k.End) == 0 || bytes.Compare(key, k.End) < 0
}

// span is the part of a table that no compaction has consumed. Its End is never empty.
type span struct {
	table *table
	KeyRange
}

// spanList is disjoint and in key order.
type spanList []span

// skipBefore returns the spans that end after key.
func (l spanList) skipBefore(key []byte) spanList {
	return l[sort.Search(len(l), func(index int) bool { return bytes.Compare(key, l[index].End) < 0 }):]
}

// replaceRange returns a new list that has replacement in place of keys.
func (l spanList) replaceRange(keys KeyRange, replacement ...span) spanList {
	var before, after spanList
	for _, whole := range l {
		if part := whole; bytes.Compare(part.Start, keys.Start) < 0 {
			if part.endsAfter(keys.Start) {
				part.End = keys.Start
			}
			before = append(before, part)
		}
		if part := whole; len(keys.End) > 0 && part.endsAfter(keys.End) {
			if keys.endsAfter(part.Start) {
				part.Start = keys.End
			}
			after = append(after, part)
		}
	}
	return slices.Concat(before, replacement, after)
}

// sumSizes counts every table in full, also one that is partly consumed.
func (l spanList) sumSizes() (total size) {
	for index, part := range l {
		if index == 0 || part.table != l[index-1].table {
			total = total.addSize(part.table.size)
		}
	}
	return total
}

// size describes rows before compression.
type size struct {
	rowBytes, rowCount, deleteCount int64
}

func (s size) addSize(other size) size {
	return size{s.rowBytes + other.rowBytes, s.rowCount + other.rowCount, s.deleteCount + other.deleteCount}
}

// run is one ingest, or the output of one sweep of the previous tier.
type run struct {
	spans spanList
	// size includes what compactions have consumed.
	size size
}

func (r run) appendSpan(whole span) run {
	r.spans, r.size = append(slices.Clip(r.spans), whole), r.size.addSize(whole.table.size)
	return r
}

type tier struct {
	// incoming is the run that the previous tier's sweep is writing. No step of this tier reads it.
	incoming run
	// runs holds the complete runs, newest first.
	runs []run
	// cursor is where the next step starts.
	cursor []byte
}

// layout is the content of the manifest. A published layout is immutable.
type layout struct {
	tiers  [maxTierCount]tier
	bottom spanList
	// tablesHash is the result of hashTables in a stored layout; see hasTablesHash.
	tablesHash int64
}

// cloneTiers returns a layout whose lists of runs may be modified.
func (l layout) cloneTiers() layout {
	for index := range l.tiers {
		l.tiers[index].runs = slices.Clone(l.tiers[index].runs)
	}
	return l
}

// measureRuns sets the size of each run to that of its tables, which must be open.
func (l *layout) measureRuns() {
	for _, level := range l.tiers {
		for index := range level.runs {
			level.runs[index].size = level.runs[index].spans.sumSizes()
		}
	}
}

// listRuns returns the runs that are not empty, newest first.
func (l *layout) listRuns() []spanList {
	return l.listRunsFrom(0)
}

func (l *layout) listRunsFrom(tierIndex int) (runs []spanList) {
	for index := tierIndex; index < maxTierCount; index++ {
		runs = append(runs, l.tiers[index].incoming.spans)
		for _, complete := range l.tiers[index].runs {
			runs = append(runs, complete.spans)
		}
	}
	return slices.DeleteFunc(append(runs, l.bottom), func(spans spanList) bool { return len(spans) == 0 })
}

// listTables returns each table once, newest run first.
func (l *layout) listTables() (tables []*table) {
	isListed := map[*table]bool{}
	for _, spans := range l.listRuns() {
		for _, part := range spans {
			if !isListed[part.table] {
				isListed[part.table], tables = true, append(tables, part.table)
			}
		}
	}
	return tables
}

// intersectRange returns the keys of s that are also in keys, which must overlap s.
func (s span) intersectRange(keys KeyRange) KeyRange {
	if bytes.Compare(keys.Start, s.Start) < 0 {
		keys.Start = s.Start
	}
	if keys.endsAfter(s.End) {
		keys.End = s.End
	}
	return keys
}
