package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// startTimedCluster returns a cluster that node 1 leads, with one apply delay in ticks per node.
func startTimedCluster(t *testing.T, applyTickCounts ...int) *testCluster {
	c := startLoadCluster(t, len(applyTickCounts))
	for index, tickCount := range applyTickCounts {
		c.members[c.memberIDs[index]].applyDelay = time.Duration(tickCount) * tickInterval
	}
	return c
}

// failLeader stops node 1 and returns the next leader, which must win the first election.
func (c *testCluster) failLeader() ledger.NodeID {
	term := c.stopLeader()
	// Ranks are less than a tick apart, so each campaign must finish before the next is due.
	for deadline := c.now.Add(minRoundTimeout); c.getLeaderID() == 0 && c.now.Before(deadline); c.now = c.now.Add(minRankDelay) {
		c.now = c.now.Add(-tickInterval)
		c.runTick()
	}
	leaderID := c.getLeaderID()
	require.NotZero(c.t, leaderID)
	require.Equal(c.t, term+1, c.members[leaderID].node.GetState().Term)
	return leaderID
}

func TestNextCurrentFollowerSucceeds(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name            string
		applyTickCounts []int
		expectedID      ledger.NodeID
	}{
		{"equal followers", []int{1, 2, 2, 2, 2}, 2},
		{"small differences", []int{1, 3, 3, 1, 3}, 2},
		{"two lagging followers", []int{1, 12, 12, 2, 1}, 4},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := startTimedCluster(t, test.applyTickCounts...)
			c.runLoad(time.Second/2, busyPayloadBytes)
			require.Equal(t, test.expectedID, c.failLeader(), "the ID of the successor")
		})
	}
}

func TestFollowerWithoutNewEntriesIsNotNamed(t *testing.T) {
	t.Parallel()
	c := startLoadCluster(t, 5)
	c.runLoad(time.Second/4, busyPayloadBytes)
	state := &c.members[1].node.leadership.succession
	require.EqualValues(t, 2, state.successorID)

	// Heartbeats still arrive.
	c.isDelivered = func(message testMessage) bool {
		return message.recipientID != 2 || len(message.payload) < busyPayloadBytes
	}
	c.runLoad(time.Second/4, busyPayloadBytes)
	require.EqualValues(t, 3, state.successorID)
}

func TestElectionSurvivesLossOfNamedSuccessor(t *testing.T) {
	t.Parallel()
	c := startTimedCluster(t, 1, 12, 12, 1, 12)
	c.runLoad(time.Second/2, busyPayloadBytes)
	c.members[4].node = nil
	require.EqualValues(t, 5, c.failLeader())
}
