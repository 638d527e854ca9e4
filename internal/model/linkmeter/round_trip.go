package linkmeter

import (
	"cmp"
	"time"
)

// A minimum of the round trip expires after one to two periods of minimumPeriod, so that it follows a change of the path.
const minimumPeriod = 5 * time.Second

// load says how much of a round trip may have been a queue of this node's own data.
type load uint8

const (
	negligibleLoad load = iota
	moderateLoad
	saturatingLoad
)

// roundTripFilter keeps the last two samples, which never overlap in time, and the minimum.
type roundTripFilter struct {
	// samples and minimums hold the newer value first, and 0 for none.
	samples, minimums [2]time.Duration
	sampledAt         time.Time
	lastLoad          load
	periodStartAt     time.Time
}

func (f *roundTripFilter) addSample(answered request, now time.Time) {
	sample := max(now.Sub(answered.sentAt), time.Microsecond)
	if answered.sentAt.Before(f.sampledAt) {
		// One stall may have delayed both samples, so this one cannot confirm the previous one.
		f.samples[0] = min(f.samples[0], sample)
	} else {
		f.samples, f.sampledAt = [2]time.Duration{sample, cmp.Or(f.samples[0], sample)}, now
	}
	if answered.load != saturatingLoad && now.Sub(f.periodStartAt) >= minimumPeriod {
		f.minimums, f.periodStartAt = [2]time.Duration{sample, f.minimums[0]}, now
	}
	f.minimums[0] = min(cmp.Or(f.minimums[0], sample), sample)
	// A smaller window cannot shorten these round trips, so the window must not wait for the old minimum to expire.
	if current := f.getCurrent(); max(answered.load, f.lastLoad) == negligibleLoad && current > f.getMinimum()+maxSharedQueueDelay {
		f.minimums = [2]time.Duration{current, current}
	}
	f.lastLoad = answered.load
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
