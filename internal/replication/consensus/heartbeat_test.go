package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// applyLoad proposes at a fixed rate, or only ticks if rate is 0, and returns the end time.
func applyLoad(state *leadership, now time.Time, rate, payloadBytes int, duration time.Duration) time.Time {
	for end := now.Add(duration); now.Before(end); {
		if rate == 0 {
			now = now.Add(state.heartbeatInterval)
			state.adaptHeartbeatInterval(now)
		} else {
			now = now.Add(time.Second / time.Duration(rate))
			state.recordLoad(payloadBytes, now)
		}
	}
	return now
}

func TestHeartbeatIntervalFollowsLoad(t *testing.T) {
	now := time.Unix(0, 0)
	state := &leadership{heartbeatInterval: busyHeartbeatInterval, sample: loadSample{startAt: now}}
	for _, step := range []struct {
		name               string
		rate, payloadBytes int
		duration, expected time.Duration
	}{
		{"high load", 2000, 400, 10 * time.Second, busyHeartbeatInterval},
		{"short stall", 0, 0, 1500 * time.Millisecond, busyHeartbeatInterval},
		{"light load", 100, 400, 15 * time.Second, 80 * time.Millisecond},
		{"few large batches", 50, 200_000, 100 * time.Millisecond, busyHeartbeatInterval},
		{"idle", 0, 0, 15 * time.Second, idleHeartbeatInterval},
		{"occasional writes", 2, 400, 10 * time.Second, idleHeartbeatInterval},
		{"burst", 2000, 400, 70 * time.Millisecond, busyHeartbeatInterval},
	} {
		now = applyLoad(state, now, step.rate, step.payloadBytes, step.duration)
		require.Equal(t, step.expected, state.heartbeatInterval, step.name)
	}
}

// A follower may hold the hint from before a slowdown, because the streams are not ordered.
func TestSilenceTimeoutCoversOneSlowdown(t *testing.T) {
	for interval := busyHeartbeatInterval; interval <= idleHeartbeatInterval; interval += time.Millisecond {
		require.Greater(t, getSilenceTimeout(interval), min(2*interval, idleHeartbeatInterval))
	}
}
