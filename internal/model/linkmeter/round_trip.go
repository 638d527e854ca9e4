package linkmeter

import (
	"cmp"
	"time"
)

// A minimum of the round trip expires after one to two periods, so that it follows a change of the path.
// A period lasts for minimumPeriod and for roundTripsPerPeriod, in which a queue of the peers' data can drain.
const (
	minimumPeriod       = 5 * time.Second
	roundTripsPerPeriod = 4
)

// roundTripFilter keeps the last two independent samples, and the minimum.
type roundTripFilter struct {
	// samples and minimums hold the newer value first, and 0 for none.
	samples, minimums [2]time.Duration
	sampledAt         time.Time
	periodStartAt     time.Time
}

func (f *roundTripFilter) addSample(answered request, now time.Time) {
	sample := max(now.Sub(answered.sentAt), time.Microsecond)
	if answered.sentAt.Before(f.sampledAt) && now.Sub(f.sampledAt) < SampleInterval/2 {
		// The end of one stall may have released both acknowledgements, so this one cannot confirm the previous one.
		f.samples[0] = min(f.samples[0], sample)
	} else {
		f.samples, f.sampledAt = [2]time.Duration{sample, cmp.Or(f.samples[0], sample)}, now
	}
	if !answered.mayHaveQueue && now.Sub(f.periodStartAt) >= max(minimumPeriod, roundTripsPerPeriod*sample) {
		f.minimums, f.periodStartAt = [2]time.Duration{sample, f.minimums[0]}, now
	}
	f.minimums[0] = min(cmp.Or(f.minimums[0], sample), sample)
}

func (f *roundTripFilter) getCurrent() time.Duration {
	return min(f.samples[0], f.samples[1])
}

func (f *roundTripFilter) getMinimum() time.Duration {
	return min(f.minimums[0], cmp.Or(f.minimums[1], f.minimums[0]))
}

// needsConfirmation reports whether the last sample was a large increase, which the next should confirm or refute at once.
func (f *roundTripFilter) needsConfirmation() bool {
	return f.samples[0] > 2*f.samples[1]+minQueueDelay
}
