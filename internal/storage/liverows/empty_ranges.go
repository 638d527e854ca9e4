package liverows

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/storage/memtable"
)

// Deleted keys stay in the memtables and in the tables until compactions have moved them to the bottom run. Scans therefore
// share what they have learned about ranges without a key, so that each deleted row is passed once, and not by every scan.

// maxEmptyRangeCount bounds an emptyRangeSet to about 8 MB with the longest keys.
const maxEmptyRangeCount = 4096

// rangeSetDegree gives nodes of up to 31 ranges.
const rangeSetDegree = 16

// emptyRange holds no key from start up to end, exclusive.
type emptyRange struct {
	start, end string
	// rank decides which ranges a full set keeps. It rises with the time of the last use, and each split halves it.
	rank uint64
}

// newKeyRange returns the range of one key, which it does not retain.
func newKeyRange(key string) emptyRange {
	successor := key + "\x00"
	return emptyRange{start: successor[:len(key)], end: successor}
}

// extendTo returns the range that covers r, other and the keys between them.
func (r emptyRange) extendTo(other emptyRange) emptyRange {
	return emptyRange{min(r.start, other.start), max(r.end, other.end), r.rank}
}

// emptyRangeSet holds disjoint ranges that do not adjoin, by their ends.
type emptyRangeSet struct {
	byEnd *btree.Map[string, emptyRange]
}

func newEmptyRangeSet() emptyRangeSet {
	return emptyRangeSet{btree.NewMap[string, emptyRange](rangeSetDegree)}
}

// findNextRange returns the first range whose end is at least key.
func (s emptyRangeSet) findNextRange(key string) (next emptyRange, found bool) {
	s.byEnd.Ascend(key, func(_ string, candidate emptyRange) bool {
		next, found = candidate, true
		return false
	})
	return next, found
}

// findRange returns the range that contains key.
func (s emptyRangeSet) findRange(key string) (emptyRange, bool) {
	next, found := s.findNextRange(key)
	return next, found && next.start <= key && key < next.end
}

// addRange merges added with the ranges that it overlaps or adjoins.
func (s emptyRangeSet) addRange(added emptyRange) {
	for next, found := s.findNextRange(added.start); found && next.start <= added.end; next, found = s.findNextRange(added.start) {
		added = added.extendTo(next)
		s.byEnd.Delete(next.end)
	}
	s.byEnd.Set(added.end, added)
	s.limitRangeCount()
}

// removeKey splits the range that contains key, which it does not retain.
func (s emptyRangeSet) removeKey(key string) {
	whole, found := s.findRange(key)
	if !found {
		return
	}
	s.byEnd.Delete(whole.end)
	removed := newKeyRange(key)
	for _, part := range []emptyRange{{whole.start, removed.start, whole.rank / 2}, {removed.end, whole.end, whole.rank / 2}} {
		if part.start < part.end {
			s.byEnd.Set(part.end, part)
		}
	}
	s.limitRangeCount()
}

// limitRangeCount drops the lower-ranked half of a set that is too large.
func (s emptyRangeSet) limitRangeCount() {
	if s.byEnd.Len() <= maxEmptyRangeCount {
		return
	}
	ranges := s.byEnd.Values()
	slices.SortStableFunc(ranges, func(left, right emptyRange) int { return cmp.Compare(left.rank, right.rank) })
	for _, dropped := range ranges[:len(ranges)/2] {
		s.byEnd.Delete(dropped.end)
	}
}

// writePosition is the state after the first count writes of a memtable.
type writePosition struct {
	table *memtable.Table
	count uint32
}

func (s *State) getWritePosition() writePosition {
	return writePosition{s.Tables[0], s.ActiveWrites.GetCount()}
}

// removePuts makes a set that is true at since true at state. If the writes in between are no longer in memory, it clears the set.
func (s emptyRangeSet) removePuts(since writePosition, state *State) {
	tableIndex := slices.Index(state.Tables, since.table)
	if tableIndex < 0 {
		s.byEnd.Clear()
	}
	for first := since.count; s.byEnd.Len() > 0 && tableIndex >= 0; tableIndex, first = tableIndex-1, 0 {
		// Most puts lie outside the bounds of all ranges, and need no search.
		_, lowest, _ := s.byEnd.Min()
		end, _, _ := s.byEnd.Max()
		writes := state.GetWrites(tableIndex)
		for index := first; index < writes.GetCount(); index++ {
			if key := writes.GetKey(index); !writes.IsDelete(index) && lowest.start <= key && key < end {
				s.removeKey(key)
			}
		}
	}
}

// emptyRangeCache is the ranges that are known to be empty at position. Scans and
// flushes advance it, so applying an entry does nothing for it. Scanner.mutex guards it.
type emptyRangeCache struct {
	ranges   emptyRangeSet
	position writePosition
	// useCount is the highest rank.
	useCount uint64
}

// advanceTo takes a state that was loaded under Scanner.mutex.
func (c *emptyRangeCache) advanceTo(state *State) {
	if c.ranges.byEnd == nil {
		c.ranges = newEmptyRangeSet()
	}
	c.ranges.removePuts(c.position, state)
	c.position = state.getWritePosition()
}

// copyRanges returns the ranges that are empty at state, as a set that later changes do not affect.
func (c *emptyRangeCache) copyRanges(state *State) emptyRangeSet {
	c.advanceTo(state)
	return emptyRangeSet{c.ranges.byEnd.Copy()}
}

// AdvanceEmptyRanges precedes the removal of a flushed memtable, whose puts the cache may not have seen.
func (s *Scanner) AdvanceEmptyRanges() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.emptyRanges.advanceTo(s.source.GetState())
}

// recordEmptyRanges takes ranges that were empty at position.
func (s *Scanner) recordEmptyRanges(position writePosition, ranges []emptyRange) {
	found := newEmptyRangeSet()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, added := range ranges {
		s.emptyRanges.useCount++
		added.rank = s.emptyRanges.useCount
		found.addRange(added)
	}
	state := s.source.GetState()
	found.removePuts(position, state)
	s.emptyRanges.advanceTo(state)
	for _, added := range found.byEnd.Scan {
		s.emptyRanges.ranges.addRange(added)
	}
}
