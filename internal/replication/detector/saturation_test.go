package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/ledger"
)

// queuedLeader describes a leader whose links carry initialRate for 10 s, and then queuedRate with a queue for 6 minutes.
type queuedLeader struct {
	initialRate, queuedRate uint64
	// Node 2 is healthy, and node 3 sends flags once per messageInterval.
	flags           Flags
	messageInterval time.Duration
}

func (l queuedLeader) getRequestTimes(t *testing.T) (requestTimes []time.Duration) {
	t.Helper()
	const stepsPerSecond = 10
	d := newThreeNodeDetector(1)
	var estimate linkmeter.Estimate
	d.options.GetLinkEstimate = func(ledger.NodeID, time.Time) linkmeter.Estimate { return estimate }
	monitor := d.NewSaturationMonitor()
	for elapsed := time.Duration(0); elapsed < 6*time.Minute; elapsed += time.Second / stepsPerSecond {
		if elapsed < 10*time.Second {
			estimate.DeliveredBytes += l.initialRate / stepsPerSecond
		} else {
			estimate.DeliveredBytes, estimate.QueueDelay = estimate.DeliveredBytes+l.queuedRate/stepsPerSecond, 2*time.Second
		}
		d.StartRound(startTime.Add(elapsed), 0)
		d.RecordMessage(2, 1, Report{Interval: 100 * time.Millisecond})
		if elapsed%l.messageInterval == 0 {
			d.RecordMessage(3, 1, Report{Interval: 100 * time.Millisecond, Flags: l.flags})
		}
		d.CheckFollowers()
		if monitor.CheckProgress(Progress{LastIndex: 2, CommitIndex: 1}, func(id ledger.NodeID) ledger.NodeID { return id }) == SaturatedLinks {
			requestTimes = append(requestTimes, elapsed)
			require.Equal(t, maxLatencySample, d.GetCommitLatency(), "the commit latency for the election")
		}
	}
	return requestTimes
}

func TestSaturatedLeaderLeavesTimeForSyncsAndDelaysItsSecondRequest(t *testing.T) {
	for _, leader := range []queuedLeader{{20_000, 20_000, 0, 500 * time.Millisecond}, {2_000_000, 200_000, 0, 100 * time.Millisecond}} {
		requestTimes := leader.getRequestTimes(t)
		require.Len(t, requestTimes, 2, "the requests for an election of %+v", leader)
		require.GreaterOrEqual(t, requestTimes[1]-requestTimes[0], sharedSaturationTimeout)
	}
}

func TestSaturationNeedsSlowLinksAndAMajorityOfHealthyFollowers(t *testing.T) {
	for name, leader := range map[string]queuedLeader{
		"overload of links that are as fast as before": {300_000, 200_000, 0, 100 * time.Millisecond},
		"lack of CPU time": {20_000, 20_000, FlagDelayed, 100 * time.Millisecond},
		"pauses":           {20_000, 20_000, 0, time.Second},
		"stopped":          {20_000, 20_000, 0, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			require.Empty(t, leader.getRequestTimes(t), "the requests for an election")
		})
	}
}
