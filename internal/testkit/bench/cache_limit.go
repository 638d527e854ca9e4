package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const (
	cacheLimitInterval = 20 * time.Millisecond
	// minPageCacheBytes holds a node's dirty pages, and the growth of its heap within one interval.
	minPageCacheBytes = 48 << 20
	// cacheMarginBytes keeps the error of the kernel's batched counters below the limit.
	cacheMarginBytes = 8 << 20
	// A run is invalid if more than maxExcessFraction of the samples exceed the limit.
	maxExcessFraction = 0.01
)

// CacheResult describes the caches of one node. The page cache figures are 0 without a limit.
type CacheResult struct {
	// StateBytes is the live keys and values or, if JSON values make it smaller, the store after the load.
	StateBytes int64 `json:"state_bytes"`
	// LimitBytes applies to the page cache and the store's own together: its
	// indexes and filters or, in release 0.1.0, the capacity of its block cache.
	LimitBytes         int64 `json:"limit_bytes"`
	StoreCacheBytes    int64 `json:"store_cache_bytes"`
	MeanPageCacheBytes int64 `json:"mean_page_cache_bytes"`
	PeakPageCacheBytes int64 `json:"peak_page_cache_bytes"`
}

// cacheLimiter keeps each node's caches within a fraction of its state.
type cacheLimiter struct {
	fraction float64

	mutex  sync.Mutex
	result CacheResult
	// err is why the limit is not enforced.
	err                                error
	sampleCount, excessCount, sumBytes int64
}

// setStateSize keeps the previous limit, if any, where the new one leaves too little page cache.
func (l *cacheLimiter) setStateSize(stateBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.result.StateBytes = stateBytes
	limitBytes := int64(l.fraction * float64(stateBytes))
	switch minBytes := l.result.StoreCacheBytes + minPageCacheBytes; {
	case l.fraction == 0 || l.err != nil:
	case limitBytes < minBytes:
		l.err = fmt.Errorf("%.2f of a state of %d MB is %d MB, and the store's cache and the least page cache take %d MB; raise --keys, or set --cache-fraction 0",
			l.fraction, stateBytes/1e6, limitBytes/1e6, minBytes/1e6)
	default:
		l.result.LimitBytes = limitBytes
	}
}

// followStoreCache replaces the capacity of the store's cache with its use, if the nodes report that.
func (l *cacheLimiter) followStoreCache(gauges metricValues) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if residentBytes, found := gauges["ledgerkv_store_resident_index_bytes"]; found {
		l.result.StoreCacheBytes = int64(residentBytes)
	}
}

// limitGroup returns when ctx ends.
func (l *cacheLimiter) limitGroup(ctx context.Context, group *localcluster.MemoryGroup) {
	for timing.SleepContext(ctx, cacheLimitInterval) {
		if current, _ := l.getResult(); current.LimitBytes > 0 {
			l.addSample(group.LimitPageCache(current.LimitBytes - current.StoreCacheBytes - cacheMarginBytes))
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
