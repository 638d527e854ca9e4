package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
)

func TestMemoryInTheProcessCountsAgainstTheCacheLimit(t *testing.T) {
	const keyCount, indexMetric = 16_000_000, "ledgerkv_store_resident_index_bytes"
	options := ProductionOptions{CacheFraction: 0.333, CacheBytesPerKey: FullSizeCacheBytesPerKey}
	for name, test := range map[string]struct {
		gauges       metricValues
		offHeapBytes int64
		isValid      bool
	}{
		"small indexes":         {metricValues{indexMetric: 20 * keyCount, "go_memstats_next_gc_bytes": 3 * fixedLiveBytes, "go_gc_gogc_percent": 200}, 0, true},
		"large indexes":         {metricValues{indexMetric: 22 * keyCount}, 0, false},
		"indexes and own cache": {metricValues{indexMetric: 2 * keyCount, "ledgerkv_store_cache_bytes": 20 * keyCount}, 0, false},
		"undeclared heap":       {metricValues{indexMetric: 0, "go_memstats_next_gc_bytes": 2 * (fixedLiveBytes + 22*keyCount), "go_gc_gogc_percent": 100}, 0, false},
		"undeclared mapping":    {metricValues{indexMetric: 0}, fixedLiveBytes + 22*keyCount, false},
	} {
		limiter := &cacheLimiter{offHeapBytes: test.offHeapBytes}
		limiter.setLimit(options.getCacheLimit(150*keyCount, keyCount))
		limiter.followStoreCache(test.gauges)
		limiter.addSample(minPageCacheBytes, nil)
		_, err := limiter.getResult()
		require.Equal(t, test.isValid, err == nil, "%s: %v", name, err)
	}
}

func TestMemoryBudgetLetsTheStoresCacheFillTheLimit(t *testing.T) {
	for _, limitBytes := range []int64{200e6, 384e6, 28_800e6} {
		chosen := config.Config{MemoryBudgetBytes: chooseMemoryBudget(limitBytes)}
		spareBytes := limitBytes - minPageCacheBytes - cacheMarginBytes - chosen.GetCacheBytes()
		if limitBytes > 300e6 {
			require.GreaterOrEqual(t, spareBytes, int64(0))
		}
		require.Less(t, spareBytes, int64(1<<20))
		require.GreaterOrEqual(t, chosen.MemoryBudgetBytes, int64(2<<30))
	}
}
