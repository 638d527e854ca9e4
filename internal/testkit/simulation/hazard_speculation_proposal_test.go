package simulation

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/replication/sequencer"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/internal/testkit/simulation/memdisk"
	"hubbard.example/ledgerkv/ledger"
)

// A replica never sees raft.ErrProposalDropped: it sets no limit on uncommitted
// bytes, and does not propose during a transfer. The tests of H4 and H5
// therefore inject that error through the sequencer's Propose option.

// manualScheduler holds tasks until runTasks.
type manualScheduler struct{ tasks []stage.Task }

func (m *manualScheduler) Schedule(_ stage.Stage, task stage.Task) {
	m.tasks = append(m.tasks, task)
}

// runTasks runs the held tasks and their completions.
func (m *manualScheduler) runTasks(t *testing.T) {
	t.Helper()
	tasks := m.tasks
	m.tasks = nil
	for _, task := range tasks {
		if completion := task(); completion != nil {
			require.NoError(t, completion())
		}
	}
}

// sequencerScript is a Sequencer over the store of an idle cluster, with its own log.
type sequencerScript struct {
	manualScheduler
	t         *testing.T
	sequencer *sequencer.Sequencer
	term      ledger.Term
	base      sequencer.Base

	proposeError error
	// offered holds every batch that was passed to Propose, also the dropped ones.
	offered []transaction.Batch
	replies []forward.Reply
}

func startSequencerScript(t *testing.T) *sequencerScript {
	t.Helper()
	idle := startLeaderScript(t, Config{NodeCount: 3})
	committed := idle.leader.GetReplica().GetStore()
	position := committed.GetPosition()
	s := &sequencerScript{
		t: t, term: position.Log.Term,
		base: sequencer.Base{Index: position.Log.Index, LastVersion: position.LastID.Version, Time: position.Time, Digest: position.Digest},
	}
	s.sequencer = sequencer.New(sequencer.Options{
		Genesis: idle.Genesis, Committed: committed, Scheduler: s, Propose: s.proposeBatch,
		Reply: func(_ ledger.NodeID, reply forward.Reply) { s.replies = append(s.replies, reply) },
	})
	s.restartSpeculation()
	return s
}

func (s *sequencerScript) proposeBatch(_ ledger.Term, payload []byte) (cluster.LogIndex, error) {
	var batch transaction.Batch
	require.NoError(s.t, batch.Decode(payload))
	s.offered = append(s.offered, batch)
	return s.base.Index + 1, s.proposeError
}

// restartSpeculation does what a replica does after an error from Advance.
func (s *sequencerScript) restartSpeculation() {
	s.proposeError = nil
	s.sequencer.RollBack(s.term)
	s.sequencer.Activate(s.base)
}

func (s *sequencerScript) advanceSequencer() error {
	if s.sequencer.IsActive() {
		s.sequencer.ReleaseCommittedBatches(s.base.Index)
	}
	_, err := s.sequencer.Advance(startTime, s.base.Time, s.base.Index, true)
	return err
}

// startPrefetch enqueues request, which waits for acceptance. Its correlation ID is its request number.
func (s *sequencerScript) startPrefetch(request transaction.Request) error {
	s.sequencer.Enqueue(1, []forward.Request{{
		CorrelationID: forward.CorrelationID{Submission: request.Number}, WaitAccepted: true,
		ClientID: request.ClientID, Number: request.Number, Content: request.AppendContent(nil),
	}})
	return s.advanceSequencer()
}

// proposeRequest takes request through prefetch, evaluation and Propose.
func (s *sequencerScript) proposeRequest(request transaction.Request) error {
	require.NoError(s.t, s.startPrefetch(request))
	s.runTasks(s.t)
	return s.advanceSequencer()
}

// Raft drops a proposal, and the node remains the leader of the same term.
func TestH04RollbackWithinOneTerm(t *testing.T) {
	t.Parallel()
	s := startSequencerScript(t)
	s.proposeError = raft.ErrProposalDropped
	require.NoError(t, s.startPrefetch(NewRequest("a", 1, Put("dropped", "1"))))
	s.runTasks(t)
	require.ErrorIs(t, s.startPrefetch(NewRequest("a", 2, Put("suspended", "1"))), raft.ErrProposalDropped)
	require.Len(t, s.tasks, 1, "expected a prefetch in progress")

	s.restartSpeculation()
	require.NoError(t, s.proposeRequest(NewRequest("a", 3, IfExists("dropped"), Put("dependent", "1"))))
	require.Len(t, s.offered, 2)
	dropped, next := s.offered[0], s.offered[1]
	require.Equal(t, dropped.Term, next.Term)
	require.Equal(t, dropped.FirstVersion, next.FirstVersion)
	require.Len(t, next.Decisions, 1, "a prefetch of the previous rollback epoch was evaluated")
	require.Zero(t, next.Decisions[0].Outcome.ID, "a condition on the dropped write holds")
}

