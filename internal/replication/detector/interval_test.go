package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// applyLoad proposes at a fixed rate, or only ticks if rate is 0.
func applyLoad(d *Detector, rate, payloadBytes int, duration time.Duration) {
	for end := d.round.now.Add(duration); d.round.now.Before(end); d.pacer.adaptInterval(d.round.now) {
		if rate == 0 {
			d.StartRound(d.round.now.Add(d.pacer.interval), 0)
		} else {
			d.StartRound(d.round.now.Add(time.Second/time.Duration(rate)), 0)
			d.RecordProposal(payloadBytes)
		}
	}
}

func TestContactIntervalFollowsLoad(t *testing.T) {
	d := New(Options{NodeID: 1, GetLinkEstimate: getZeroEstimate, GetCPUTime: getZeroCPUTime}, startTime)
	d.SetLeader(1, 1)
	for _, step := range []struct {
		name               string
		rate, payloadBytes int
		duration, expected time.Duration
	}{
		{"moderate load", 800, 400, 10 * time.Second, MinHeartbeatInterval},
		{"short stall", 0, 0, 1500 * time.Millisecond, MinHeartbeatInterval},
		{"light load", 100, 400, 15 * time.Second, 80 * time.Millisecond},
		{"few large batches", 50, 200_000, 100 * time.Millisecond, MinHeartbeatInterval},
		{"idle", 0, 0, 15 * time.Second, idleInterval},
		{"occasional writes", 2, 400, 10 * time.Second, idleInterval},
		{"burst", 2000, 400, 70 * time.Millisecond, MinHeartbeatInterval},
		{"first second of a high load", 30_000, 400, time.Second, MinHeartbeatInterval / 2},
		{"sustained high load", 30_000, 400, 2 * time.Second, minInterval},
		{"idle again", 0, 0, 20 * time.Second, idleInterval},
	} {
		applyLoad(d, step.rate, step.payloadBytes, step.duration)
		require.Equal(t, step.expected, d.pacer.interval, step.name)
	}
}

// A follower may hold the report from before a slowdown, because the streams are not ordered.
func TestSilenceTimeoutCoversOneSlowdown(t *testing.T) {
	for interval := minInterval; interval <= idleInterval; interval += time.Millisecond {
		require.Greater(t, new(linkMonitor).getSilenceTimeout(interval, 0), min(2*interval, idleInterval))
	}
}

func TestPacingEndsKeepAlivesButSparesTheFullLoad(t *testing.T) {
	const pacingInterval = 20 * time.Millisecond
	d := New(Options{NodeID: 1, GetLinkEstimate: getZeroEstimate, GetCPUTime: getZeroCPUTime}, startTime)
	d.SetLeader(1, 1)
	d.SetPacingInterval(pacingInterval)
	applyLoad(d, 30_000, 400, 5*time.Second)
	require.InEpsilon(t, minInterval, d.pacer.interval, 0.1)
	require.Zero(t, d.GetPacingInterval())
	applyLoad(d, 2000, 400, 15*time.Second)
	require.Equal(t, pacingInterval, d.pacer.interval)
	require.Equal(t, pacingInterval, d.GetPacingInterval())
}
