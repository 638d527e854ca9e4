package keyrange

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// A segment is read ahead once minMissCount of its prefixes were unknown. Keys that begin with an ID have too few.
	minMissCount = 8
	// maxSegmentCount bounds the segments whose misses are counted. The loaded ones are fewer, by their overhead.
	maxSegmentCount = 4096
	// These are shares of the cache's limit, in 1,024ths. Writes may grow the segments from readAheadShare up to segmentShare.
	recentShare, readAheadShare, segmentShare, segmentOverheadShare = 128, 768, 896, 1
)

// Cache holds whole segments, such as hold/, and the recently loaded prefixes of other ones. It may forget any range at any time.
//
// Invariant: the keys that it loads again after an eviction are at most proportional to the misses, so no workload makes it thrash.
type Cache struct {
	limitBytes int
	recent     Index
	segments   map[string]*segment
	// loaded holds the segments with a range, which take loadedBytes.
	loaded      []*segment
	loadedBytes int
}

type segment struct {
	index Index
	// pageCount is 0 unless the segment is in Cache.loaded.
	pageCount int
	// No page is read before missCount reaches requiredMissCount.
	missCount, requiredMissCount int
}

// NewCache returns an empty cache.
func NewCache(limitBytes int) *Cache {
	return &Cache{limitBytes: limitBytes, segments: map[string]*segment{}}
}

// GetSegment returns the start of key through its first slash, which is empty if it has none.
func GetSegment(key string) string {
	return key[:strings.IndexByte(key, '/')+1]
}

// GetSizeBytes estimates the memory of the ranges.
func (c *Cache) GetSizeBytes() int {
	return c.loadedBytes + c.recent.GetSizeBytes()
}

func (c *Cache) getShareBytes(share int) int {
	return c.limitBytes * share / 1024
}

func (c *Cache) findLoadedSegment(key string) *segment {
	if len(c.loaded) > 0 {
		if found := c.segments[GetSegment(key)]; found != nil && found.pageCount > 0 {
			return found
		}
	}
	return nil
}

// FindPresence is that of Index.
func (c *Cache) FindPresence(prefix string, cuts ledger.Cuts) (presence Presence, unknownKey string) {
	if found := c.findLoadedSegment(prefix); found != nil {
		c.loadedBytes -= found.index.GetSizeBytes()
		presence, unknownKey = found.index.FindPresence(prefix, cuts)
		if c.loadedBytes += found.index.GetSizeBytes(); presence != Unknown {
			return presence, unknownKey
		}
	}
	presence, recentKey := c.recent.FindPresence(prefix, cuts)
	return presence, max(unknownKey, recentKey)
}

// ApplyWrite is that of Index.
func (c *Cache) ApplyWrite(key string, version ledger.Version) {
	if found := c.findLoadedSegment(key); found != nil {
		c.loadedBytes -= found.index.GetSizeBytes()
		found.index.ApplyWrite(key, version)
		c.loadedBytes += found.index.GetSizeBytes()
	}
	c.recent.ApplyWrite(key, version)
	c.limitMemory()
}

// AddPrefix takes the window of one prefix after its load.
func (c *Cache) AddPrefix(window *Window) {
	c.recent.AddWindow(window)
	c.limitMemory()
}

func (c *Cache) limitMemory() {
	if c.recent.GetSizeBytes() > c.getShareBytes(recentShare) {
		c.recent = Index{}
	}
	for c.loadedBytes > c.getShareBytes(segmentShare) {
		c.evictSegment(c.findLargestSegment(nil))
	}
}

// findLargestSegment returns a loaded segment other than excluded, or nil.
func (c *Cache) findLargestSegment(excluded *segment) (largest *segment) {
	for _, candidate := range c.loaded {
		if candidate != excluded && (largest == nil || candidate.index.GetSizeBytes() > largest.index.GetSizeBytes()) {
			largest = candidate
		}
	}
	return largest
}

func (c *Cache) evictSegment(evicted *segment) {
	c.loaded = slices.DeleteFunc(c.loaded, func(other *segment) bool { return other == evicted })
	c.loadedBytes -= evicted.index.GetSizeBytes() + c.getShareBytes(segmentOverheadShare)
	*evicted = segment{requiredMissCount: max(evicted.index.keys.Len(), minMissCount)}
}

func (c *Cache) ensureSegment(name string) *segment {
	if c.segments[name] == nil {
		if len(c.segments) >= maxSegmentCount+len(c.loaded) {
			maps.DeleteFunc(c.segments, func(_ string, other *segment) bool { return other.pageCount == 0 })
		}
		c.segments[name] = &segment{requiredMissCount: minMissCount}
	}
	return c.segments[name]
}

// RecordMiss counts a prefix that a request needs and the cache lacks.
func (c *Cache) RecordMiss(prefix string) {
	if name := GetSegment(prefix); name != "" && name != prefix {
		c.ensureSegment(name).missCount++
	}
}

// PlanPage returns the window for the next page of a segment, and the number of its earlier pages.
// It returns nil unless the segment's misses are worth a page. A full cache evicts a segment only for as many misses as that has keys.
func (c *Cache) PlanPage(name string) (_ *Window, pageCount int) {
	planned := c.segments[name]
	if planned == nil || planned.missCount < planned.requiredMissCount || planned.index.HasAllKeys(name) {
		return nil, 0
	}
	if c.loadedBytes >= c.getShareBytes(readAheadShare) {
		victim := c.findLargestSegment(planned)
		if planned.requiredMissCount = cmp.Or(victim, planned).index.keys.Len(); victim == nil {
			planned.missCount = 0
			return nil, 0
		} else if planned.missCount < planned.requiredMissCount {
			return nil, 0
		}
		c.evictSegment(victim)
		planned.missCount, planned.requiredMissCount = 0, 0
	}
	start := planned.index.FindUnknownKey(name)
	return NewWindow(name, start, start), planned.pageCount
}

// AddPage takes a window from PlanPage after its load.
func (c *Cache) AddPage(window *Window) {
	extended := c.ensureSegment(window.prefix)
	if extended.pageCount++; extended.pageCount == 1 {
		c.loaded, c.loadedBytes = append(c.loaded, extended), c.loadedBytes+c.getShareBytes(segmentOverheadShare)
	}
	c.loadedBytes -= extended.index.GetSizeBytes()
	extended.index.AddWindow(window)
	c.loadedBytes += extended.index.GetSizeBytes()
	c.limitMemory()
}
