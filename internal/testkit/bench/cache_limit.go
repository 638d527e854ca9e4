package bench

import (
	"context"
	"fmt"
	"sort"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const (
	cacheLimitInterval = 10 * time.Millisecond
	offHeapInterval    = 10 * time.Second
	// minPageCacheBytes holds a node's dirty pages and the end of its ledger.
	minPageCacheBytes = 48 << 20
	// cacheMarginBytes holds what a node reads and writes within one interval.
	cacheMarginBytes = 16 << 20
	// cacheHeadroomBytes lets a node's heap grow, or its limiter be late, without the node having to reclaim pages.
	cacheHeadroomBytes = 256 << 20
	// A run is invalid if more than maxExcessFraction of the samples exceed the limit.
	maxExcessFraction = 0.01

	// fixedLiveBytes is the live memory that a node needs at any size of its state: connections, memtables and the log's cache.
	fixedLiveBytes = 512 << 20
)

// storeCacheMetrics are the gauges by which a node declares the memory that holds parts of its state.
var storeCacheMetrics = []string{"ledgerkv_store_resident_index_bytes", "ledgerkv_store_cache_bytes"}

// getCacheLimit returns the bytes that a node may cache, or 0 for no limit.
func (o *ProductionOptions) getCacheLimit(stateBytes int64, keyCount int) int64 {
	if o.CacheBytesPerKey > 0 {
		return int64(o.CacheBytesPerKey * float64(keyCount))
	}
	return int64(o.CacheFraction * float64(stateBytes))
}

// chooseMemoryBudget returns the memory_budget at which the store's own cache may take all of limitBytes that the
// page cache can spare. A design with its own cache then has as much as one that uses the kernel's. It is at least the default.
func chooseMemoryBudget(limitBytes int64) int64 {
	const defaultBytes, stepBytes, maxStepCount = 2 << 30, 1 << 20, 1 << 30
	return defaultBytes + stepBytes*int64(sort.Search(maxStepCount, func(stepCount int) bool {
		larger := config.Config{MemoryBudgetBytes: defaultBytes + stepBytes*int64(stepCount+1)}
		return larger.GetCacheBytes() > limitBytes-minPageCacheBytes-cacheMarginBytes
	}))
}

// CacheResult describes the caches of one node. The page cache figures are 0 without a limit.
type CacheResult struct {
	// LimitBytes applies to the sum of the page cache and StoreCacheBytes.
	LimitBytes int64 `json:"limit_bytes"`
	// StoreCacheBytes is what the node declares at the end of the window or, if that is more, its live memory beyond
	// fixedLiveBytes. For release 0.1.0, which declares nothing, the capacity of its block cache counts.
	StoreCacheBytes    int64 `json:"store_cache_bytes"`
	MeanPageCacheBytes int64 `json:"mean_page_cache_bytes"`
	PeakPageCacheBytes int64 `json:"peak_page_cache_bytes"`
	// LiveBytes is the live Go heap and the anonymous memory outside of that heap.
	LiveBytes int64 `json:"live_bytes"`
}

func (r CacheResult) describeUse(keyCount int) string {
	if r.LimitBytes == 0 {
		return "no limit"
	}
	getPerKey := func(sizeBytes int64) float64 { return float64(sizeBytes) / float64(max(keyCount, 1)) }
	return fmt.Sprintf("bytes per key: limit %.1f, in the process %.1f, page cache mean %.1f and peak %.1f; %d MiB of live memory",
		getPerKey(r.LimitBytes), getPerKey(r.StoreCacheBytes), getPerKey(r.MeanPageCacheBytes), getPerKey(r.PeakPageCacheBytes), r.LiveBytes>>20)
}

// cacheLimiter keeps one node's caches within a limit. What the process holds is taken from its page cache.
type cacheLimiter struct {
	mutex        sync.Mutex
	result       CacheResult
	offHeapBytes int64
	// err is why the limit is not enforced.
	err                                error
	sampleCount, excessCount, sumBytes int64
}

// setLimit keeps the previous limit, if any, where the new one leaves too little page cache.
func (l *cacheLimiter) setLimit(limitBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch minBytes := l.result.StoreCacheBytes + minPageCacheBytes; {
	case limitBytes == 0 || l.err != nil:
	case limitBytes < minBytes:
		l.err = fmt.Errorf("the limit is %d MB, and the store's cache and the least page cache take %d MB; raise --keys, or set --cache-fraction 0", limitBytes/1e6, minBytes/1e6)
	default:
		l.result.LimitBytes = limitBytes
	}
}

// followStoreCache replaces the capacity of the store's cache with its use, if the node reports that.
func (l *cacheLimiter) followStoreCache(gauges metricValues) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var declaredBytes int64
	var isDeclared bool
	for _, name := range storeCacheMetrics {
		value, found := gauges[name]
		declaredBytes, isDeclared = declaredBytes+int64(value), isDeclared || found
	}
	if isDeclared {
		// The collector's goal is the live heap plus GOGC percent.
		l.result.LiveBytes = l.offHeapBytes + int64(gauges["go_memstats_next_gc_bytes"]/(1+max(gauges["go_gc_gogc_percent"], 0)/100))
		l.result.StoreCacheBytes = max(declaredBytes, l.result.LiveBytes-fixedLiveBytes)
	}
}

// followOffHeapMemory returns when ctx ends.
func (l *cacheLimiter) followOffHeapMemory(ctx context.Context, node *localcluster.Node) {
	for isRunning := true; isRunning; isRunning = timing.SleepContext(ctx, offHeapInterval) {
		offHeapBytes, _ := node.MeasureOffHeapBytes() // A stopped node has none.
		l.mutex.Lock()
		l.offHeapBytes = offHeapBytes
		l.mutex.Unlock()
	}
}

// limitGroup returns when ctx ends. A node whose process leaves less than minPageCacheBytes keeps those, and exceeds the limit.
func (l *cacheLimiter) limitGroup(ctx context.Context, group *localcluster.MemoryGroup) {
	for timing.SleepContext(ctx, cacheLimitInterval) {
		if current, _ := l.getResult(); current.LimitBytes > 0 {
			l.addSample(group.LimitPageCache(max(current.LimitBytes-current.StoreCacheBytes, minPageCacheBytes)-cacheMarginBytes, cacheHeadroomBytes))
		}
	}
}

func (l *cacheLimiter) addSample(cacheBytes int64, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.err = err
		return
	}
	l.sampleCount, l.sumBytes = l.sampleCount+1, l.sumBytes+cacheBytes
	l.result.MeanPageCacheBytes, l.result.PeakPageCacheBytes = l.sumBytes/l.sampleCount, max(l.result.PeakPageCacheBytes, cacheBytes)
	if cacheBytes+l.result.StoreCacheBytes > l.result.LimitBytes {
		l.excessCount++
	}
}

func (l *cacheLimiter) resetSamples() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sampleCount, l.excessCount, l.sumBytes, l.result.PeakPageCacheBytes = 0, 0, 0, 0
}

// getResult also returns why the limit did not hold since resetSamples, or nil.
func (l *cacheLimiter) getResult() (CacheResult, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err == nil && float64(l.excessCount) > maxExcessFraction*float64(l.sampleCount) {
		return l.result, fmt.Errorf("%d of %d samples exceed %d MB", l.excessCount, l.sampleCount, l.result.LimitBytes/1e6)
	}
	return l.result, l.err
}
