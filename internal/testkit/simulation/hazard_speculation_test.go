package simulation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// A request that read the store in one term gets no version in a later one.
// Its client has timed out and the cancellation is lost, so only the stale prefetch could still execute it.
func TestH01ReadAndAllocationInDifferentTerms(t *testing.T) {
	t.Parallel()
	for name, isReelected := range map[string]bool{"follower": false, "leader": true} {
		t.Run(name, func(t *testing.T) {
			s := startLeaderScript(t, Config{})
			readTerm := s.leader.GetStatus().Term
			s.DropMessages(OfKind(cluster.CancelMessage))
			suspended := s.suspendRequestOfNode(s.successor, SubmitOptions{Timeout: answerWindow}, NewRequest("a", 1, Put("stale", "1")))
			s.requireResult(transaction.Timeout, suspended)
			s.moveLeadership(s.successor)
			if isReelected {
				s.moveLeadership(s.leader)
			}
			require.Greater(t, s.leader.GetStatus().Term, readTerm)

			s.leader.ReleaseCompletions(stage.Prefetch)
			s.RunFor(answerWindow)
			require.Equal(t, 1, s.Coverage["stale prefetch"])

			s.requireStatus(s.leader.CommitRequests(NewRequest("b", 1, Put("later", "1"))), transaction.StatusCommitted)
			s.requireValue("stale", "")
			s.CheckInvariants()
		})
	}
}

// Leadership returns to the node on which a compare-and-set is suspended, after
// another leader has changed the key.
func TestH02LeadershipABA(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	s.DropMessages(From(s.leader), OfKind(cluster.RequestsMessage, cluster.RelayMessage))
	suspended := s.suspendAfterPrefetch(SubmitOptions{}, NewRequest("a", 1, IfValue("counter", "0"), Put("counter", "1")))
	s.moveLeadership(s.successor)
	s.successor.CommitRequests(NewRequest("b", 1, IfValue("counter", "0"), Put("counter", "1")))
	s.WaitUntilReady()
	s.moveLeadership(s.leader)
	require.False(t, suspended.IsDone())

	s.leader.ReleaseCompletions(stage.Prefetch)
	s.requireResult(transaction.ConditionFailed, suspended)
	require.Equal(t, 1, s.Coverage["stale prefetch"])
	s.leader.CommitRequests(NewRequest("a", 2, IfValue("counter", "1"), Put("counter", "2")))
	s.requireValue("counter", "2")
	s.CheckInvariants()
}

// An election that truncates no log still rolls back the old leader, the
// candidate and the followers.
func TestH03TermChangeThatDiscardsNothing(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	queued := s.suspendAfterPrefetch(SubmitOptions{}, NewRequest("a", 1, Put("queued", "1")))
	epochs := map[*Node]uint64{}
	for _, node := range s.Nodes {
		epochs[node] = node.GetStatus().RollbackEpoch
	}
	s.moveLeadership(s.successor)
	for _, node := range s.Nodes {
		require.Greater(t, node.GetStatus().RollbackEpoch, epochs[node], "rollback epoch of %v", node)
	}
	require.Equal(t, s.successor.GetStatus().Term, s.requireResult(transaction.Committed, queued).ID.Term)
	require.Zero(t, s.Checker.CountDiscardedRecords())

	// The next version and the digest of the first leadership are now out of date.
	s.moveLeadership(s.leader)
	s.leader.ReleaseCompletions(stage.Prefetch)
	s.leader.CommitRequests(NewRequest("a", 2, IfExists("queued"), Put("later", "1")))
	s.CheckInvariants()
}

// A new leader with 500 unapplied entries evaluates nothing until it has applied them.
func TestH06EvaluationBeforeInheritedLogIsApplied(t *testing.T) {
	t.Parallel()
	const entryCount = 500
	s := startLeaderScript(t, Config{})
	s.successor.HoldStage(stage.Apply)
	for number := uint64(1); number <= entryCount; number++ {
		s.leader.CommitRequests(NewRequest("a", number, Put("counter", fmt.Sprint(number))))
	}
	s.RunFor(answerWindow)
	s.ElectLeader(s.successor)
	status := s.successor.GetStatus()
	require.GreaterOrEqual(t, int(status.CommitIndex-status.Applied), entryCount)

	conditional := s.successor.SubmitRequests(NewRequest("b", 1, IfValue("counter", fmt.Sprint(entryCount)), Put("counter", "next")))
	s.requireUnanswered("before the inherited log is applied", conditional)
	s.successor.ReleaseStage(stage.Apply)
	s.requireResult(transaction.Committed, conditional)
	s.CheckInvariants()
}

