package bench

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

// A histogram counts microseconds in 128 buckets per power of two, so a
// percentile is at most 0.8% too high. The last bucket starts near 18 minutes.
const (
	mantissaBits    = 7
	maxMicroseconds = 1<<30 - 1
	bucketCount     = (30 - mantissaBits + 1) << mantissaBits
)

// histogram is safe for concurrent use, without a lock.
type histogram struct {
	counts  [bucketCount]atomic.Uint64
	maximum atomic.Int64
}

// Milliseconds is a duration in a report.
type Milliseconds float64

func toMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Microseconds()) / 1000
}

// Percentiles summarizes a set of durations.
type Percentiles struct {
	Count uint64       `json:"count"`
	P50   Milliseconds `json:"p50_ms"`
	P90   Milliseconds `json:"p90_ms"`
	P99   Milliseconds `json:"p99_ms"`
	P999  Milliseconds `json:"p99_9_ms"`
	Max   Milliseconds `json:"max_ms"`
}

// raiseMaximum sets maximum to value if that is higher, and returns what it held before.
func raiseMaximum(maximum *atomic.Int64, value int64) int64 {
	for {
		if previous := maximum.Load(); value <= previous || maximum.CompareAndSwap(previous, value) {
			return previous
		}
	}
}

func findBucket(duration time.Duration) int {
	microseconds := uint64(min(max(duration.Microseconds(), 0), maxMicroseconds))
	shift := max(0, bits.Len64(microseconds)-mantissaBits-1)
	return shift<<mantissaBits + int(microseconds>>shift)
}

func (h *histogram) recordDuration(duration time.Duration) {
	h.counts[findBucket(duration)].Add(1)
	raiseMaximum(&h.maximum, int64(duration))
}

// countAbove leaves out the bucket of threshold.
func (h *histogram) countAbove(threshold Milliseconds) (count uint64) {
	for bucket := findBucket(time.Duration(float64(threshold)*float64(time.Millisecond))) + 1; bucket < bucketCount; bucket++ {
		count += h.counts[bucket].Load()
	}
	return count
}

func getBucketUpperBound(bucket int) time.Duration {
	shift := max(0, bucket>>mantissaBits-1)
	return time.Duration((bucket-shift<<mantissaBits+1)<<shift-1) * time.Microsecond
}

func (h *histogram) addHistogram(other *histogram) {
	for bucket := range other.counts {
		h.counts[bucket].Add(other.counts[bucket].Load())
	}
	raiseMaximum(&h.maximum, other.maximum.Load())
}

func (h *histogram) getPercentiles() Percentiles {
	var count uint64
	for bucket := range h.counts {
		count += h.counts[bucket].Load()
	}
	maximum := time.Duration(h.maximum.Load())
	getQuantile := func(quantile float64) Milliseconds {
		rank, bucket := uint64(math.Ceil(quantile*float64(count))), 0
		for cumulativeCount := h.counts[0].Load(); cumulativeCount < rank; cumulativeCount += h.counts[bucket].Load() {
			bucket++
		}
		return toMilliseconds(min(getBucketUpperBound(bucket), maximum))
	}
	return Percentiles{
		Count: count, P50: getQuantile(0.5), P90: getQuantile(0.9), P99: getQuantile(0.99), P999: getQuantile(0.999),
		Max: toMilliseconds(maximum),
	}
}
