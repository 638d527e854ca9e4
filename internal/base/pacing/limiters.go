package pacing

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/timing"
)

const (
	// ThrottleUnitBytes accumulate before a throttle consults its limiter.
	ThrottleUnitBytes = 64 << 10
	// A node reads for rebuilding peers at MinRebuildBytesPerSecond however late its small commits are,
	// or at rebuildRatePerGrowth times the ledger's growth if that is more, so that the rebuild ends.
	MinRebuildBytesPerSecond = 64 << 20
	rebuildRatePerGrowth     = 4
	// rebuildSlack lets that work recover the time for which a busy host has not scheduled it. At the minimum rate it is about BurstBytes.
	rebuildSlack = 15 * time.Millisecond
	// deadlineSlack replaces rebuildSlack for work that has no time to spare. It also covers the pauses between the parts of a hash.
	deadlineSlack = time.Second
)

// ByteLimiter blocks a task to keep it within a rate.
type ByteLimiter interface {
	WaitN(ctx context.Context, bytes int) error
}

// NewFixedLimiter returns a ByteLimiter that ignores the load of the disk.
func NewFixedLimiter(bytesPerSecond int64) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), BurstBytes)
}

// NewThrottle returns a function, for one goroutine, that counts bytes and
// blocks to keep them within limiter. It fails when ctx ends.
func NewThrottle(ctx context.Context, limiter ByteLimiter, counter interface{ Add(float64) }) Throttle {
	pendingBytes := 0
	return func(bytes int) error {
		counter.Add(float64(bytes))
		for pendingBytes += bytes; pendingBytes >= ThrottleUnitBytes; {
			stepBytes := min(pendingBytes, BurstBytes)
			if err := limiter.WaitN(ctx, stepBytes); err != nil {
				return err
			}
			pendingBytes -= stepBytes
		}
		return ctx.Err()
	}
}

// NewRebuildLimiter paces the work for a rebuilding peer by the latency of this node's small commits. All such work shares budget.
// getDeadlineRate returns the rate at which the work ends in time, which raises the minimum up to maxBytesPerSecond.
func (g *Governor) NewRebuildLimiter(budget *Budget, maxBytesPerSecond int64, getDeadlineRate func() float64) ByteLimiter {
	return rebuildLimiter{g, budget, NewFixedLimiter(maxBytesPerSecond), getDeadlineRate}
}

type rebuildLimiter struct {
	governor        *Governor
	budget          *Budget
	maximum         *rate.Limiter
	getDeadlineRate func() float64
}

// WaitN implements ByteLimiter, for any number of bytes.
func (l rebuildLimiter) WaitN(ctx context.Context, bytes int) (err error) {
	_, growth := l.governor.GetRates()
	minRate, slack, burstBytes := max(rebuildRatePerGrowth*growth, MinRebuildBytesPerSecond), rebuildSlack, BurstBytes
	if deadlineRate := l.getDeadlineRate(); deadlineRate > minRate {
		// BurstBytes last under 3 ms at the highest rate, and a busy host oversleeps by more.
		minRate, slack, burstBytes = deadlineRate, deadlineSlack, max(int(float64(l.maximum.Limit())*rebuildSlack.Seconds()), BurstBytes)
	}
	if l.maximum.Burst() != burstBytes {
		l.maximum.SetBurst(burstBytes)
	}
	weight := MinRebuildBytesPerSecond / minRate
	now := time.Now()
	dueAt := now.Add(l.budget.ChargeWork(now.Add(-slack), now, weight*float64(bytes)))
	for ; bytes > 0 && err == nil; bytes -= BurstBytes {
		err = l.maximum.WaitN(ctx, min(bytes, BurstBytes))
	}
	if delay := time.Until(dueAt); delay > 0 && !timing.SleepContext(ctx, delay) {
		return ctx.Err()
	}
	return err
}
