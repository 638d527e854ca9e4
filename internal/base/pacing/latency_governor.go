package pacing

import (
	"slices"
	"sync"
	"time"
)

const (
	// A window ends after minLatencyWindow, once it has minLatencySamples.
	minLatencyWindow  = 50 * time.Millisecond
	minLatencySamples = 10
	maxLatencySamples = 2048
	// No Budget is limited once no window has ended for idleTimeout.
	idleTimeout = 500 * time.Millisecond

	// A window is late if this percentile of its samples exceeds the baseline by half, and by addedLatency.
	tailPercentile = 95
	addedLatency   = 5 * time.Millisecond

	// The baseline moves by these fractions of its distance from a window's tail.
	baselineFallDivisor, baselineRiseDivisor = 16, 64

	// A late window multiplies the rates by the limit of the tail over the tail, within these bounds.
	minDecreaseFactor, maxDecreaseFactor = 0.7, 0.9
	// Another window raises them by maxIncrease times the unused part of the added latency, within these bounds.
	minIncrease, maxIncrease = 0.02, 0.08
	// After consecutive late windows, as in a flush, a rate grows by recoveryFactor until it has recoveredShare of its former value.
	recoveryFactor, recoveredShare = 1.3, 0.85
	// usageHorizon is the time over which the use of a Budget is averaged.
	usageHorizon = 250 * time.Millisecond
	// A rate is at most maxUnusedFactor times its use or its minimum, so new heavy work starts slowly.
	maxUnusedFactor = 2
)

// LatencyGovernor sets the rate of each Budget from the latency of small commits: heavy work
// may add a few milliseconds to the baseline, which is the latency that remains at the minimum rates.
// A slow disk or a long round trip therefore limits nothing for long. journal/decisions/100 has the measurements.
//
// The zero value is ready, and safe for concurrent use. It reads no clock.
type LatencyGovernor struct {
	mutex       sync.Mutex
	budgets     []*Budget
	samples     []time.Duration
	windowStart time.Time
	// busyUntil is idleTimeout after the end of the last window.
	busyUntil time.Time
	baseline  time.Duration
	wasLate   bool
}

// RecordLatency samples a small commit that ended at now. It drops the sample rather than wait for a lock.
func (g *LatencyGovernor) RecordLatency(now time.Time, latency time.Duration) {
	if !g.mutex.TryLock() {
		return
	}
	defer g.mutex.Unlock()
	elapsed := now.Sub(g.windowStart)
	if elapsed > idleTimeout {
		g.startWindow(now)
	} else if elapsed >= minLatencyWindow && len(g.samples) >= minLatencySamples {
		g.adjustRates(elapsed)
		g.busyUntil = now.Add(idleTimeout)
		g.startWindow(now)
	}
	if len(g.samples) < maxLatencySamples {
		g.samples = append(g.samples, latency)
	}
}

// IsLate reports whether the small commits of the last window exceeded the latency that heavy work may cause.
func (g *LatencyGovernor) IsLate(now time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.wasLate && now.Before(g.busyUntil)
}

func (g *LatencyGovernor) startWindow(now time.Time) {
	g.windowStart, g.samples = now, g.samples[:0]
	for _, budget := range g.budgets {
		budget.windowAmount = 0
	}
}

func (g *LatencyGovernor) adjustRates(window time.Duration) {
	slices.Sort(g.samples)
	tail := max(g.samples[(len(g.samples)-1)*tailPercentile/100], time.Microsecond)
	if g.baseline == 0 {
		g.baseline = tail
	}
	limit := g.baseline + max(g.baseline/2, addedLatency)
	factor := 1 + min(max(maxIncrease*float64(limit-tail)/float64(limit-g.baseline), minIncrease), maxIncrease)
	if tail > limit {
		factor = min(max(float64(limit)/float64(tail), minDecreaseFactor), maxDecreaseFactor)
	}
	isAtMinimum := true
	for _, budget := range g.budgets {
		budget.usedRate += min(float64(window)/float64(usageHorizon), 1) * (budget.windowAmount/window.Seconds() - budget.usedRate)
		isAtMinimum = isAtMinimum && min(budget.rate, budget.usedRate) <= budget.minRate
		rate := budget.rate * factor
		if tail <= limit {
			rate = max(rate, min(budget.rate*recoveryFactor, budget.recoveryRate))
		} else if !g.wasLate {
			budget.recoveryRate = recoveredShare * max(budget.rate, budget.recoveryRate)
		}
		budget.rate = min(max(rate, budget.minRate), maxUnusedFactor*max(budget.usedRate, budget.minRate))
		if budget.usedRate < budget.minRate/2 {
			budget.recoveryRate = 0
		}
	}
	g.wasLate = tail > limit
	if tail < g.baseline {
		g.baseline -= (g.baseline - tail) / baselineFallDivisor
	} else if isAtMinimum {
		// The bound keeps an election from counting for much.
		g.baseline += min(tail-g.baseline, limit) / baselineRiseDivisor
	}
}
