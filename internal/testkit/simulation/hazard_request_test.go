package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
)

// An entry reaches one follower, which commits it as the next leader. The
// deposed leader may only say that the outcome is unknown.
func TestH11DeposedLeaderReportsNoFailure(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	request := NewRequest("a", 1, Put("key", "inherited"))
	proposals := s.watchProposals(s.leader, s.successor)
	s.DropMessages(From(s.leader), To(s.GetOtherNodes(s.successor)...), WithEntries())
	original := s.leader.SubmitRequests(request)
	id := s.waitForDecisions(proposals, 1)[0].ID
	s.requireUnanswered("with the entry on two of five nodes", original)
	require.Equal(t, transaction.StatusPending, s.successor.GetTransactionStatus(id))

	s.IsolateNodes(s.leader)
	s.replaceIsolatedLeader()
	require.True(t, s.Checker.IsCommitted(id))
	s.requireResult(transaction.QuorumLost, original)
	s.RunUntil("the isolated leader has stepped down", func() bool { return !s.leader.IsLeader() })
	require.Equal(t, transaction.StatusPending, s.leader.GetTransactionStatus(id))

	s.HealFaults()
	s.requireStatus(id, transaction.StatusCommitted)
	require.Equal(t, id, s.leader.CommitRequests(request))
	s.CheckInvariants()
}

// Another leader overwrites the log index and the version that a client waits
// for, and the first leader is elected again.
func TestH12WaiterOfOverwrittenIndex(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	s.DropMessages(From(s.leader), OfKind(cluster.RequestsMessage, cluster.RelayMessage))
	proposals, isolation := s.watchProposals(s.leader, s.successor), s.IsolateNodes(s.leader)
	waiting := s.leader.SubmitRequests(NewRequest("a", 1, IfValue("counter", "0"), Put("counter", "discarded")))
	discarded := s.waitForDecisions(proposals, 1)[0]

	s.replaceIsolatedLeader()
	require.Equal(t, discarded.ID.Version, s.successor.CommitRequests(NewRequest("b", 1, Put("counter", "1"))).Version)
	isolation.Remove()
	s.requireStatus(discarded.ID, transaction.StatusInvalid)
	require.Greater(t, uint64(s.leader.GetStatus().Applied), discarded.logIndex)
	s.requireUnanswered("from another leader's entry", waiting)

	s.moveLeadership(s.leader)
	s.requireResult(transaction.ConditionFailed, waiting)
	s.requireValue("counter", "1")
	s.CheckInvariants()
}

// A client retries a rolled-back write on the same node, which leads again.
func TestH13RequestOutcomeAfterRollback(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	request := NewRequest("a", 1, IfValue("counter", "0"), Put("counter", "1"))
	isolation := s.IsolateNodes(s.leader)
	discardedID := s.acceptRequest(s.leader, request)
	s.replaceIsolatedLeader()
	isolation.Remove()
	s.requireStatus(discardedID, transaction.StatusInvalid)
	s.moveLeadership(s.leader)
	s.requireValue("counter", "0")

	retryID := s.acceptRequest(s.leader, request)
	require.Equal(t, s.leader.GetStatus().Term, retryID.Term, "the retry received the ID of the rolled-back write")
	require.Equal(t, retryID, s.leader.CommitRequests(request))
	s.requireValue("counter", "1")
	s.CheckInvariants()
}