// A version is rolled back and then reused for the same key in a later term.
func TestH07VersionABA(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	isolation := s.IsolateNodes(s.leader)
	discardedID := s.acceptRequest(s.leader, NewRequest("a", 1, Put("key", "discarded")))
	s.replaceIsolatedLeader()
	committedID := s.successor.CommitRequests(NewRequest("b", 1, Put("key", "committed")))
	require.Equal(t, discardedID.Version, committedID.Version)
	require.Less(t, discardedID.Term, committedID.Term)
	isolation.Remove()
	s.requireStatus(discardedID, transaction.StatusInvalid)

	s.requireResult(transaction.ConditionFailed, s.leader.SubmitRequests(NewRequest("a", 2, IfID("key", discardedID), Put("key", "stale"))))
	s.requireResult(transaction.Committed, s.leader.SubmitRequests(NewRequest("b", 2, IfID("key", committedID), Put("key", "current"))))
	s.requireValue("key", "current")
	s.CheckInvariants()
}

// A refusal that a pending write caused is rolled back with that write.
func TestH08RefusalFromSpeculativeState(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	proposals, isolation := s.watchProposals(s.leader, s.successor), s.IsolateNodes(s.leader)
	pendingID := s.acceptRequest(s.leader, NewRequest("a", 1, Put("key", "pending")))
	conditional := s.leader.SubmitRequests(NewRequest("b", 1, IfAbsent("key"), Put("key", "second")))
	s.requireUnanswered("while the write that caused it is uncommitted", conditional)
	require.Zero(t, s.waitForDecisions(proposals, 2)[1].ID, "expected a speculative refusal")

	s.replaceIsolatedLeader()
	isolation.Remove()
	s.requireResult(transaction.Committed, conditional)
	s.requireStatus(pendingID, transaction.StatusInvalid)
	s.requireValue("key", "second")
	s.CheckInvariants()
}

// A deposed leader with no speculative write answers neither a refusal nor a
// read from its outdated store.
func TestH09AnswerFromStaleCommittedState(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	proposals, isolation := s.watchProposals(s.leader, s.successor), s.IsolateNodes(s.leader)
	s.leader.PauseProcess()
	s.replaceIsolatedLeader()
	s.successor.CommitRequests(NewRequest("a", 1, Put("counter", "1")))
	s.leader.ResumeProcess()

	conditional := s.leader.SubmitRequests(NewRequest("b", 1, IfValue("counter", "1"), Put("other", "1")))
	read := s.leader.ReadKeys("counter")
	s.requireUnanswered("on a deposed leader", conditional)
	require.True(t, s.leader.IsLeader())
	require.Zero(t, s.waitForDecisions(proposals, 1)[0].ID, "expected a speculative refusal")
	require.False(t, read.IsDone())

	isolation.Remove()
	s.requireResult(transaction.Committed, conditional)
	page, err := read.WaitForPage()
	require.NoError(t, err)
	require.Equal(t, "1", string(page.Items[0].Value))
	s.CheckInvariants()
}

// A multi-key transaction fails its last condition between two transactions of
// the same batch that use its keys.
func TestH10FailedTransactionSharesKeysWithItsBatch(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	proposals := s.watchProposals(s.leader, s.successor)
	group := s.leader.SubmitRequests(
		NewRequest("a", 1, Put("counter", "1")),
		NewRequest("a", 2, IfValue("counter", "1"), IfExists("absent"), Put("counter", "refused"), Put("other", "refused")),
		NewRequest("a", 3, IfValue("counter", "1"), IfAbsent("other"), Put("counter", "2")),
	)
	decisions := s.waitForDecisions(proposals, 3)
	require.Equal(t, decisions[0].logIndex, decisions[2].logIndex)

	last := s.requireResult(transaction.Committed, group)
	require.Equal(t, transaction.Result{Code: transaction.ConditionFailed, ConditionIndex: 1, RefusedAt: group.Results[0].ID.Version}, group.Results[1])
	require.Equal(t, group.Results[0].ID.Version+1, last.ID.Version)
	s.requireValue("counter", "2")
	s.requireValue("other", "")
	s.CheckInvariants()
}

