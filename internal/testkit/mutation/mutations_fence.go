package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// The fence checks back each other. Each chain below removes one more check
// per entry, and the expected failure moves from a detected condition, to a
// stopped replica, to a wrong result.
func init() {
	const (
		testF1 = "TestF1ReadInOneTermAndVersionInTheNext"
		testH6 = "TestH06EvaluationBeforeInheritedLogIsApplied"
	)
	var (
		removePrefetchFence = replaceText("replication/sequencer/prefetch.go", "attempt.fence != s.fence", "s.speculation == nil")
		// The first call remains, since it gives the fence its term. The blank assignment keeps an import in use.
		removeElectionRollback = replaceText("replication/replica/loop.go", "if state.Term != previous.Term || (state.Role == cluster.RoleLeader) != (previous.Role == cluster.RoleLeader) {",
			"if _, _ = previous, cluster.RoleLeader; !r.sequencer.IsActive() {")
		removeProposeTermCheck     = replaceText("replication/consensus/node.go", " || n.state.Term != term {", " {")
		removeProposeErrorRollback = replaceText("replication/replica/sequencing.go", "\"error\", err)\n\t\tr.rollBack()", "\"error\", err)")
		removeApplyTermCheck       = replaceText("storage/store/apply.go", "case batch.Term != position.Term:", "case false:")
		removeApplyVersionCheck    = replaceText("storage/store/apply.go", "case batch.FirstVersion != applied.LastID.Version+1:", "case false:")
		removeApplyRecordIDCheck   = replaceText("storage/store/apply.go", "case record.ID != expectedID:", "case false:")
		activateBeforeApply        = replaceText("replication/replica/sequencing.go", "r.applied.Log != r.consensus.GetLastPosition()", "false")
		proposeDuringTransfer      = replaceText("replication/replica/sequencing.go", "!r.observed.Transferring)", "true)")
	)
	registerMutations(
		newSimulationMutation("fence/prefetch", "TestH01ReadAndAllocationInDifferentTerms/leader", `reads stale="1"`,
			removePrefetchFence),
		newSimulationMutation("fence/prefetch-after-reelection", "TestH02LeadershipABA", "P1: condition 0 of",
			removePrefetchFence),
		newSimulationMutation("fence/rollback-epoch", "TestH04RollbackWithinOneTerm", "a prefetch of the previous rollback epoch was evaluated",
			replaceText("replication/sequencer/prefetch.go", "attempt.fence != s.fence", "attempt.fence.Term != s.fence.Term")),

		newSimulationMutation("fence/propose-term", "TestProposeRefusesBatchOfAnotherTerm", "Propose accepted a batch of an earlier term",
			removeProposeTermCheck),
		newApplyCheckMutation("fence/apply-term", removeApplyTermCheck),
		newApplyCheckMutation("fence/apply-first-version", removeApplyVersionCheck),

		newSimulationMutation("fence/election-rollback", testF1, "the invariants hold, but Propose had to refuse a batch",
			removeElectionRollback),
		newSimulationMutation("fence/election-rollback+propose-term", testF1, "batch term is",
			removeElectionRollback, removeProposeTermCheck),
		newSimulationMutation("fence/election-rollback+propose-term+apply-term", testF1, "P2: a node reported",
			removeElectionRollback, removeProposeTermCheck, removeApplyTermCheck, removeApplyRecordIDCheck),
		// As in CCF, replication refuses the stale term after the write was applied.
		newSimulationMutation("F1/no-rollback", testF1, "F1: a connected leader accepted 4 dependent writes and replicated 0",
			removeElectionRollback, removeProposeErrorRollback),

		newSimulationMutation("rollback/waiter-survives", "TestH12WaiterOfOverwrittenIndex", "result is committed, expected condition_failed",
			removeElectionRollback),
		newSimulationMutation("rollback/nothing-discarded", "TestH03TermChangeThatDiscardsNothing", "batch first version is",
			replaceText("replication/sequencer/sequencer.go", "\ts.speculation = nil",
				"\tif s.speculation != nil && len(s.speculation.uncommitted) == 0 {\nreturn\n}\ns.speculation = nil")),
		newSimulationMutation("rollback/propose-during-transfer", "TestH04AbortedTransferUnderLoad", "the invariants hold, but Raft dropped a proposal",
			proposeDuringTransfer),
		newSimulationMutation("rollback/propose-during-transfer+no-rollback", "TestH04AbortedTransferUnderLoad", "batch first version is",
			proposeDuringTransfer, removeProposeErrorRollback),

		newSimulationMutation("activation/before-apply", testH6, "batch first version is",
			activateBeforeApply),
		newSimulationMutation("activation/before-apply+apply-first-version", testH6, "result is condition_failed before the inherited log is applied",
			activateBeforeApply, removeApplyVersionCheck),

		newSimulationMutation("F2/speculative-sizes", "TestF2RollbackAtEachPositionOfBatch/positions_0_mod_25", "P3: ledger directory holds",
			recordSizesSpeculatively...),
		newSimulationMutation("F2/speculative-sizes-one-rollback", "TestH16BookkeepingAfterRollback", "P3: ledger directory holds",
			recordSizesSpeculatively...),
	)
}

// recordSizesSpeculatively adds what this design omits and CCF has: the leader
// queues each record's size at speculative apply, with no version and no fence,
// and the chunk boundaries consume that queue. Without a rollback, each queued
// size is that of its record, and the boundaries are correct.
var recordSizesSpeculatively = []overlay.Replacement{
	replaceText("storage/chunkstore/store.go", "type Store struct {", "type Store struct {\nQueuedSizes []int\nexcessBytes int"),
	replaceText("storage/chunkstore/store.go", "case !builder.HasCapacity(len(frame)):", "case !s.consumeQueuedSize(builder, len(frame)):"),
	replaceText("storage/chunkstore/store.go", "type unsealedChunk struct {", `
func (s *Store) consumeQueuedSize(builder *ledger.ChunkBuilder, frameBytes int) (hasCapacity bool) {
	if len(s.QueuedSizes) > 0 {
		s.excessBytes += s.QueuedSizes[0] - frameBytes
		s.QueuedSizes = s.QueuedSizes[1:]
	}
	if hasCapacity = builder.HasCapacity(frameBytes + max(s.excessBytes, 0)); !hasCapacity {
		s.excessBytes = 0
	}
	return hasCapacity
}

type unsealedChunk struct {`),
	replaceText("replication/replica/replica.go", "r.consensus.Propose,", "r.queueSizesAndPropose,"),
	replaceText("replication/replica/apply.go", "type applier struct {", `
func (r *Replica) queueSizesAndPropose(term ledger.Term, payload []byte) (cluster.LogIndex, error) {
	var batch transaction.Batch
	if err := batch.Decode(payload); err != nil {
		return 0, err
	}
	for frames := batch.Frames; len(frames) > 0; {
		frameBytes, err := ledger.GetFrameSize(frames)
		if err != nil {
			return 0, err
		}
		r.chunks.QueuedSizes, frames = append(r.chunks.QueuedSizes, frameBytes), frames[frameBytes:]
	}
	return r.consensus.Propose(term, payload)
}

type applier struct {`),
}

// newApplyCheckMutation returns a mutation after which the store accepts a diverged entry.
func newApplyCheckMutation(name string, edit overlay.Replacement) mutation {
	return mutation{
		name: name, edits: []overlay.Replacement{edit},
		packagePath: "./internal/storage/store", test: "TestDivergedEntryChangesNothing", expectedFailure: "in chain but got nil",
	}
}
