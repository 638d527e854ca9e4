package pacing

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTaskRateFollowsSyncDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxRate, growthRate = 64 << 20, 10 << 20
		startTime := time.Now()
		governor := NewGovernor(func() float64 { return time.Since(startTime).Seconds() * growthRate })
		limiter := governor.NewLimiter(maxRate, FollowLedger)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var readBytes atomic.Int64
		go func() {
			for limiter.WaitN(ctx, 3*BurstBytes/2) == nil {
				readBytes.Add(3 * BurstBytes / 2)
			}
		}()
		// measureRate returns the rate of the last of three periods.
		measureRate := func(syncInterval, syncDuration time.Duration) float64 {
			const period = time.Minute
			for range 3 {
				readBytes.Store(0)
				for range period / syncInterval {
					time.Sleep(syncInterval)
					governor.RecordSync(syncDuration)
				}
			}
			return float64(readBytes.Load()) / period.Seconds()
		}
		const interval = 20 * time.Millisecond
		require.InEpsilon(t, maxRate, measureRate(interval, 8*time.Millisecond), 0.01, "a disk that is always slow")
		require.InEpsilon(t, maxRate, measureRate(interval, time.Millisecond/10), 0.01, "fast syncs")
		require.InEpsilon(t, FollowLedger(growthRate)+minSpareBytesPerSecond, measureRate(interval, 15*time.Millisecond), 0.01, "delayed syncs")
		require.InEpsilon(t, maxRate, measureRate(time.Second, 90*time.Millisecond/2), 0.01, "few syncs")
	})
}
