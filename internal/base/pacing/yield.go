package pacing

import "time"

const (
	// A sync is slow if it exceeds slowSyncFactor times the mean of the last meanSyncCount, and minSlowSync.
	slowSyncFactor = 1.5
	meanSyncCount  = 2048
	minSlowSync    = 1500 * time.Microsecond
	// maxYieldDuration keeps a task moving while every sync is slow.
	maxYieldDuration = 20 * time.Millisecond
)

// congestionDetector finds the milliseconds in which a burst is queued on the disk.
type congestionDetector struct {
	sampleCount    int
	meanSync       time.Duration
	congestedUntil time.Time
}

func (d *congestionDetector) recordSync(duration time.Duration) {
	// The next sync reports again by then, if it is as slow.
	if duration > max(time.Duration(slowSyncFactor*float64(d.meanSync)), minSlowSync) {
		d.congestedUntil = time.Now().Add(min(duration, maxYieldDuration))
	}
	d.sampleCount = min(d.sampleCount+1, meanSyncCount)
	d.meanSync += (duration - d.meanSync) / time.Duration(d.sampleCount)
}

// YieldToSyncs waits while WAL syncs are slower than usual, so that a burst drains
// without the caller's I/O. It precedes each unit of work that can catch up later. g may be nil.
func (g *Governor) YieldToSyncs() {
	for deadline := time.Now().Add(maxYieldDuration); g != nil; {
		g.mutex.Lock()
		delay := min(time.Until(g.congestion.congestedUntil), time.Until(deadline))
		g.mutex.Unlock()
		if delay <= 0 {
			return
		}
		time.Sleep(delay)
	}
}
