package memtable

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"sync"
)

const (
	digitBytes = 8
	// An insertion sort orders up to maxInsertionCount writes faster than a pass over all buckets.
	maxInsertionCount = 48
	// Keys with a common prefix of ten bytes take about typicalPassCount passes.
	typicalPassCount = 7
	visitsPerPacing  = 8192
)

// SortedWrite locates a write in a WriteList.
type SortedWrite struct {
	// digit is the part of the key that a keySorter compares, so that no comparison has a cache miss.
	digit uint64
	Index uint32
}

var scratchBuffers = sync.Pool{New: func() any { return new([]SortedWrite) }}

// SortWrites returns the last write of each key, in key order. No write may be added meanwhile.
// It calls pace about every 100 µs, with an estimate of the part that it has done, from 0 to 1.
func (x *writeIndex) SortWrites(pace func(progress float64)) []SortedWrite {
	writes := x.writes.Load()
	isSuperseded := make([]bool, writes.count+1)
	for index := range writes.count {
		isSuperseded[writes.getStoredWrite(index).previousOrdinal] = true
	}
	sorted := make([]SortedWrite, 0, x.keyCount)
	for index := range writes.count {
		if !isSuperseded[index+1] {
			sorted = append(sorted, SortedWrite{Index: index})
		}
	}
	scratch := scratchBuffers.Get().(*[]SortedWrite)
	defer scratchBuffers.Put(scratch)
	*scratch = slices.Grow((*scratch)[:0], len(sorted))[:len(sorted)]
	sorter := keySorter{writes: writes, scratch: *scratch, pace: pace}
	sorter.sortFromOffset(sorted, 0)
	return sorted
}

// keySorter is a radix sort of distinct keys, from their first byte. It reads a key as if zeros followed its end.
// It is stable, so each pass over the keys of a large bucket reads the list in ascending order.
type keySorter struct {
	writes  *WriteList
	scratch []SortedWrite
	pace    func(progress float64)
	// visitCount is the sum of the items of all passes.
	visitCount int
}

// countVisits precedes a pass over itemCount items.
func (s *keySorter) countVisits(itemCount int) {
	if s.visitCount/visitsPerPacing != (s.visitCount+itemCount)/visitsPerPacing {
		s.pace(min(float64(s.visitCount)/float64(typicalPassCount*len(s.scratch)), 1))
	}
	s.visitCount += itemCount
}

// sortFromOffset sorts items whose keys are equal before offset.
func (s *keySorter) sortFromOffset(items []SortedWrite, offset int) {
	s.countVisits(len(items))
	longestBytes := 0
	for index := range items {
		key := s.writes.GetKey(items[index].Index)
		if longestBytes = max(longestBytes, len(key)); offset+digitBytes <= len(key) {
			items[index].digit = binary.BigEndian.Uint64(AliasBytes(key[offset:]))
		} else {
			var padded [digitBytes]byte
			copy(padded[:], key[min(offset, len(key)):])
			items[index].digit = binary.BigEndian.Uint64(padded[:])
		}
	}
	if longestBytes <= offset {
		// The keys differ only in the number of zeros at their ends.
		slices.SortFunc(items, func(left, right SortedWrite) int {
			return strings.Compare(s.writes.GetKey(left.Index), s.writes.GetKey(right.Index))
		})
		return
	}
	s.sortByDigit(items)
	for start, end := 0, 1; end <= len(items); end++ {
		if end == len(items) || items[end].digit != items[start].digit {
			if end-start > 1 {
				s.sortFromOffset(items[start:end], offset+digitBytes)
			}
			start = end
		}
	}
}

// sortByDigit distributes items by the highest eight bits in which their digits differ, and then sorts each bucket.
func (s *keySorter) sortByDigit(items []SortedWrite) {
	if s.countVisits(len(items)); len(items) <= maxInsertionCount {
		for index, item := range items {
			for ; index > 0 && items[index-1].digit > item.digit; index-- {
				items[index] = items[index-1]
			}
			items[index] = item
		}
		return
	}
	var differingBits uint64
	for _, item := range items {
		differingBits |= item.digit ^ items[0].digit
	}
	if differingBits == 0 {
		return
	}
	shift := max(bits.Len64(differingBits)-8, 0)
	// Each element is the start of its bucket, and becomes the end as the bucket is filled.
	var positions [256]uint32
	for _, item := range items {
		positions[byte(item.digit>>shift)]++
	}
	var total uint32
	for bucket, count := range positions {
		positions[bucket], total = total, total+count
	}
	for _, item := range s.scratch[:copy(s.scratch, items)] {
		position := &positions[byte(item.digit>>shift)]
		items[*position] = item
		*position++
	}
	var start uint32
	for _, end := range positions {
		if end-start > 1 {
			s.sortByDigit(items[start:end])
		}
		start = end
	}
}
