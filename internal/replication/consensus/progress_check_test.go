package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/ledger"
)

func TestMemberIsSilentOnlyAfterAFullTimeoutUnderOneLeader(t *testing.T) {
	const timeout = membership.SilentMemberTimeout
	c := startCluster(t, 5)
	leader := c.members[1].node
	runFor := func(duration time.Duration) {
		for deadline := c.now.Add(duration); c.now.Before(deadline); {
			c.runTick()
		}
	}
	requireSilentIDs := func(description string, expectedIDs ...ledger.NodeID) {
		t.Helper()
		var actualIDs []ledger.NodeID
		for _, id := range c.memberIDs {
			if leader.IsSilentFor(id, timeout) {
				actualIDs = append(actualIDs, id)
			}
		}
		require.Equal(t, expectedIDs, actualIDs, description)
	}
	runFor(timeout)
	requireSilentIDs("all members are connected")
	c.commitEntry(c.memberIDs...)
	c.connectOnly(1, 2, 3, 4)
	runFor(timeout - time.Second)
	requireSilentIDs("the timeout has not expired")
	runFor(2 * time.Second)
	requireSilentIDs("the timeout has expired", 5)

	c.stopLeader()
	leader = c.waitForLeader(2, 3, 4)
	runFor(timeout - time.Second)
	requireSilentIDs("a new leader starts the timeout again")
	runFor(2 * time.Second)
	requireSilentIDs("the new leader's timeout has expired", 1, 5)
	c.connectOnly(2, 3, 4, 5)
	c.commitEntry(2, 3, 4, 5)
	requireSilentIDs("a message ends the silence", 1)
}
