package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func (c *testCluster) setGrantedCPUPercents(percents ...int) {
	for index, percent := range percents {
		c.members[c.memberIDs[index]].node.SetGrantedCPUPercent(percent)
	}
}

func TestLeaderHandsOverOnlyToMachineWithLessStealTime(t *testing.T) {
	for _, test := range []struct {
		name         string
		percents     []int
		payloadBytes int
		expectedID   ledger.NodeID
	}{
		{"slow leader", []int{85, 70, 95}, busyPayloadBytes, 3},
		{"little steal time", []int{86, 100, 100}, busyPayloadBytes, 1},
		{"similar successor", []int{70, 100, 89}, busyPayloadBytes, 1},
		{"one host", []int{50, 50, 50}, busyPayloadBytes, 1},
		{"leader unknown", []int{0, 100, 100}, busyPayloadBytes, 1},
		{"successor unknown", []int{50, 0, 0}, busyPayloadBytes, 1},
		{"light load", []int{50, 100, 100}, 1, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := startTimedCluster(t, 1, 3, 1)
			c.runLoad(time.Second, test.payloadBytes)
			c.setGrantedCPUPercents(test.percents...)
			c.runLoad(stealHandoverDelay-time.Second, test.payloadBytes)
			require.EqualValues(t, 1, c.getLeaderID())
			c.runLoad(2*time.Second, test.payloadBytes)
			require.Equal(t, test.expectedID, c.getLeaderID())
		})
	}
}

func TestInterruptedStealTimeCausesNoHandover(t *testing.T) {
	c := startLoadCluster(t, 3)
	for _, percent := range []int{50, 100, 50} {
		c.setGrantedCPUPercents(percent, 100, 100)
		c.runLoad(stealHandoverDelay*2/3, busyPayloadBytes)
	}
	require.EqualValues(t, 1, c.getLeaderID())
}

func TestStealTimeThatFollowsLeadershipMovesItOncePerNode(t *testing.T) {
	c := startLoadCluster(t, 3)
	firstTerm := c.members[1].node.GetState().Term
	for range 5 * stealHandoverDelay / time.Second {
		percents := []int{100, 100, 100}
		percents[c.waitForLeader(c.memberIDs...).options.NodeID-1] = 50
		c.setGrantedCPUPercents(percents...)
		c.runLoad(time.Second, busyPayloadBytes)
	}
	electionCount := int(c.members[1].node.GetState().Term - firstTerm)
	require.Positive(t, electionCount)
	require.LessOrEqual(t, electionCount, len(c.members))
}
