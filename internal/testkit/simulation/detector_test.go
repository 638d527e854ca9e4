package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/tier"
)

func TestFaultsAreInvisibleToTerminals(t *testing.T) {
	tier.SkipUnlessFull(t)
	t.Parallel()
	const flapInterval, slowDiskLatency = 100 * time.Millisecond, 50 * time.Millisecond
	for name, test := range map[string]struct {
		injectFault   func(s *loadScript)
		electionCount int
		isRefused     bool
	}{
		"leader_cut":            {func(s *loadScript) { s.IsolateNodes(s.leader) }, 1, true},
		"leader_outbound_cut":   {func(s *loadScript) { s.DropMessages(From(s.leader)) }, 1, true},
		"leader_inbound_cut":    {func(s *loadScript) { s.DropMessages(To(s.leader)) }, 1, true},
		"leader_flap":           {func(s *loadScript) { s.FlapLinks(flapInterval, Across(s.leader)) }, 1, true},
		"follower_cut":          {func(s *loadScript) { s.IsolateNodes(s.successor) }, 0, true},
		"follower_outbound_cut": {func(s *loadScript) { s.DropMessages(From(s.successor)) }, 0, true},
		"follower_inbound_cut":  {func(s *loadScript) { s.DropMessages(To(s.successor)) }, 0, true},
		"link_cut":              {func(s *loadScript) { s.DropMessages(Across(s.leader), Across(s.successor)) }, 0, false},
		"link_cut_to_leader":    {func(s *loadScript) { s.DropMessages(To(s.leader), From(s.successor)) }, 0, false},
		"link_cut_from_leader":  {func(s *loadScript) { s.DropMessages(From(s.leader), To(s.successor)) }, 0, false},
		"link_flap":             {func(s *loadScript) { s.FlapLinks(flapInterval, Across(s.leader), Across(s.successor)) }, 0, false},
		"leader_packet_loss":    {func(s *loadScript) { s.leader.SetDegradation(Degradation{PacketLoss: 0.01}) }, 0, false},
		"leader_slow_disk":      {func(s *loadScript) { s.leader.SetDegradation(Degradation{DiskLatency: slowDiskLatency}) }, 1, false},
		"follower_slow_disk":    {func(s *loadScript) { s.successor.SetDegradation(Degradation{DiskLatency: slowDiskLatency}) }, 0, false},
		"leader_throttled":      {func(s *loadScript) { s.leader.SetDegradation(Degradation{IsThrottled: true}) }, 1, true},
		"follower_throttled":    {func(s *loadScript) { s.successor.SetDegradation(Degradation{IsThrottled: true}) }, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if testing.Short() && !strings.HasSuffix(name, "r_cut") {
				t.Skip("the short run has only the full cuts")
			}
			s := startLoadScript(t, Config{})
			s.runLoad(50 * time.Millisecond)
			test.injectFault(s)
			s.runLoad(faultDuration)
			s.waitForWrites()
			t.Logf("gap=%v slow_write_count=%d retry_count=%d", s.longestGap, s.slowWriteCount, s.retryCount)
			s.requireElectionCount(test.electionCount)
			require.Equal(t, test.isRefused, s.retryCount > 0, "whether a node refused writes")
			require.LessOrEqual(t, s.slowWriteCount, maxSlowWriteCount, "the number of slow writes")
			require.LessOrEqual(t, s.longestGap, maxWriteWait, "the commit gap")
			s.CheckInvariants()
		})
	}
}

func TestNodeWhoseRequestsAreAnsweredQueriesNoRoute(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	queries := s.WatchMessages(OfKind(cluster.DetectorMessage))
	for range 300 {
		// The requests of each node overlap, so it always holds some.
		s.leader.SubmitRequests(NewRequest("", 0, Put("key", "value")))
		s.successor.SubmitRequests(NewRequest("", 0, Put("key", "value")))
		s.RunFor(s.config.DiskLatency / 2)
	}
	require.Empty(t, queries.Matched)
}

