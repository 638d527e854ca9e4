package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/ledger"
)

func TestLateTimersElectALeader(t *testing.T) {
	t.Parallel()
	for _, timerDelay := range []time.Duration{12 * time.Millisecond, 100 * time.Millisecond} {
		s := startLeaderScript(t, Config{TimerDelay: timerDelay})
		s.leader.PauseProcess()
		s.RunFor(3 * time.Second)
		successor := s.WaitUntilReady(s.GetOtherNodes(s.leader)...)
		require.NotSame(t, s.leader, successor)
		s.CheckInvariants()
	}
}

func TestLateTimersDetectAStalledDisk(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{TimerDelay: 12 * time.Millisecond})
	s.leader.HoldStage(stage.Apply)
	s.leader.CommitRequests(NewRequest("", 0, Put("key", "value")))
	s.RunFor(3 * time.Second)
	require.False(t, s.leader.IsLeader())
}

func TestNodeIsNotReadyWhileItLags(t *testing.T) {
	t.Parallel()
	for _, heldStage := range []stage.Stage{stage.Log, stage.Apply} {
		s := startLeaderScript(t, Config{})
		s.successor.HoldStage(heldStage)
		s.leader.CommitRequests(NewRequest("", 0, Put("key", "value")))
		s.RunFor(100 * time.Millisecond)
		require.True(t, s.successor.IsReady())
		s.RunFor(time.Second)
		require.Contains(t, s.successor.GetStatus().Detail, "behind")
		require.True(t, s.leader.IsReady())
		s.successor.ReleaseStage(heldStage)
		s.WaitUntilReady()
	}
}

func TestRestartedNodeIsNotReadyBeforeItHasCaughtUp(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	s.successor.KillProcess()
	var lastID ledger.TransactionID
	for range 40 {
		lastID = s.leader.CommitRequests(NewRequest("", 0, Put("key", strings.Repeat("x", 200<<10))))
	}
	s.RunFor(time.Second)
	s.successor.StartProcess()
	s.RunUntil("the node is ready", s.successor.IsReady)
	require.GreaterOrEqual(t, s.successor.GetStatus().Committed.Version, lastID.Version)
}

func TestLeaderIsNotReadyWhileNothingCommits(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	for _, follower := range s.GetOtherNodes(s.leader) {
		follower.HoldStage(stage.Log)
	}
	s.leader.SubmitRequests(NewRequest("", 0, Put("key", "value")))
	s.RunFor(time.Second)
	require.False(t, s.leader.IsReady())
}
