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
