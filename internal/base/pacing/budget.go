package pacing

import (
	"math"
	"time"
)

// budgetSlack lets work recover the time that a timer overslept.
const budgetSlack = 2 * time.Millisecond

// Budget is the rate of one kind of heavy work, in any unit per second. A nil Budget limits nothing.
type Budget struct {
	*LatencyGovernor
	minRate float64

	// The governor's mutex guards these.
	rate, recoveryRate, usedRate, windowAmount float64
	// paidAt is when the rate has covered all charges.
	paidAt time.Time
	// ceiling is 0 before the first SetCeiling.
	ceiling float64
}

// NewBudget returns a Budget whose rate is never below minRate.
func (g *LatencyGovernor) NewBudget(minRate float64) *Budget {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	budget := &Budget{LatencyGovernor: g, minRate: minRate, rate: maxUnusedFactor * minRate}
	g.budgets = append(g.budgets, budget)
	return budget
}

// SetCeiling makes ChargeWork keep the work within a positive rate, whatever the latency of small commits. +Inf removes the limit.
func (b *Budget) SetCeiling(rate float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.ceiling = rate
}

// GetRate returns +Inf while there are too few small commits to protect. It ignores the ceiling.
func (b *Budget) GetRate(now time.Time) float64 {
	if b == nil {
		return math.Inf(1)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !now.Before(b.busyUntil) {
		return math.Inf(1)
	}
	return b.rate
}

// ChargeWork accounts for work of size amount that ran from startedAt until now. It returns the wait before the next.
func (b *Budget) ChargeWork(startedAt, now time.Time, amount float64) time.Duration {
	if b == nil {
		return 0
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var minDelay time.Duration
	if b.ceiling > 0 {
		minDelay = max(time.Duration(amount/b.ceiling*float64(time.Second))-now.Sub(startedAt), 0)
	}
	if b.windowAmount += amount; !now.Before(b.busyUntil) {
		return minDelay
	}
	if earliest := startedAt.Add(-budgetSlack); b.paidAt.Before(earliest) {
		b.paidAt = earliest
	}
	b.paidAt = b.paidAt.Add(time.Duration(amount / b.rate * float64(time.Second)))
	return max(b.paidAt.Sub(now), minDelay)
}
