package replica

import (
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
)

// advanceLedgerWrites moves buffered records to their file, and seals complete chunks.
func (r *Replica) advanceLedgerWrites() {
	state := &r.applier
	if state.ledgerWriteAt.IsZero() || state.isWritingLedger {
		return
	}
	if r.now.Before(state.ledgerWriteAt) {
		// Under load, another event causes a round before this timer does.
		r.wakeBy(state.ledgerWriteAt.Add(ledgerWriteDelay))
		return
	}
	write := r.chunks.WriteBuffered
	if state.unwrittenBytes >= chunkstore.WritebackBytes {
		write, state.unwrittenBytes = r.chunks.StartWriteback, 0
	}
	state.ledgerWriteAt, state.isWritingLedger = time.Time{}, true
	// The Apply stage shares a thread with the loop, which would wait for the write and for the hashes of the attestation.
	r.options.Scheduler.Schedule(stage.Maintenance, func() stage.Event {
		if err := write(); err != nil {
			return stage.ReportError(err)
		}
		return stage.NewEvent(func() { state.isWritingLedger = false })
	})
	r.sealChunks()
}

func (r *Replica) sealChunks() {
	if r.applier.sealing || !r.chunks.NeedsSync() {
		return
	}
	r.applier.sealing = true
	r.scheduleDurableWrite(r.chunks.Sync, func() {
		r.applier.sealing = false
		r.sealChunks()
	})
}

// scheduleFlush makes a flush point durable. The ledger goes first, then the
// store, and only then may the WAL drop the entries that both now hold.
func (r *Replica) scheduleFlush(flush *store.Flush) {
	position := flush.GetPosition()
	r.applier.pendingFlushes++
	r.walTruncation.flushIndex, r.walTruncation.flushAt = position.Log.Index, r.now
	r.scheduleDurableWrite(func() error {
		if err := r.chunks.Sync(); err != nil {
			return err
		}
		root, err := r.chunks.GetRootHash(position.LastID.Version)
		if err != nil {
			return err
		}
		return r.store.WriteFlush(flush, root)
	}, func() {
		r.applier.pendingFlushes--
		r.confirmApplied()
		if r.applier.unconfirmedCount > 0 {
			// Raft reads the entries that it takes for unapplied. A pending flush trims instead.
			return
		}
		replicatedIndex, heldIndex := r.consensus.GetReplicatedIndex(), r.updateHeldIndex(position.Log.Index)
		r.options.Scheduler.Schedule(stage.Maintenance, func() stage.Event {
			if sizeBytes := r.log.GetSizeBytes(); sizeBytes > r.options.WALRetentionBytes && !r.options.HasSpaceForWAL(sizeBytes) {
				heldIndex = 0
			}
			r.log.SetHeldIndex(heldIndex)
			return stage.ReportError(r.log.Trim(position.Log.Index, replicatedIndex, r.options.WALRetentionBytes))
		})
	})
}

// scheduleDurableWrite runs write on the Flush stage, unless an earlier one
// failed, and then onDurable on the loop.
func (r *Replica) scheduleDurableWrite(write func() error, onDurable func()) {
	r.options.Scheduler.Schedule(stage.Flush, func() stage.Event {
		if r.applier.flushFailure == nil {
			r.applier.flushFailure = write()
		}
		if err := r.applier.flushFailure; err != nil {
			return stage.ReportError(fmt.Errorf("make committed data durable: %w", err))
		}
		return stage.NewEvent(onDurable)
	})
}
