package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// runQueuedLeader proposes 20 kB/s for 6 minutes, which commit 2 s later. Node 2 is healthy, and node 3 sends flags once per messageInterval.
func runQueuedLeader(t *testing.T, flags Flags, messageInterval time.Duration) (requestTimes []time.Duration) {
	t.Helper()
	const step, proposalBytes, queuedCount = 100 * time.Millisecond, 2000, 20
	d := newThreeNodeDetector(1)
	d.SetLeader(1, 1)
	monitor := d.NewSaturationMonitor(1)
	for index := cluster.LogIndex(1); d.round.now.Sub(startTime) < 6*time.Minute; index++ {
		d.StartRound(d.round.now.Add(step), 0)
		monitor.RecordProposal(index, proposalBytes)
		d.RecordMessage(2, 1, Report{Flags: FlagFastLog})
		if d.round.now.Sub(startTime)%messageInterval == 0 {
			d.RecordMessage(3, 1, Report{Flags: flags})
		}
		if monitor.CheckProgress(Progress{LastIndex: index, SyncedIndex: index, CommitIndex: max(index, queuedCount+1) - queuedCount}) == SaturatedLinks {
			requestTimes = append(requestTimes, d.round.now.Sub(startTime))
			require.Equal(t, maxFastLogLatency, d.GetCommitLatency(), "the commit latency for the election")
		}
	}
	return requestTimes
}

func TestSaturatedLeaderLeavesTimeForSyncsAndDelaysItsSecondRequest(t *testing.T) {
	requestTimes := runQueuedLeader(t, FlagFastLog, 500*time.Millisecond)
	require.Len(t, requestTimes, 2, "the requests for an election")
	require.GreaterOrEqual(t, requestTimes[1]-requestTimes[0], sharedSaturationTimeout)
}

func TestSaturationNeedsAMajorityOfHealthyFollowers(t *testing.T) {
	for name, test := range map[string]struct {
		flags           Flags
		messageInterval time.Duration
	}{
		"slow disk or earlier build": {0, 100 * time.Millisecond},
		"lack of CPU time":           {FlagFastLog | FlagDelayed, 100 * time.Millisecond},
		"pauses":                     {FlagFastLog, time.Second},
		"stopped":                    {FlagFastLog, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			require.Empty(t, runQueuedLeader(t, test.flags, test.messageInterval), "the requests for an election")
		})
	}
}
