package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
			require.InDelta(t, expected, node.GetStatus().ClockOffset, float64(20*time.Millisecond), "%s", node)
			require.Less(t, node.GetStatus().LedgerTimeLead, 20*time.Millisecond)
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

func TestEveryNodeReportsRecordTimeInTheFuture(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{NodeCount: 3})
	s.ShiftAllWallClocks(time.Hour)
	s.RunFor(time.Second)
	s.leader.CommitRequests(NewRequest("", 0, Put("key", "value")))
	s.ShiftAllWallClocks(-time.Hour)
	s.RunFor(15 * time.Second)
	for _, node := range s.Nodes {
		require.InDelta(t, time.Hour, node.GetStatus().LedgerTimeLead, float64(20*time.Second))
	}
}
