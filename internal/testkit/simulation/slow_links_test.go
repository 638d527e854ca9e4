package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
)

func TestLeaderKeepsItsTermWhenAllLinksBecomeSlowAtOnce(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{MaxContactInterval: 2 * time.Millisecond})
	leader := c.Nodes[0]
	c.Nodes[3].KillProcess()
	c.Nodes[4].KillProcess()
	commitWrites(leader, 10)
	expected := leader.GetStatus().Term
	c.DelayLinks(2*time.Second, c.Nodes...)
	c.RunFor(15 * time.Second)
	heartbeats := c.WatchMessages(To(c.Nodes[1]), OfType(raftpb.MsgHeartbeat))
	queries := c.WatchMessages(To(c.Nodes[1]), OfKind(cluster.DetectorMessage))
	commitWrites(leader, 1)
	require.Equal(t, expected, leader.GetStatus().Term, "the term")
	require.Less(t, len(heartbeats.Matched)+len(queries.Matched), 40, "the number of periodic messages in one round trip")
	c.DelayLinks(0)
	c.RunFor(10 * time.Second) // The delayed messages arrive.
	c.CheckInvariants()
}

func TestLeaderWithoutAMajorityStepsDownForACandidateThatNeedsItsVote(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{MaxContactInterval: 2 * time.Millisecond})
	c.Nodes[3].KillProcess()
	c.Nodes[4].KillProcess()
	commitWrites(c.Nodes[0], 10)
	c.DropMessages(Across(c.Nodes[0]), Across(c.Nodes[2]))
	require.True(t, c.RunUntilOrTimeout(2*time.Second, func() bool { return c.GetLeader() == c.Nodes[1] }), "the only node that reaches a majority leads")
	c.CheckInvariants()
}

func TestLeaderIsKeptWhileAFollowerThatItNeedsCatchesUp(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{NodeCount: 3, WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20, WALRetentionBytes: 64 << 20})
	leader, follower := c.Nodes[0], c.Nodes[1]
	follower.KillProcess()
	for index := range 100 {
		leader.SubmitRequests(NewRequest(fmt.Sprint("terminal-", index), 1, Put("document", strings.Repeat("v", 20_000)))).WaitForResult()
	}
	c.LimitLinkRate(100_000, follower)
	follower.StartProcess()
	c.RunFor(time.Second)
	c.Nodes[2].KillProcess()
	submission := leader.SubmitWithOptions(SubmitOptions{Timeout: time.Minute}, NewRequest("terminal", 1, Put("key", "value")))
	require.True(t, c.RunUntilOrTimeout(time.Minute, submission.IsDone))
	require.Zero(t, c.Coverage["log: asking the followers for an election"], "the number of requests for an election")
	require.Equal(t, transaction.Committed, submission.Results[0].Code)
	c.CheckInvariants()
}

func TestStallsBetweenSitesCauseNoRefusalAndNoElection(t *testing.T) {
	t.Parallel()
	topology := sitenet.NewTopology([]int{2, 2, 1}, sitenet.Conditions{RoundTrip: 10 * time.Millisecond, Jitter: time.Millisecond, Mbit: 150})
	c := startLedCluster(t, Config{Sites: topology, MaxContactInterval: 2 * time.Millisecond})
	electionCount := c.Coverage["election"]
	var submissions []*Submission
	for index := range 600 {
		if index%200 == 100 {
			c.StallSites(100 * time.Millisecond)
		}
		submissions = append(submissions, c.Nodes[index%5].SubmitRequests(NewRequest(fmt.Sprint("terminal-", index), 1, Put("container", "value"))))
		c.RunFor(2 * time.Millisecond)
	}
	for _, submission := range submissions {
		require.Equal(t, transaction.Committed, submission.WaitForResult().Code, "the result of a write")
	}
	require.Equal(t, electionCount, c.Coverage["election"], "the number of elections")
	c.CheckInvariants()
}

func TestLossOfTheLeadersSiteCostsOneElectionAndTenRoundTrips(t *testing.T) {
	t.Parallel()
	const roundTrip = 10 * time.Millisecond
	for seed := range uint64(8) {
		topology := sitenet.NewTopology([]int{2, 2, 1}, sitenet.Conditions{RoundTrip: roundTrip, Jitter: time.Millisecond, Mbit: 150})
		c := startLedCluster(t, Config{Seed: seed, Sites: topology, MaxContactInterval: 2 * time.Millisecond})
		electionCount, committedAt := c.Coverage["election"], c.GetTime()
		for index := range 250 {
			if index == 150 {
				for _, node := range c.Nodes[:1+seed%2] {
					node.CutPower()
				}
			}
			c.Nodes[2+index%3].SubmitWithOptions(SubmitOptions{OnDone: func(submission *Submission) {
				require.Equal(t, transaction.Committed, submission.Results[0].Code)
				committedAt = c.GetTime()
			}}, NewRequest(fmt.Sprint("terminal-", index), 1, Put("container", "value")))
			c.RunFor(2 * time.Millisecond)
			require.LessOrEqual(t, c.GetTime().Sub(committedAt), 10*roundTrip, "the commit gap of seed %d", seed)
		}
		require.Equal(t, electionCount+1, c.Coverage["election"], "the number of elections of seed %d", seed)
		c.RunFor(time.Second)
		c.CheckInvariants()
	}
}
