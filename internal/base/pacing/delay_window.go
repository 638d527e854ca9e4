package pacing

import (
	"math"
	"time"
)

const (
	maxDelayWindowBytes = 8 << 20

	// The target delay is the minimum latency over targetDelayDivisor, and at least minTargetDelay, which covers jitter.
	targetDelayDivisor = 4
	minTargetDelay     = 3 * time.Millisecond
	// On a link or a host with more jitter, the target is half of that jitter, up to maxJitterDelay. Other traffic
	// has the same jitter, so it hardly notices the queue, and a lower target would stop the transfer.
	maxJitterDelay = 15 * time.Millisecond
	// The lowest latency of a period counts, because a slow sync or a late thread delays some samples and a queue delays all.
	// A period lasts for a round trip, and for at least minDelayPeriod.
	minDelayPeriod = 50 * time.Millisecond

	// The minimum latency is measured anew in each epoch, with the smallest window for drainPeriodCount periods. The epochs
	// of all windows coincide, so that none takes another's queue for its distance. An epoch has at least minEpochRoundTrips.
	epochDuration      = 5 * time.Second
	minEpochRoundTrips = 50
	drainPeriodCount   = 2
)

// DelayWindow sizes the bytes per round trip of a transfer that should take only the spare bandwidth of a link. It grows
// until the latency exceeds its minimum, which shows that a queue forms, and so delays other traffic by about minTargetDelay.
//
// Its zero value is the smallest window. It reads no clock, and is not safe for concurrent use.
type DelayWindow struct {
	sizeBytes, floorBytes int
	// isLimiting is set if data has waited for the window in this period.
	isLimiting bool
	// Until hasMetQueue is set, the window of a new transfer grows at its highest rate.
	hasMetQueue bool

	epochStartAt, drainStartAt time.Time
	remainingDrainCount        int
	periodStartAt              time.Time
	minLatency, periodLatency  time.Duration
	// jitter is the smoothed range of the latencies of a period, whose highest is periodPeak.
	jitter, periodPeak time.Duration
	hasPeriodSample    bool
}

// GetLimitBytes returns the size, which is at least floorBytes.
func (w *DelayWindow) GetLimitBytes(floorBytes int) int {
	if w.floorBytes = floorBytes; w.remainingDrainCount > 0 {
		return floorBytes
	}
	return max(w.sizeBytes, floorBytes)
}

// IsDraining reports whether the sender should omit even the smallest window, which may exceed the spare bandwidth. That lasts only briefly, also if samples are rare.
func (w *DelayWindow) IsDraining(now time.Time) bool {
	return w.remainingDrainCount > 0 && now.Sub(w.drainStartAt) < (drainPeriodCount+1)*minDelayPeriod
}

// RecordWait notes that data waits for the window, which otherwise does not grow.
func (w *DelayWindow) RecordWait() {
	w.isLimiting = true
}

// RecordLatency takes the answer to a message that crossed the link.
func (w *DelayWindow) RecordLatency(sentAt, now time.Time) {
	latency := now.Sub(sentAt)
	if epochStartAt := now.Truncate(epochDuration); epochStartAt.Sub(w.epochStartAt) > minEpochRoundTrips*w.minLatency {
		w.epochStartAt, w.remainingDrainCount, w.minLatency, w.drainStartAt = epochStartAt, drainPeriodCount, latency, now
	}
	w.minLatency = min(w.minLatency, latency)
	if sentAt.Before(w.periodStartAt) {
		return // The message left under the previous size.
	}
	if !w.hasPeriodSample || latency < w.periodLatency {
		w.periodLatency, w.hasPeriodSample = latency, true
	}
	if w.periodPeak = max(w.periodPeak, latency); now.Sub(w.periodStartAt) < minDelayPeriod {
		return
	}
	const smoothingDivisor = 8
	w.jitter += (min(w.periodPeak-w.periodLatency, 2*maxJitterDelay) - w.jitter) / smoothingDivisor
	if w.remainingDrainCount > 0 {
		w.remainingDrainCount--
	} else {
		w.adjustSize()
	}
	w.periodStartAt, w.periodPeak, w.hasPeriodSample, w.isLimiting = now, 0, false, false
}

// adjustSize moves halfway to the size that would give the target delay on a full link. A whole step would overshoot, since the next sample is a round trip late.
func (w *DelayWindow) adjustSize() {
	const maxGrowth, maxDecrease, unusedDecrease = 1.5, 0.5, 0.9
	targetLatency := w.minLatency + max(w.minLatency/targetDelayDivisor, minTargetDelay, w.jitter/2)
	factor := min(max(math.Sqrt(float64(targetLatency)/float64(max(w.periodLatency, 1))), maxDecrease), maxGrowth)
	if w.hasMetQueue = w.hasMetQueue || factor < 1; !w.hasMetQueue && w.periodLatency < (w.minLatency+targetLatency)/2 {
		factor = maxGrowth
	}
	if !w.isLimiting {
		// A window that is not used says nothing about the link, and the next transfer would start with a burst.
		factor, w.hasMetQueue = min(factor, unusedDecrease), false
	}
	w.sizeBytes = min(int(factor*float64(max(w.sizeBytes, w.floorBytes))), maxDelayWindowBytes)
}
