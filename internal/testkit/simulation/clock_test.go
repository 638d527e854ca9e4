package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const clockJump = 2200 * 24 * time.Hour

// requireTrueRecordTime commits through node, and compares the record's time with simulated time.
func requireTrueRecordTime(t *testing.T, c *Cluster, node *Node) {
	t.Helper()
	submittedAt := c.GetTime()
	id := node.CommitRequests(NewRequest("", 0, Put("key", "value")))
	answeredAt := c.GetTime()
	c.RunUntil("a replica has applied the record", func() bool { return c.Checker.IsCommitted(id) })
	const maxReadingDelay = 20 * time.Millisecond
	require.WithinRange(t, c.Checker.GetRecordTime(id.Version).GetTime(), submittedAt.Add(-maxReadingDelay), answeredAt, "record time")
}

func TestMinorityOfClocksDoesNotMoveRecordTime(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{clockJump, -clockJump, time.Second, -time.Second} {
		s := startLeaderScript(t, Config{NodeCount: 5})
		s.leader.ShiftWallClock(offset)
		s.successor.ShiftWallClock(offset)
		s.RunFor(time.Second)
		requireTrueRecordTime(t, s.Cluster, s.leader)
		s.moveLeadership(s.successor)
		requireTrueRecordTime(t, s.Cluster, s.successor)

		s.RunFor(time.Second)
		for _, node := range s.Nodes {
			var expected time.Duration
			if node == s.leader || node == s.successor {
				expected = offset
			}
			require.InDelta(t, expected, node.GetStatus().Clock.ClockOffset, float64(20*time.Millisecond), "%s", node)
			require.Less(t, node.GetStatus().Clock.LedgerTimeLead, 20*time.Millisecond)
		}
		s.CheckInvariants()
	}
}

func TestRecordTimeIsTrueAfterAllNodesWerePaused(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{NodeCount: 5})
	s.leader.ShiftWallClock(clockJump)
	for _, node := range s.Nodes {
		node.PauseProcess()
	}
	s.RunFor(time.Minute)
	for _, node := range s.Nodes {
		node.ResumeProcess()
	}
	requireTrueRecordTime(t, s.Cluster, s.leader)
}

// The checker compares each record's time and bound with simulated time.
func TestRecordStatesTheBoundOfUndecidableClocks(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{NodeCount: 3})
	for _, node := range s.Nodes {
		node.KillProcess()
	}
	s.RunFor(8 * time.Second)
	s.successor.ShiftWallClock(-5 * time.Second)
	s.successor.StartProcess()
	s.leader.StartProcess()
	s.RunFor(3 * time.Second)
	s.leader.CommitRequests(NewRequest("", 0, Put("key", "early")))
	require.InDelta(t, 5*time.Second, s.GetLeader().GetStatus().Clock.TimeBound, float64(ledger.TimeTolerance))

	for _, node := range s.Nodes {
		node.StartProcess()
	}
	s.WaitUntilReady()
	s.RunFor(3 * time.Second)
	requireTrueRecordTime(t, s.Cluster, s.leader)
	s.CheckInvariants()
}

func TestNodeThatIsBehindIgnoresTheClocksOfFormerVoters(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{NodeCount: 1})
	first := c.Nodes[0]
	addVoter(t, c, first)
	addVoter(t, c, first)
	first.ShiftWallClock(clockJump)
	c.RunFor(time.Second)

	// The new member has applied only the genesis membership, whose sole voter is first.
	node := addLearner(t, c, first)
	droppedAppends := c.DropMessages(To(node), OfType(raftpb.MsgApp))
	node.StartProcess()
	c.RunFor(3 * time.Second)
	status := node.GetStatus()
	require.Equal(t, ledger.GenesisID.Version, status.Membership.Version)
	require.Zero(t, status.Clock.ClockOffset, "clock_offset")
	require.Equal(t, ledger.TimeTolerance, status.Clock.TimeBound, "time_bound beside clock_offset")

	droppedAppends.Remove()
	waitUntilVoter(c, node)
	require.NoError(t, node.ChangeMembers(node.GetTransfer()))
	requireTrueRecordTime(t, c, node)
	c.CheckInvariants()
}

func TestNewLeaderNeedsNoClockRound(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{NodeCount: 5})
	s.RunFor(time.Minute)
	s.DropMessages(func(message *Message) bool {
		return bytes.HasPrefix(message.payload, []byte{byte(cluster.ClockMessage)})
	})
	s.leader.KillProcess()
	requireTrueRecordTime(t, s.Cluster, s.successor)
}

func TestUpgradedLeaderMeasuresTheClocksOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{NodeCount: 3, ClusterVersion: ledger.ClusterVersion2})
	for _, node := range s.GetOtherNodes(s.leader) {
		require.True(t, node.ReplaceBinary(true))
		s.WaitUntilReady()
	}
	s.leader.KillProcess()
	s.leader.ShiftWallClock(clockJump)
	s.leader.StartProcess()
	s.WaitUntilReady()
	s.moveLeadership(s.leader)
	requireTrueRecordTime(t, s.Cluster, s.leader)
	s.CheckInvariants()
}

func TestEveryNodeReportsRecordTimeInTheFuture(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{NodeCount: 3})
	s.ShiftAllWallClocks(time.Hour)
	s.RunFor(time.Second)
	s.leader.CommitRequests(NewRequest("", 0, Put("key", "value")))
	s.ShiftAllWallClocks(-time.Hour)
	s.RunFor(15 * time.Second)
	for _, node := range s.Nodes {
		require.InDelta(t, time.Hour, node.GetStatus().Clock.LedgerTimeLead, float64(20*time.Second))
	}
}
