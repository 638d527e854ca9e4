package bench

import (
	"sync/atomic"
	"time"
)

// WaitPhases divides the waits of the answered writes at the time of their first attempt. It leaves out streams.
type WaitPhases struct {
	// BeforeSend is the time behind the terminal's previous request, and the generator's own lag.
	BeforeSend Percentiles `json:"before_send"`
	// InFlight includes all retries.
	InFlight Percentiles `json:"in_flight"`
	// SlowestBeforeSend and SlowestInFlight are means over the 1% of the writes with the longest waits.
	SlowestBeforeSend Milliseconds `json:"slowest_before_send_ms"`
	SlowestInFlight   Milliseconds `json:"slowest_in_flight_ms"`
}

// waitPhaseRecorder is safe for concurrent use.
type waitPhaseRecorder struct {
	beforeSend, inFlight histogram
	// sums is indexed by the histogram bucket of the whole wait.
	sums [bucketCount]struct{ count, beforeSend, inFlight atomic.Int64 }
}

func (r *waitPhaseRecorder) recordWait(beforeSend, inFlight time.Duration) {
	r.beforeSend.recordDuration(beforeSend)
	r.inFlight.recordDuration(inFlight)
	sum := &r.sums[findBucket(beforeSend+inFlight)]
	sum.count.Add(1)
	sum.beforeSend.Add(int64(beforeSend))
	sum.inFlight.Add(int64(inFlight))
}

// getPhases returns nil if no wait was recorded.
func (r *waitPhaseRecorder) getPhases() *WaitPhases {
	phases := &WaitPhases{BeforeSend: r.beforeSend.getPercentiles(), InFlight: r.inFlight.getPercentiles()}
	if phases.InFlight.Count == 0 {
		return nil
	}
	var count, beforeSend, inFlight int64
	for bucket := bucketCount - 1; bucket >= 0 && count*100 < int64(phases.InFlight.Count); bucket-- {
		sum := &r.sums[bucket]
		count, beforeSend, inFlight = count+sum.count.Load(), beforeSend+sum.beforeSend.Load(), inFlight+sum.inFlight.Load()
	}
	phases.SlowestBeforeSend, phases.SlowestInFlight = toMilliseconds(time.Duration(beforeSend/count)), toMilliseconds(time.Duration(inFlight/count))
	return phases
}
