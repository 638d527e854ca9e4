package replica

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxPendingFlushes bounds the frozen memtables. Beyond it, Raft is not told
	// of applied entries, and soon releases no more.
	maxPendingFlushes = 2
	// ledgerWriteDelay is how long a record stays in the chunk store's buffer, or twice that on an idle node.
	ledgerWriteDelay = 5 * time.Millisecond
	// Hashing an entry of minLongApplyBytes takes several times as long as waking another thread.
	minLongApplyBytes = 128 << 10
)

type applier struct {
	// verifier is written by the Apply stage only.
	verifier     atomic.Pointer[ledger.Verifier]
	recentFrames recentFrames
	// Owned by the Apply stage.
	batch          transaction.Batch
	checkpoint     ledger.Checkpoint
	checkpointNote []byte
	clusterVersion ledger.ClusterVersion
	failure        error
	// Owned by the Flush stage.
	flushFailure error

	// Owned by the loop.
	unconfirmedCount int
	pendingFlushes   int
	ledgerWriteAt    time.Time
	unwrittenBytes   int
	sealing          bool
	isWritingLedger  bool
}

// applyResult is what one task of the Apply stage reports to the loop.
type applyResult struct {
	position   store.Position
	checkpoint ledger.Checkpoint
	verifier   *ledger.Verifier
	// memberships holds one element per handover.
	memberships []*ledger.Membership
	flushes     []*store.Flush
	signature   *signedCheckpoint
	frameBytes  int
}

func (r *Replica) scheduleApply(entries []*raftpb.Entry) {
	startedAt := r.options.Timer.StartStep()
	r.options.Scheduler.Schedule(stage.Apply, func() stage.Event {
		defer r.options.Timer.FinishStep(stage.StepApply, startedAt)
		result := &applyResult{}
		// After a failure, the tasks that were already queued change nothing.
		for _, entry := range entries {
			if r.applier.failure == nil {
				r.applier.failure = r.applyEntry(entry, result)
			}
		}
		if err := r.applier.failure; errors.Is(err, store.ErrDiverged) || errors.Is(err, chunkstore.ErrDiverged) {
			return stage.ReportError(fmt.Errorf("%w: %w", ErrDiverged, err))
		} else if err != nil {
			return stage.ReportError(err)
		}
		result.checkpoint, result.verifier = r.applier.checkpoint, r.applier.verifier.Load()
		return stage.NewEvent(func() { r.completeApply(result) })
	})
}

// applyEntry runs on the Apply stage. The store checks the batch's fence before
// anything changes, so a batch from the wrong term or version reaches no file.
func (r *Replica) applyEntry(entry *raftpb.Entry, result *applyResult) error {
	position := cluster.LogPosition{Term: ledger.Term(entry.GetTerm()), Index: cluster.LogIndex(entry.GetIndex())}
	payload, err := consensus.GetPayload(entry)
	if err != nil {
		return err
	}
	if len(payload) >= minLongApplyBytes {
		stage.StartLongApply(r.options.Scheduler)
	}
	var batch *transaction.Batch
	if len(payload) > 0 {
		batch = &r.applier.batch
		if err := batch.Decode(payload); err != nil {
			return fmt.Errorf("apply entry %s: %w", position, err)
		}
		// A flush point visits every client that was active since the last one.
		lastVersion := batch.FirstVersion + ledger.Version(batch.RecordCount) - 1
		if batch.RequestsFlush || r.store.GetGenesis().IsSnapshotVersion(lastVersion) || r.chunks.MayAppendWrite(len(batch.Frames)) {
			stage.StartLongApply(r.options.Scheduler)
		}
	}
	flush, err := r.store.ApplyEntry(position, batch)
	if err != nil {
		return err
	}
	result.position = r.store.GetPosition()
	r.history.AddState(getLookupState(&result.position))
	if flush != nil {
		result.flushes = append(result.flushes, flush)
	}
	if batch == nil {
		return nil
	}

	if err := r.applyClusterVersion(result.position.ClusterVersion); err != nil {
		return err
	}
	if err := r.chunks.AppendFrames(batch.Frames); err != nil {
		return fmt.Errorf("append versions from %d to the ledger: %w", batch.FirstVersion, err)
	}
	result.frameBytes += len(batch.Frames)
	if err := r.applyMembershipRecords(entry, result); err != nil {
		return err
	}
	if err := r.verifyCheckpoint(result.position.CheckpointNote, false); err != nil {
		return err
	}
	r.applier.recentFrames.addBatch(recentBatch{firstVersion: batch.FirstVersion, frames: batch.Frames, sizeBytes: len(payload)})
	if batch.RequestsSignature {
		result.signature, err = r.signLedger(result.position.LastID.Version)
	}
	return err
}

// verifyCheckpoint compares the ledger with the newest checkpoint record, once. isFlushed means that note belongs to a
// flush point whose root matches the ledger. It was compared before that flush, so a damaged sealed chunk is no error.
func (r *Replica) verifyCheckpoint(note []byte, isFlushed bool) error {
	if bytes.Equal(note, r.applier.checkpointNote) {
		return nil
	}
	checkpoint, err := r.applier.verifier.Load().OpenNote(note)
	if err != nil {
		return fmt.Errorf("%w: checkpoint record after version %d: %w", ErrDiverged, r.applier.checkpoint.Version, err)
	}
	if err := r.checkRoot(checkpoint, r.applier.checkpoint.Version); isFlushed && isSealedChunkDamage(err) {
		r.options.Logger.Warn("opening with a damaged chunk, which the root at the flush point covers", "error", err)
	} else if err != nil {
		return err
	}
	r.applier.checkpoint, r.applier.checkpointNote = checkpoint, note
	return nil
}

func (r *Replica) completeApply(result *applyResult) {
	r.applied, r.checkpoint = result.position, result.checkpoint
	r.ages.AddSample(r.now, r.applied.LastID.Version, 0)
	r.ages.ThinSamples(r.now, r.applied.Expiry.Retention)
	r.applyMembership(result)
	r.store.PrepareUpgrade(r.options.MinVersion.GetMinClusterVersion())
	r.walTruncation.appliedAt = r.now
	for _, flush := range result.flushes {
		r.scheduleFlush(flush)
	}
	r.applier.unconfirmedCount++
	r.confirmApplied()
	if result.signature != nil {
		r.sendSignature(result.signature)
	}
	if result.frameBytes > 0 && r.applier.ledgerWriteAt.IsZero() {
		r.applier.ledgerWriteAt = r.now.Add(r.getLedgerWriteDelay())
	}
	r.applier.unwrittenBytes += result.frameBytes
}

func (r *Replica) confirmApplied() {
	for ; r.applier.unconfirmedCount > 0 && r.applier.pendingFlushes <= maxPendingFlushes; r.applier.unconfirmedCount-- {
		r.consensus.ConfirmApplied()
	}
}
