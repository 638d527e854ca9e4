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
	for range 14 {
		s.runWritesOnEveryNode(100*time.Millisecond, func() {})
		slow.SubmitRequests(NewRequest("", 0, Put(fmt.Sprint("stalled/", s.GetTime()), "value")))
		s.RunFor(100 * time.Microsecond)
		slow.PauseProcess()
		for range 7 {
			s.leader.SubmitRequests(NewRequest("", 0, Put(fmt.Sprint("leader/", s.GetTime()), "value")))
			s.RunFor(100 * time.Millisecond)
		}
		slow.ResumeProcess()
	}
	s.runWritesOnEveryNode(200*time.Millisecond, func() {})
	require.Contains(t, slow.GetStatus().Detail, "several times as long")
	require.True(t, slow.GetStatus().IsServing(), "whether the slow node would wait for the last signature at its shutdown")
	require.Equal(t, []ledger.NodeID{slow.ID}, s.leader.GetStatus().SlowPeerIDs)
	s.runWritesOnEveryNode(14*time.Second, func() {})
	require.True(t, slow.IsReady())
	s.CheckInvariants()
}

func TestFollowerBehindASlowLinkStaysReady(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	delay := s.HoldMessages(From(s.successor), OfKind(cluster.RequestsMessage, cluster.RelayMessage))
	s.runWritesOnEveryNode(10*time.Second, delay.ReleaseMessages)
	require.NotContains(t, s.successor.GetStatus().Detail, "several times as long")
	require.Empty(t, s.leader.GetStatus().SlowPeerIDs)
	delay.Remove()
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
