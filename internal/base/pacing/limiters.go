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
func (g *Governor) NewRebuildLimiter(budget *Budget, maxBytesPerSecond int64) ByteLimiter {
	return rebuildLimiter{g, budget, NewFixedLimiter(maxBytesPerSecond)}
}

type rebuildLimiter struct {
	governor *Governor
	budget   *Budget
	maximum  *rate.Limiter
}

// WaitN implements ByteLimiter, for any number of bytes.
func (l rebuildLimiter) WaitN(ctx context.Context, bytes int) (err error) {
	_, growth := l.governor.GetRates()
	weight := MinRebuildBytesPerSecond / max(rebuildRatePerGrowth*growth, MinRebuildBytesPerSecond)
	now := time.Now()
	dueAt := now.Add(l.budget.ChargeWork(now.Add(-rebuildSlack), now, weight*float64(bytes)))
	for ; bytes > 0 && err == nil; bytes -= BurstBytes {
		err = l.maximum.WaitN(ctx, min(bytes, BurstBytes))
	}
	if delay := time.Until(dueAt); delay > 0 && !timing.SleepContext(ctx, delay) {
		return ctx.Err()
	}
	return err
}