func TestRecurringStallCausesOneElection(t *testing.T) {
	t.Parallel()
	s := startLoadScript(t, Config{NodeCount: 3})
	s.RunFor(5 * time.Second)
	s.pauseNodes(25*time.Millisecond, s.leader)
	// The jitter has decayed by then.
	s.RunFor(10 * time.Second)
	s.pauseNodes(25*time.Millisecond, s.GetLeader())
	s.requireElectionCount(1)
}

func TestStallsOfNewLeadersRaiseTheTimeoutOnlyIfTheyRecur(t *testing.T) {
	t.Parallel()
	s := startLoadScript(t, Config{NodeCount: 3})
	for _, expectedElectionCount := range []int{1, 2, 3, 3} {
		s.pauseNodes(30*time.Millisecond, s.GetLeader())
		s.RunFor(time.Second)
		s.requireElectionCount(expectedElectionCount)
	}
}

func TestStallAtTheStartOfStarvationIsNoFalseAlarm(t *testing.T) {
	t.Parallel()
	s := startLoadScript(t, Config{})
	s.leader.SetDegradation(Degradation{IsThrottled: true})
	s.pauseNodes(25*time.Millisecond, s.leader)
	s.RunFor(time.Second)
	s.requireElectionCount(1)
	require.Less(t, s.GetLeader().GetStatus().LeaderTimeout, maxWriteWait)
}

func TestGrowingStallsCauseNoElection(t *testing.T) {
	t.Parallel()
	s := startLoadScript(t, Config{})
	for _, milliseconds := range []int{8, 16, 32, 64} {
		s.pauseNodes(time.Duration(milliseconds)*time.Millisecond, s.leader)
	}
	s.requireElectionCount(0)
}

func TestJitterOfSingleLinksDoesNotDelayTheElection(t *testing.T) {
	t.Parallel()
	const linkStall = 16 * time.Millisecond
	s := startLoadScript(t, Config{})
	for _, follower := range s.GetOtherNodes(s.leader, s.successor) {
		stall := s.HoldMessages(From(s.leader), To(follower))
		s.RunFor(linkStall)
		stall.Remove()
		s.RunFor(answerWindow)
	}
	s.IsolateNodes(s.leader)
	s.runLoad(100 * time.Millisecond)
	require.Less(t, s.longestGap, 2*linkStall+5*time.Millisecond, "the commit gap")
}

func TestLeaderThatCannotReceiveAddsNoMarginForJitter(t *testing.T) {
	t.Parallel()
	s := startLoadScript(t, Config{})
	for _, follower := range s.GetOtherNodes(s.leader) {
		s.pauseNodes(20*time.Millisecond, follower)
	}
	s.DropMessages(To(s.leader))
	s.runLoad(200 * time.Millisecond)
	require.Less(t, s.longestGap, 45*time.Millisecond, "the commit gap")
}

func TestStarvedLeaderIsReplacedEvenIfItsTransferFails(t *testing.T) {
	t.Parallel()
	s := startLoadScript(t, Config{})
	s.DropMessages(OfType(raftpb.MsgTimeoutNow))
	s.leader.SetDegradation(Degradation{IsThrottled: true})
	s.runLoad(300 * time.Millisecond)
	s.requireElectionCount(1)
}

func TestLargeRequestsInTransitAreNotRelayed(t *testing.T) {
	t.Parallel()
	s := startLoadScript(t, Config{})
	transit := s.HoldMessages(From(s.successor), To(s.leader))
	submission := s.successor.SubmitRequests(NewRequest("", 0, Put("document", strings.Repeat("x", 900<<10))))
	s.RunFor(40 * time.Millisecond)
	transit.Remove()
	s.requireResult(transaction.Committed, submission)
	require.Zero(t, s.Coverage["relayed message"], "relayed messages")
}

