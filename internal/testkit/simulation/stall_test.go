package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// retryWrite sends a write to nodes in turn, with short timeouts and pauses, and reports whether it commits within timeout.
func retryWrite(c *Cluster, timeout time.Duration, nodes ...*Node) bool {
	for index, startAt := 0, c.GetTime(); c.GetTime().Sub(startAt) < timeout; index++ {
		attempt := nodes[index%len(nodes)].SubmitWithOptions(SubmitOptions{Timeout: 2 * time.Second}, NewRequest("terminal", 1, Put("counter", "1")))
		if attempt.WaitForResult().Code == transaction.Committed {
			return true
		}
		c.RunFor(100 * time.Millisecond)
	}
	return false
}

func TestLeaderIsReplacedWhileRequestsTimeOut(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*leaderScript){
		"entries are lost":          func(s *leaderScript) { s.DropMessages(From(s.leader), WithEntries()) },
		"acknowledgements are lost": func(s *leaderScript) { s.DropMessages(To(s.leader), OfType(raftpb.MsgAppResp)) },
		"requests are lost":         func(s *leaderScript) { s.DropMessages(To(s.leader), OfKind(cluster.RequestsMessage)) },
		"reads stall":               func(s *leaderScript) { s.leader.HoldStage(stage.Prefetch) },
		"reads stall and a follower is down": func(s *leaderScript) {
			s.leader.HoldStage(stage.Prefetch)
			s.GetOtherNodes(s.leader, s.successor)[0].KillProcess()
		},
		"syncs stall and a link is cut": func(s *leaderScript) {
			s.leader.HoldStage(stage.Log)
			s.DropMessages(Across(s.leader), Across(s.successor))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startLeaderScript(t, Config{NodeCount: 3})
			s.RunFor(20 * time.Second)
			injectFault(s)
			require.True(t, retryWrite(s.Cluster, 15*time.Second, s.GetOtherNodes(s.leader)...), "no write commits")
			s.CheckInvariants()
		})
	}
}

func TestResignationDoesNotOvertakeTheOnlyPossibleTransfer(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{NodeCount: 3})
	s.GetOtherNodes(s.leader, s.successor)[0].KillProcess()
	s.RunFor(20 * time.Second)
	s.leader.HoldStage(stage.Prefetch)
	transfers := s.HoldMessages(OfType(raftpb.MsgTimeoutNow))
	s.successor.SubmitWithOptions(SubmitOptions{Timeout: time.Minute}, NewRequest("terminal", 1, Put("counter", "1")))
	s.RunUntil("the leader finds its stall", func() bool { return s.Coverage["log: asking the followers for an election"] > 0 })
	s.RunFor(5 * time.Millisecond)
	transfers.ReleaseMessages()
	require.True(t, retryWrite(s.Cluster, 3*time.Second, s.successor), "no write commits")
}

func TestLeaderIsReplacedIfOneReadHangsWhileOtherWritesCommit(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{NodeCount: 3})
	s.leader.HoldStage(stage.Prefetch)
	hung := s.successor.SubmitWithOptions(SubmitOptions{Timeout: time.Minute}, NewRequest("terminal", 1, Put("counter", "1")))
	tasks := &s.leader.process.tasks[stage.Prefetch]
	s.RunUntil("the read is due", func() bool { return len(tasks.due) == 1 })
	tasks.due, tasks.pendingCount = nil, 0
	s.leader.ReleaseStage(stage.Prefetch)
	for range 100 {
		commitWrites(s.successor, 1)
		s.RunFor(100 * time.Millisecond)
	}
	require.True(t, hung.IsDone(), "the write still waits for its read")
	require.Equal(t, transaction.Committed, hung.WaitForResult().Code)
}

func TestLeaderThatAnswersSlowlyIsKept(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{NodeCount: 3})
	term := s.leader.GetStatus().Term
	for _, heldStage := range []stage.Stage{stage.Prefetch, stage.Log, stage.Prefetch, stage.Log, stage.Apply} {
		for _, node := range s.Nodes {
			node.HoldStage(heldStage)
		}
		write := s.successor.SubmitRequests(newHandoff(s.Cluster))
		s.RunFor(4 * time.Second)
		for _, node := range s.Nodes {
			node.ReleaseStage(heldStage)
		}
		require.Equal(t, transaction.Committed, write.WaitForResult().Code)
	}
	// Retries of a decided request commit nothing, and neither does an idle cluster.
	for range 200 {
		s.successor.CommitRequests(NewRequest("setup", 1, Put("counter", "0")))
		s.RunFor(100 * time.Millisecond)
	}
	s.RunFor(time.Minute)
	require.Equal(t, term, s.WaitUntilReady().GetStatus().Term, "the term")
}

func TestFollowerWithAHigherTermRelays(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{NodeCount: 3})
	follower, relay, term := s.successor, s.GetOtherNodes(s.leader, s.successor)[0], s.leader.GetStatus().Term
	s.DropMessages(Across(s.leader), Across(follower))
	s.DropMessages(From(follower), OfType(raftpb.MsgVote, raftpb.MsgPreVoteResp))
	s.RunUntil("the follower has no leader", func() bool { return follower.GetStatus().LeaderID == 0 })
	// The relay grants one pre-vote while its own link to the leader is down.
	defer blockCampaigns(s.Cluster, relay).Remove()
	cut := s.DropMessages(From(s.leader), To(relay))
	s.DropMessages(From(follower), OfType(raftpb.MsgHeartbeatResp, raftpb.MsgAppResp))
	s.RunUntil("the follower has raised its term", func() bool { return follower.GetStatus().Term > term })
	cut.Remove()
	s.WaitUntilReady(s.leader, relay)
	require.Greater(t, follower.GetStatus().Term, relay.GetStatus().Term)
	require.True(t, retryWrite(s.Cluster, 5*time.Second, follower), "no write is relayed")
}
