package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// runWritesOnEveryNode sends each node a write every 100 ms, and calls releaseWrites every 500 ms.
func (s *leaderScript) runWritesOnEveryNode(duration time.Duration, releaseWrites func()) {
	const stepDuration, stepsPerRelease = 100 * time.Millisecond, 5
	for stepIndex := range duration / stepDuration {
		for _, node := range s.Nodes {
			node.SubmitRequests(NewRequest("", 0, Put(fmt.Sprint(node.ID, "/", s.GetTime()), "value")))
		}
		if s.RunFor(stepDuration); stepIndex%stepsPerRelease == 0 {
			releaseWrites()
		}
	}
}

func TestFollowerWithSlowWritesIsNotReadyUntilItHasRecovered(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	slow := s.successor
	delay := s.HoldMessages(From(slow), OfKind(cluster.RequestsMessage, cluster.RelayMessage))
	s.runWritesOnEveryNode(6*time.Second, delay.ReleaseMessages)
	require.Contains(t, slow.GetStatus().Detail, "several times as long")
	require.Equal(t, []ledger.NodeID{slow.ID}, s.leader.GetStatus().SlowPeerIDs)
	delay.Remove()
	s.runWritesOnEveryNode(14*time.Second, func() {})
	require.True(t, slow.IsReady())
	s.CheckInvariants()
}

func TestLeaderWithSlowReadsTransfersItsLeadership(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	s.RunFor(5 * time.Second)
	term := s.leader.GetStatus().Term
	s.leader.HoldStage(stage.Prefetch)
	s.runWritesOnEveryNode(10*time.Second, func() {
		s.leader.ReleaseStage(stage.Prefetch)
		s.RunFor(5 * time.Millisecond)
		s.leader.HoldStage(stage.Prefetch)
	})
	require.NotSame(t, s.leader, s.GetLeader(), "the leader")
	require.Equal(t, term+1, s.GetLeader().GetStatus().Term)
	require.True(t, s.leader.IsReady(), "the former leader, whose successor reads for it")
	s.leader.ReleaseStage(stage.Prefetch)
	s.CheckInvariants()
}