// Discarded records cross chunk boundaries and a snapshot point, and their WAL
// write completes only after the rollback. They affect no file.
func TestH16BookkeepingAfterRollback(t *testing.T) {
	t.Parallel()
	const snapshotInterval, requestCount = 20, 30
	s := startLeaderScript(t, Config{SnapshotInterval: snapshotInterval, ChunkSizeBytes: 4 << 10})
	createRequests := func(clientID string, valueBytes int) (requests []transaction.Request) {
		for number := uint64(1); number <= requestCount; number++ {
			requests = append(requests, NewRequest(clientID, number, Put("key", strings.Repeat(clientID, valueBytes))))
		}
		return requests
	}
	chunks := s.leader.GetReplica().GetChunks()
	lastID, epoch := chunks.GetLastID(), s.leader.GetStatus().RollbackEpoch
	proposals, isolation := s.watchProposals(s.leader, s.successor), s.IsolateNodes(s.leader)
	s.leader.HoldCompletions(stage.Log)
	s.requireResult(transaction.Accepted, s.leader.SubmitWithOptions(SubmitOptions{WaitAccepted: true}, createRequests("a", 500)...))
	discardedID := s.waitForDecisions(proposals, requestCount)[requestCount-1].ID
	require.Greater(t, discardedID.Version, ledger.Version(snapshotInterval))

	s.replaceIsolatedLeader()
	isolation.Remove()
	s.RunUntil("the old leader has rolled back", func() bool { return s.leader.GetStatus().RollbackEpoch > epoch })
	require.Positive(t, s.leader.CountPendingCompletions(stage.Log))
	require.Equal(t, lastID, chunks.GetLastID())
	require.Empty(t, s.leader.listSnapshotFiles().Manifests)

	s.leader.ReleaseCompletions(stage.Log)
	s.successor.CommitRequests(createRequests("b", 200)...)
	s.requireStatus(discardedID, transaction.StatusInvalid)
	s.CheckInvariants()
	require.Positive(t, s.Coverage["sealed chunk"])
	require.Positive(t, s.Coverage["snapshot point"])
}

// The first of two pending writes of a key is applied. The second has committed,
// but only the speculative layer has it.
func TestEvictionKeepsUnappliedWrite(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	s.leader.HoldStage(stage.Apply)
	firstID := s.requireResult(transaction.Committed, s.leader.SubmitRequests(NewRequest("a", 1, Put("counter", "1")))).ID
	s.requireResult(transaction.Committed, s.leader.SubmitRequests(NewRequest("a", 2, Put("counter", "2"))))
	for s.leader.GetStatus().Committed.Version < firstID.Version {
		s.leader.RunNextTask(stage.Apply)
		s.RunFor(answerWindow)
	}
	require.Equal(t, firstID, s.leader.GetStatus().Committed)

	s.requireResult(transaction.Committed, s.leader.SubmitRequests(NewRequest("a", 3, IfValue("counter", "2"), Put("counter", "3"))))
	s.CheckInvariants()
}

// A write is applied between a prefetch of its key and the evaluation.
func TestEvictionKeepsWriteThatPrefetchMissed(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	s.leader.HoldStage(stage.Apply)
	missedID := s.leader.CommitRequests(NewRequest("a", 1, Put("counter", "1")))
	suspended := s.suspendAfterPrefetch(SubmitOptions{}, NewRequest("b", 1, IfValue("counter", "0"), Put("counter", "lost update")))
	s.leader.ReleaseStage(stage.Apply)
	s.RunUntil("the write is applied", func() bool { return s.leader.GetStatus().Committed == missedID })

	s.leader.DeliverNextCompletion(stage.Prefetch)
	s.RunFor(answerWindow)
	require.Zero(t, s.leader.CountPendingCompletions(stage.Prefetch), "the prefetch was repeated")
	s.requireResult(transaction.ConditionFailed, suspended)
	s.CheckInvariants()
}

// A follower has the leader's read index, but has not applied it.
func TestReadWaitsUntilReadIndexIsApplied(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	s.successor.HoldStage(stage.Apply)
	s.leader.CommitRequests(NewRequest("a", 1, Put("counter", "1")))
	confirmations := s.WatchMessages(To(s.successor), OfType(raftpb.MsgReadIndexResp))
	read := s.successor.ReadKeys("counter")
	s.RunFor(answerWindow)
	require.True(t, confirmations.HasMatched())
	require.False(t, read.IsDone())

	s.successor.ReleaseStage(stage.Apply)
	page, err := read.WaitForPage()
	require.NoError(t, err)
	require.Equal(t, "1", string(page.Items[0].Value))
	s.CheckInvariants()
}
