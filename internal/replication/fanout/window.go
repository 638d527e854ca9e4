package fanout

import "time"

// A lagging follower gets as many old bytes as the log gains, and a window on top of that. The window grows
// until acknowledgements take longer than their minimum, which shows that a queue forms. So a catch-up takes
// the bandwidth that is spare, and delays the other traffic on its links by about targetDelay.
const (
	minRemoteWindowBytes = 4 << 10
	// Inside a site, the follower's disk and not a queue decides the latency, so a smaller window would gain nothing.
	minLocalWindowBytes = 256 << 10
	maxWindowBytes      = 8 << 20

	// The target delay is the minimum latency over targetDelayDivisor, and at least minTargetDelay, which covers jitter.
	targetDelayDivisor = 4
	minTargetDelay     = 2 * time.Millisecond
	// The lowest latency of a period counts, because a slow sync delays some acknowledgements and a queue delays all.
	// A period lasts for a round trip, and for at least minPeriod.
	minPeriod = 20 * time.Millisecond

	// The minimum latency is measured anew in each epoch, with the smallest window for drainPeriodCount periods.
	// The epochs of all followers coincide, so that none takes another's queue for its distance.
	epochDuration    = 5 * time.Second
	drainPeriodCount = 3
)

// window limits the backlog that is in flight to one follower. Its zero value is the smallest.
type window struct {
	sizeBytes int
	// floorBytes is the minimum of the present route.
	floorBytes int
	// isLimiting is set if an entry has waited for the window in this period.
	isLimiting bool

	epochStartAt              time.Time
	remainingDrainCount       int
	periodStartAt             time.Time
	minLatency, periodLatency time.Duration
	hasPeriodSample           bool
}

func (w *window) getLimitBytes(crossesSites bool) int {
	if w.floorBytes = minLocalWindowBytes; crossesSites {
		w.floorBytes = minRemoteWindowBytes
	}
	if w.remainingDrainCount > 0 {
		return w.floorBytes
	}
	return max(w.sizeBytes, w.floorBytes)
}

// recordLatency takes the acknowledgement of an append.
func (w *window) recordLatency(sentAt, now time.Time) {
	latency := now.Sub(sentAt)
	if epochStartAt := now.Truncate(epochDuration); !epochStartAt.Equal(w.epochStartAt) {
		w.epochStartAt, w.remainingDrainCount, w.minLatency = epochStartAt, drainPeriodCount, latency
	}
	w.minLatency = min(w.minLatency, latency)
	if sentAt.Before(w.periodStartAt) {
		return // The append left under the previous size.
	}
	if !w.hasPeriodSample || latency < w.periodLatency {
		w.periodLatency, w.hasPeriodSample = latency, true
	}
	if now.Sub(w.periodStartAt) < minPeriod {
		return
	}
	if w.remainingDrainCount > 0 {
		w.remainingDrainCount--
	} else {
		w.adjustSize()
	}
	w.periodStartAt, w.hasPeriodSample, w.isLimiting = now, false, false
}

func (w *window) adjustSize() {
	const fastGrowth, slowGrowth, maxDecrease = 1.5, 1.1, 0.5
	targetDelay := max(w.minLatency/targetDelayDivisor, minTargetDelay)
	var factor float64
	switch delay := w.periodLatency - w.minLatency; {
	case delay > targetDelay:
		factor = max(float64(w.minLatency+targetDelay/2)/float64(w.periodLatency), maxDecrease)
	case !w.isLimiting:
		// A window that is not used says nothing about the link, and the next catch-up would start with a burst.
		factor = 1 / slowGrowth
	case delay < targetDelay/2:
		factor = fastGrowth
	default:
		factor = slowGrowth
	}
	w.sizeBytes = min(int(factor*float64(max(w.sizeBytes, w.floorBytes))), maxWindowBytes)
}