func TestLongPauseDoesNotSlowTheNextFailover(t *testing.T) {
	t.Parallel()
	s := startLoadScript(t, Config{})
	for _, faultFreeDuration := range []time.Duration{5 * time.Second, time.Second} {
		s.RunFor(faultFreeDuration)
		s.pauseNodes(100*time.Millisecond, s.GetLeader())
	}
	s.requireElectionCount(2)
	require.LessOrEqual(t, s.longestGap, maxWriteWait)
}

func TestPauseOfTheWholeHostCausesNoSuspicion(t *testing.T) {
	t.Parallel()
	s := startLoadScript(t, Config{})
	for range 5 {
		s.pauseNodes(200*time.Millisecond, s.Nodes...)
	}
	require.Zero(t, s.Coverage["log: leader is silent"], "the number of suspicions")
	require.Zero(t, s.retryCount)
}

func TestLeaderIsKeptWhileAnElectionWouldTakeLonger(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]Config{"slow_syncs": {DiskLatency: 100 * time.Millisecond}, "long_round_trips": {NetworkLatency: 30 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			s := startLoadScript(t, config)
			s.runLoad(time.Second)
			clear(s.Coverage)
			s.pauseNodes(70*time.Millisecond, s.leader)
			s.waitForWrites()
			require.Zero(t, s.Coverage["log: leader is silent"], "the number of suspicions")
			s.requireElectionCount(0)
			require.Zero(t, s.retryCount)
		})
	}
}

func TestEquallySlowNodesKeepTheirLeaderAndClients(t *testing.T) {
	t.Parallel()
	for _, degradation := range []Degradation{{IsThrottled: true}, {DiskLatency: 50 * time.Millisecond}} {
		s := startLoadScript(t, Config{})
		for _, node := range s.Nodes {
			node.SetDegradation(degradation)
		}
		s.runLoad(time.Second)
		s.requireElectionCount(0)
		require.Zero(t, s.retryCount)
	}
}

func TestSlownessThatFollowsTheLeadershipMovesItOnce(t *testing.T) {
	t.Parallel()
	s := startLoadScript(t, Config{})
	for range 100 {
		for _, node := range s.Nodes {
			node.SetDegradation(Degradation{IsThrottled: node.IsLeader()})
		}
		s.runLoad(20 * time.Millisecond)
	}
	s.requireElectionCount(1)
}

func TestRelayedRequestAndItsDelayedCopyExecuteOnce(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	link := s.HoldMessages(Across(s.leader), Across(s.successor))
	id := s.successor.CommitRequests(NewRequest("", 0, Put("counter", "relayed")))
	s.leader.CommitRequests(NewRequest("", 0, Put("counter", "later")))
	_, err := s.successor.ReadKeys("counter").WaitForPage()
	require.ErrorIs(t, err, cluster.ErrUnavailable)
	require.Contains(t, s.successor.GetStatus().Detail, "only through a peer")

	link.Remove()
	s.requireStatus(id, transaction.StatusCommitted)
	s.RunFor(answerWindow)
	s.requireValue("counter", "later")
	s.CheckInvariants()
}

func TestIdleNodeThatIsCutOffAnswersWithinTheAttemptTimeout(t *testing.T) {
	t.Parallel()
	const attemptTimeout = 300 * time.Millisecond
	s := startLeaderScript(t, Config{})
	for _, node := range []*Node{s.successor, s.leader} {
		s.RunFor(20 * time.Second)
		isolation := s.IsolateNodes(node)
		submission := node.SubmitRequests(newHandoff(s.Cluster))
		require.True(t, s.RunUntilOrTimeout(attemptTimeout, submission.IsDone), "%v holds the request", node)
		require.Equal(t, transaction.QuorumLost, submission.Results[0].Code)
		require.Equal(t, transaction.Unavailable, node.SubmitRequests(newHandoff(s.Cluster)).WaitForResult().Code)
		isolation.Remove()
	}
	s.CheckInvariants()
}
