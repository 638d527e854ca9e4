package pacing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestThrottleKeepsItsRateInVirtualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		throttle := NewThrottle(ctx, NewFixedLimiter(1<<20), prometheus.NewCounter(prometheus.CounterOpts{Name: "bytes"}))
		startedAt := time.Now()
		require.NoError(t, throttle(BurstBytes+4<<20))
		for range 512 {
			require.NoError(t, throttle(4<<10))
		}
		require.InDelta(t, 6, time.Since(startedAt).Seconds(), 0.01)
		cancel()
		require.ErrorIs(t, throttle(1), context.Canceled)
	})
}

func TestRebuildKeepsItsMinimumRateAcrossSchedulingDelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		latency, startTime := &LatencyGovernor{busyUntil: time.Now().Add(time.Hour)}, time.Now()
		budget := latency.NewBudget(MinRebuildBytesPerSecond)
		budget.rate = MinRebuildBytesPerSecond
		limiter := NewGovernor(func() float64 { return 0 }).NewRebuildLimiter(budget, 8*MinRebuildBytesPerSecond, func() float64 { return 0 })
		for index := range MinRebuildBytesPerSecond / ThrottleUnitBytes {
			if index%30 == 0 {
				time.Sleep(10 * time.Millisecond)
			}
			require.NoError(t, limiter.WaitN(t.Context(), ThrottleUnitBytes))
		}
		require.InDelta(t, 1, time.Since(startTime).Seconds(), 0.03, "simulated seconds")
	})
}

func TestRebuildMeetsItsDeadlineWhileCommitsAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deadlineBytesPerSecond, secondCount = 4 * MinRebuildBytesPerSecond, 20
		latency, startTime := &LatencyGovernor{busyUntil: time.Now().Add(time.Hour)}, time.Now()
		budget := latency.NewBudget(MinRebuildBytesPerSecond)
		budget.rate = MinRebuildBytesPerSecond
		limiter := NewGovernor(func() float64 { return 0 }).NewRebuildLimiter(budget, 6*MinRebuildBytesPerSecond, func() float64 { return deadlineBytesPerSecond })
		for index := range secondCount * deadlineBytesPerSecond / ThrottleUnitBytes {
			if index%2000 == 0 {
				time.Sleep(100 * time.Millisecond)
			}
			require.NoError(t, limiter.WaitN(t.Context(), ThrottleUnitBytes))
		}
		require.InDelta(t, secondCount, time.Since(startTime).Seconds(), deadlineSlack.Seconds(), "simulated seconds")
	})
}
