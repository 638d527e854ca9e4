package diskemulator

import (
	"slices"
	"sync/atomic"
	"time"
)

const overheadSampleCount = 200

// overhead follows the latency of a request that the emulation does not delay. It rises with the load
// of the host, because such a request wakes three threads. One goroutine adds latencies, and any may read.
type overhead struct {
	latencies []time.Duration
	median    atomic.Int64
}

func (o *overhead) addLatency(latency time.Duration) {
	if o.latencies = append(o.latencies, latency); len(o.latencies) == overheadSampleCount {
		slices.Sort(o.latencies)
		o.median.Store(int64(o.latencies[overheadSampleCount/2]))
		o.latencies = o.latencies[:0]
	}
}

// getMedian returns that of the last complete group of latencies, or 0.
func (o *overhead) getMedian() time.Duration {
	return time.Duration(o.median.Load())
}
