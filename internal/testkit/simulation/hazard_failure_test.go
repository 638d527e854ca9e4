package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/sequencer"
	"hubbard.example/ledgerkv/internal/testkit/tier"
	"hubbard.example/ledgerkv/ledger"
)

// F1: a transaction reads under one term and resumes under a later one, on a
// leader that has discarded nothing. Without the fences its write stays applied
// with no log entry, and later writes are accepted but never replicate.
func TestF1ReadInOneTermAndVersionInTheNext(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	s.DropMessages(From(s.leader), OfKind(cluster.RequestsMessage, cluster.RelayMessage))
	staleID := s.leader.GetStatus().Committed
	staleID.Version++
	suspended := s.suspendAfterPrefetch(SubmitOptions{WaitAccepted: true}, NewRequest("a", 1, IfValue("counter", "0"), Put("counter", "1")))
	s.moveLeadership(s.successor)
	s.moveLeadership(s.leader)
	require.False(t, suspended.IsDone())
	require.Zero(t, s.Checker.CountDiscardedRecords())
	s.requireStatus(staleID, transaction.StatusInvalid)

	s.leader.ReleaseCompletions(stage.Prefetch)
	ids := []ledger.TransactionID{s.requireResult(transaction.Accepted, suspended).ID}
	for number := uint64(2); number <= 4; number++ {
		ids = append(ids, s.acceptRequest(s.leader, NewRequest("a", number, IfValue("counter", fmt.Sprint(number-1)), Put("counter", fmt.Sprint(number)))))
	}
	var unreplicatedIDs []ledger.TransactionID
	for _, id := range ids {
		if !s.Checker.IsCommitted(id) {
			unreplicatedIDs = append(unreplicatedIDs, id)
		}
	}
	require.Empty(t, unreplicatedIDs, "F1: a connected leader accepted %d dependent writes and replicated %d", len(ids), len(ids)-len(unreplicatedIDs))
	require.Equal(t, ledger.TransactionID{Term: s.leader.GetStatus().Term, Version: staleID.Version}, ids[0])
	s.requireValue("counter", "4")
	s.CheckInvariants()
	require.Zero(t, s.Coverage[droppedProposalEvent], "the invariants hold, but Propose had to refuse a batch")
	require.Equal(t, 1, s.Coverage["stale prefetch"])
}

// F2: 500 transactions are in flight, and a rollback keeps the first position
// of them, for every position from 0 to 500. Each cluster takes many rollbacks,
// so that a stray size would persist, and CheckInvariants then compares every
// chunk and snapshot manifest with a recomputation from the committed records.
func TestF2RollbackAtEachPositionOfBatch(t *testing.T) {
	tier.SkipUnlessFull(t)
	t.Parallel()
	// snapshotInterval is prime, so its points fall on varying positions.
	const clusterCount, snapshotInterval = 25, 211
	testedCount := clusterCount
	if testing.Short() {
		testedCount = 1
	}
	for first := range testedCount {
		t.Run(fmt.Sprintf("positions_%d_mod_%d", first, clusterCount), func(t *testing.T) {
			t.Parallel()
			s := startLeaderScript(t, Config{Seed: uint64(first), NodeCount: 3, ChunkSizeBytes: 4 << 10, SnapshotInterval: snapshotInterval})
			for position := first; position <= sequencer.MaxBatchRecords; position += clusterCount {
				s.rollBackAtPosition(position)
			}
			s.CheckInvariants()
			require.Greater(t, s.Coverage["sealed chunk"], 50)
			require.Greater(t, s.Coverage["snapshot point"], 20)
		})
	}
}

// rollBackAtPosition lets the leader apply 500 transactions speculatively, of
// which only the first position reach its peers, and then elects the successor.
// A log entry is replicated as a whole, so one ends at position.
func (s *leaderScript) rollBackAtPosition(position int) {
	s.t.Helper()
	requests := make([]transaction.Request, sequencer.MaxBatchRecords)
	for index := range requests {
		value := strings.Repeat("v", (position+7*index)%40)
		requests[index] = NewRequest(fmt.Sprint(position), uint64(index+1), Put(fmt.Sprint(index%8), value))
	}
	proposals := s.watchProposals(s.leader, s.successor)
	proposeRange := func(start, end int) []proposedDecision {
		if start < end {
			// After the timeout the entry node no longer resubmits the requests.
			submission := s.leader.SubmitWithOptions(SubmitOptions{Timeout: 15 * time.Millisecond}, requests[start:end]...)
			require.Equal(s.t, transaction.Timeout, submission.WaitForResult().Code)
		}
		return s.waitForDecisions(proposals, end)
	}
	acknowledgements := s.DropMessages(To(s.leader), OfType(raftpb.MsgAppResp))
	proposeRange(0, position)
	appends := s.DropMessages(From(s.leader), WithEntries())
	decisions := proposeRange(position, len(requests))
	require.False(s.t, s.Checker.IsCommitted(decisions[0].ID))
	require.Greater(s.t, decisions[len(requests)-1].ID.Version/s.Genesis.SnapshotInterval, decisions[0].ID.Version/s.Genesis.SnapshotInterval)

	s.moveLeadership(s.successor)
	for _, rule := range []*Rule{proposals, acknowledgements, appends} {
		rule.Remove()
	}
	for index, decision := range decisions {
		require.Equal(s.t, index < position, s.Checker.IsCommitted(decision.ID), "commit of transaction %d after a rollback at position %d", index, position)
	}
	s.leader, s.successor = s.successor, s.leader
}