// Retries reach every node while the original is uncommitted: on its own
// leader, or in the log that the next leader inherits.
func TestH14RetryOfUncommittedRequest(t *testing.T) {
	t.Parallel()
	for name, isInherited := range map[string]bool{"pending": false, "inherited": true} {
		t.Run(name, func(t *testing.T) {
			s := startLeaderScript(t, Config{})
			request := NewRequest("a", 1, Put("key", "original"))
			acknowledgements := s.HoldMessages(OfType(raftpb.MsgAppResp))
			id := s.acceptRequest(s.leader, request)
			if isInherited {
				s.ElectLeader(s.successor)
			}
			var retries []*Submission
			for _, node := range s.Nodes {
				retries = append(retries, node.SubmitRequests(request))
			}
			conflicting := s.successor.SubmitRequests(NewRequest("a", 1, Put("key", "other content")))
			s.requireUnanswered("before the original has committed", append(retries, conflicting)...)
			require.False(t, s.Checker.IsCommitted(id))
			require.Equal(t, isInherited, s.GetLeader().GetStatus().Term > id.Term)

			acknowledgements.Remove()
			for _, retry := range retries {
				require.Equal(t, id, s.requireResult(transaction.Committed, retry).ID)
			}
			s.requireResult(transaction.RequestConflict, conflicting)
			s.requireValue("key", "original")
			s.CheckInvariants()
		})
	}
}

// The request table, refusals included, reaches a node through catch-up, and
// expires by the log alone. It is in no state digest, by design.
func TestH15RequestTableAfterCatchUpAndExpiry(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{SnapshotInterval: 100, WALSegmentBytes: 16 << 10, WALRetentionBytes: 1})
	beyondIdleTimeout := requesttable.DefaultLimits.IdleTimeout + time.Hour
	committed := NewRequest("idle", 1, Put("key", "1"))
	refused := NewRequest("idle", 2, IfValue("counter", "1"), Put("key", "refused"))
	createBusyRequest := func(number uint64) transaction.Request {
		return NewRequest("busy", number, Put("counter", "1"), Put("padding", strings.Repeat("x", 100)))
	}

	s.successor.KillProcess()
	committedID := s.leader.CommitRequests(committed)
	s.requireResult(transaction.ConditionFailed, s.leader.SubmitRequests(refused))
	const groupSize = transaction.RetainedOutcomeCount/16 + 1
	for first := uint64(1); first <= transaction.RetainedOutcomeCount; first += groupSize {
		var group []transaction.Request
		for number := first; number < first+groupSize; number++ {
			group = append(group, createBusyRequest(number))
		}
		s.leader.CommitRequests(group...)
	}
	s.RunFor(answerWindow)
	s.successor.ShiftWallClock(beyondIdleTimeout)
	s.successor.StartProcess()
	s.WaitUntilReady()
	require.Positive(t, s.Coverage["catch-up"])
	s.leader.CommitRequests(NewRequest("other", 1, Put("other", "1")))
	s.WaitUntilReady()
	s.successor.ShiftWallClock(-beyondIdleTimeout)

	// The follower's clock expired nothing. The refused condition holds by now.
	s.moveLeadership(s.successor)
	require.Equal(t, committedID, s.successor.CommitRequests(committed))
	s.requireResult(transaction.ConditionFailed, s.successor.SubmitRequests(refused))
	s.requireResult(transaction.RequestExpired, s.successor.SubmitRequests(createBusyRequest(1)))

	// One jump of all clocks expires nothing either.
	s.ShiftAllWallClocks(beyondIdleTimeout)
	s.RunFor(time.Second)
	s.successor.CommitRequests(NewRequest("other", 2, Put("other", "2")))
	s.WaitUntilReady()
	s.RunFor(time.Second)
	require.Equal(t, committedID, s.successor.CommitRequests(committed))

	// Time that passes in steps enters the log, so every node shrinks the idle client to its last outcome.
	s.Checker.DeactivatesClients = true
	for hour := range uint64(beyondIdleTimeout / time.Hour) {
		// The request follows at once, since a step that a batch without requests takes adds no idle time.
		s.ShiftAllWallClocks(time.Hour)
		s.successor.CommitRequests(NewRequest("other", 3+hour, Put("other", "3")))
		s.RunFor(time.Second)
	}
	s.WaitUntilReady()
	s.moveLeadership(s.leader)
	s.requireResult(transaction.RequestExpired, s.leader.SubmitRequests(committed))
	s.requireResult(transaction.ConditionFailed, s.leader.SubmitRequests(refused))
	s.CheckInvariants()
}
