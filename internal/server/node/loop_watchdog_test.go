package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchdogRunsOnlyWhileARoundIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 2 * time.Millisecond
		var stalls []time.Duration
		watchdog := &loopWatchdog{coverStall: func(stall time.Duration) time.Duration {
			stalls = append(stalls, stall)
			return interval
		}}
		for range 10 {
			watchdog.expectRound(time.Now().Add(interval))
			time.Sleep(interval)
		}
		time.Sleep(2 * interval)
		watchdog.stopWatching()
		time.Sleep(time.Second)
		require.Equal(t, []time.Duration{watchdogDelay, watchdogDelay + interval}, stalls)
	})
}