// Raft would drop a proposal during a transfer. Here the transfer is aborted,
// and the requests that arrived meanwhile commit in the same term.
func TestH04AbortedTransferUnderLoad(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	term := s.leader.GetStatus().Term
	transfers := s.DropMessages(OfType(raftpb.MsgTimeoutNow))
	s.leader.HoldStage(stage.Apply)
	s.leader.CommitRequests(NewRequest("a", 1, Put("counter", "1")))
	s.RunUntil("the stalled leader has started a transfer", transfers.HasMatched)
	s.leader.ReleaseStage(stage.Apply)
	var submissions []*Submission
	for _, node := range s.Nodes {
		submissions = append(submissions, node.SubmitRequests(NewRequest(node.String(), 1, Put("key", node.String()))))
	}
	s.requireUnanswered("during a transfer", submissions...)
	require.True(t, s.leader.GetStatus().Transferring)

	for _, submission := range submissions {
		require.Equal(t, term, s.requireResult(transaction.Committed, submission).ID.Term)
	}
	s.CheckInvariants()
	require.Zero(t, s.Coverage[droppedProposalEvent], "the invariants hold, but Raft dropped a proposal")
}

// The ID of a dropped proposal is allocated again, and disclosed only then.
func TestH05TransactionIDReuseWithinOneTerm(t *testing.T) {
	t.Parallel()
	s := startSequencerScript(t)
	s.proposeError = raft.ErrProposalDropped
	require.ErrorIs(t, s.proposeRequest(NewRequest("a", 1, Put("key", "dropped"))), raft.ErrProposalDropped)
	s.restartSpeculation()
	require.NoError(t, s.proposeRequest(NewRequest("a", 2, Put("key", "proposed"))))
	id := s.offered[0].Decisions[0].Outcome.ID
	require.Equal(t, id, s.offered[1].Decisions[0].Outcome.ID)

	expected := forward.Reply{CorrelationID: forward.CorrelationID{Submission: 2}, Result: transaction.Result{Code: transaction.Accepted, ID: id}}
	require.Equal(t, []forward.Reply{expected}, s.replies, "ID %v was disclosed for a dropped proposal", id)
}

// The second fence check alone. In a replica, the rollback at a term change precedes it.
func TestProposeRefusesBatchOfAnotherTerm(t *testing.T) {
	t.Parallel()
	log, recovery, err := wal.Open(wal.Options{FS: memdisk.New(), Directory: "/wal"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	syncMarker, err := rejoin.OpenSyncMarker(memdisk.New(), syncMarkerPath, "boot")
	require.NoError(t, err)
	var scheduler manualScheduler
	node, err := consensus.NewNode(consensus.Options{
		Detector: detector.New(detector.Options{NodeID: 1}, startTime),
		NodeID:   1, Membership: (&ledger.Genesis{Members: []ledger.Member{{ID: 1}}}).GetMembership(), Log: log, Recovery: recovery, SyncMarker: syncMarker, OnJoined: func() error { return nil },
		Clock: ledgerclock.New(1, 0), Applied: cluster.GenesisPosition, Apply: func([]*raftpb.Entry) {},
		Scheduler: &scheduler, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	}, startTime)
	require.NoError(t, err)
	for elapsed := time.Duration(0); node.GetState().Role != cluster.RoleLeader; elapsed += time.Millisecond {
		require.Less(t, elapsed, WaitTimeout, "timeout while waiting until the only member leads")
		node.SetTime(startTime.Add(elapsed), 0, 0)
		node.CheckTimers()
		scheduler.runTasks(t)
		node.DrainReady()
	}

	term, lastPosition := node.GetState().Term, node.GetLastPosition()
	_, err = node.Propose(term-1, []byte("stale"))
	require.ErrorIs(t, err, consensus.ErrNotLeader, "Propose accepted a batch of an earlier term")
	index, err := node.Propose(term, []byte("current"))
	require.NoError(t, err)
	require.Equal(t, lastPosition.Index+1, index)
}
