package linkmeter

import "time"

const (
	// saturationMemory is how long the window stays as small as a measured rate after the link was last saturated.
	saturationMemory = 10 * time.Second
	// scarcityMemory is long, since compression may be all that keeps a link from being saturated again.
	scarcityMemory = 10 * time.Minute
)

// rateFilter estimates the delivery rate. A sample in which the sender had too little data can only raise the
// estimate. Two consecutive samples in which data waited throughout replace it, since one may be a stall.
type rateFilter struct {
	bytesPerSecond float64
	// lastSaturatedRate is the previous sample if data waited throughout it, and otherwise 0.
	lastSaturatedRate float64
	// saturatedAt is the end of the last sample that replaced the estimate, and sampleStartAt that of the last of all.
	saturatedAt, sampleStartAt time.Time
	// startOffset was acknowledged at sampleStartAt, and backlogOffset was queued.
	startOffset, backlogOffset uint64
	discardedBytes             uint64
}

func (r *rateFilter) startSample(data *flow, now time.Time) {
	r.sampleStartAt, r.startOffset, r.backlogOffset = now, data.acknowledgedOffset, data.queuedOffset
}

// advanceSample follows an acknowledgement. minDuration exceeds a round trip, so data that is still unacknowledged after it has waited for the link.
func (r *rateFilter) advanceSample(data *flow, minDuration time.Duration, now time.Time) {
	elapsed := now.Sub(r.sampleStartAt)
	// An acknowledgement that was not requested takes up to SampleInterval longer.
	isDrained := data.acknowledgedOffset >= r.backlogOffset && elapsed < minDuration+SampleInterval*3/2
	if isDrained {
		r.lastSaturatedRate = 0
	}
	if elapsed < minDuration {
		return
	}
	sample := float64(data.acknowledgedOffset-r.startOffset) / elapsed.Seconds()
	r.bytesPerSecond = max(r.bytesPerSecond, sample)
	if !isDrained {
		if r.lastSaturatedRate > 0 {
			r.bytesPerSecond, r.saturatedAt = max(sample, r.lastSaturatedRate), now
		}
		r.lastSaturatedRate = sample
	}
	r.startSample(data, now)
}

func (r *rateFilter) isSaturated() bool {
	return r.lastSaturatedRate > 0 && r.saturatedAt.Equal(r.sampleStartAt)
}

func (r *rateFilter) wasRecentlySaturated(now time.Time) bool {
	return now.Sub(r.saturatedAt) < saturationMemory
}
