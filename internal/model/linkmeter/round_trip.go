package linkmeter

import (
	"cmp"
	"math"
	"time"
)

const (
	// The minimum round trip has periods of minimumPeriod and of roundTripsPerPeriod, in which a queue of the peers' data can drain.
	minimumPeriod       = 5 * time.Second
	roundTripsPerPeriod = 4
	// A link is distant if all round trips of the last one to two distancePeriod were minDistantRoundTrip or more.
	distancePeriod      = 500 * time.Millisecond
	minDistantRoundTrip = 2 * time.Millisecond
	// An overlay network or a campus has round trips below minWideAreaRoundTrip, and usually ample bandwidth.
	minWideAreaRoundTrip = 5 * time.Millisecond
	// A local link has become a distant one once steadySampleCount consecutive samples are distant and differ by at most
	// the share 1/steadyDivisor. The delays of a busy host vary more.
	steadySampleCount, steadyDivisor = 3, 4
)

// expiringMinimum is the lowest sample of the present and the previous period, so that it follows a change of the path.
type expiringMinimum struct {
	// values holds the newer value first, and 0 for none.
	values        [2]time.Duration
	periodStartAt time.Time
}

func (m *expiringMinimum) addSample(sample, period time.Duration, now time.Time) {
	if now.Sub(m.periodStartAt) >= period {
		m.values, m.periodStartAt = [2]time.Duration{sample, m.values[0]}, now
	}
	m.values[0] = min(cmp.Or(m.values[0], sample), sample)
}

func (m *expiringMinimum) getValue() time.Duration {
	return min(m.values[0], cmp.Or(m.values[1], m.values[0]))
}

// roundTripFilter keeps the last two independent samples, and their minimums.
type roundTripFilter struct {
	// samples holds the newer value first, and 0 for none.
	samples                [2]time.Duration
	sampledAt              time.Time
	minimum, recentMinimum expiringMinimum
	// lowestSample never expires.
	lowestSample time.Duration
	// The last steadyCount samples were close to steadySample.
	steadySample time.Duration
	steadyCount  int
}

func (f *roundTripFilter) addSample(answered request, now time.Time) {
	sample := max(now.Sub(answered.sentAt), time.Microsecond)
	if answered.sentAt.Before(f.sampledAt) && now.Sub(f.sampledAt) < SampleInterval/2 {
		// The end of one stall may have released both acknowledgements, so this one cannot confirm the previous one.
		f.samples[0] = min(f.samples[0], sample)
	} else {
		f.samples, f.sampledAt = [2]time.Duration{sample, cmp.Or(f.samples[0], sample)}, now
		f.detectDistantPath(sample)
	}
	f.lowestSample = min(cmp.Or(f.lowestSample, sample), sample)
	period := max(minimumPeriod, roundTripsPerPeriod*sample)
	if answered.mayHaveQueue && f.getMinimum() > 0 {
		period = math.MaxInt64
	}
	f.minimum.addSample(sample, period, now)
	f.recentMinimum.addSample(sample, distancePeriod, now)
}

// detectDistantPath discards the minimum of a local link without waiting for its expiry. The leader sends each local
// peer its own copy of the log, and the queue that those copies form on a link between sites would keep the minimum from expiring.
func (f *roundTripFilter) detectDistantPath(sample time.Duration) {
	if (sample - f.steadySample).Abs() > f.steadySample/steadyDivisor {
		f.steadySample, f.steadyCount = sample, 0
	}
	if f.steadyCount++; f.steadyCount >= steadySampleCount && sample >= minDistantRoundTrip && f.getMinimum() < minDistantRoundTrip/2 {
		f.minimum = expiringMinimum{}
	}
}

func (f *roundTripFilter) getCurrent() time.Duration {
	return min(f.samples[0], f.samples[1])
}

func (f *roundTripFilter) getMinimum() time.Duration {
	return f.minimum.getValue()
}

// needsConfirmation reports whether the last sample was a large increase, which the next should confirm or refute at once.
func (f *roundTripFilter) needsConfirmation() bool {
	return f.samples[0] > 2*f.samples[1]+minQueueDelay
}
