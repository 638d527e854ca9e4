package replica

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

// Under light load the regular flush points are hours apart, and until one the
// WAL and the memtable only grow. So the leader adds flush points through the
// log, and an idle replica then drops its WAL. Under heavy load neither happens.
const (
	maxFlushInterval = 10 * time.Second
	// A replica that has applied nothing for idleDelay is idle.
	idleDelay = 3 * time.Second
)

type walTruncationState struct {
	appliedAt time.Time
	// flushIndex and flushAt are those of the last flush point, durable or not.
	flushIndex cluster.LogIndex
	flushAt    time.Time
	// Each action waits for idleDelay before it is tried again.
	nextRequestAt, nextShrinkAt time.Time
}

func (r *Replica) isIdle() bool {
	return r.now.Sub(r.walTruncation.appliedAt) >= idleDelay
}

// requestFlushIfDue runs on a leader with an active sequencer. While a member
// lacks the last flush point, another one would free no WAL.
func (r *Replica) requestFlushIfDue() {
	state := &r.walTruncation
	isDue := r.isIdle() || r.now.Sub(state.flushAt) >= maxFlushInterval
	if !isDue || r.now.Before(state.nextRequestAt) || r.applied.Log.Index == state.flushIndex {
		return
	}
	if r.consensus.GetReplicatedIndex() >= state.flushIndex && r.log.IsOversized() {
		state.nextRequestAt = r.now.Add(idleDelay)
		r.sequencer.RequestFlush()
	}
}

// GetLogStartIndex returns the index before the first entry of the WAL. Any goroutine may call it until Close.
func (r *Replica) GetLogStartIndex() cluster.LogIndex {
	firstIndex, _ := r.log.FirstIndex()
	return cluster.LogIndex(firstIndex - 1)
}

// ScrubLog drops the damaged WAL segments whose entries the store holds. Any goroutine may call it until Close.
func (r *Replica) ScrubLog(throttle pacing.Throttle) error {
	return r.log.ScrubSummarizedSegments(r.store.GetDurableIndex(), throttle.WaitForBytes)
}

// isDurableInStore implements wal.Options.IsDurableInStore. A peer cannot copy a damaged store, so it needs the WAL.
func (r *Replica) isDurableInStore(index cluster.LogIndex) bool {
	return !r.isStoreUntrusted.Load() && r.store.GetDamage() == nil && index <= r.store.GetDurableIndex()
}

// verifyStoreFiles implements wal.Options.VerifyStore. It is not rate-limited, since writes may be waiting for the lagging peer.
func (r *Replica) verifyStoreFiles() error {
	err := r.store.VerifyCopiedFiles(func(int) error {
		if r.isVerificationCanceled.Load() {
			return context.Canceled
		}
		return nil
	})
	if err != nil {
		r.options.Logger.Error("keeping an unreadable log segment, since the verification of the store failed", "error", err)
	}
	return err
}

// shrinkLogIfIdle drops the WAL once the store and every member hold all of it.
func (r *Replica) shrinkLogIfIdle() {
	state := &r.walTruncation
	if !r.isIdle() || r.now.Before(state.nextShrinkAt) || r.applier.pendingFlushes > 0 || r.applier.unconfirmedCount > 0 {
		return
	}
	index := state.flushIndex
	if r.consensus.GetLastPosition().Index == index && r.consensus.GetReplicatedIndex() >= index && r.log.IsOversized() {
		state.nextShrinkAt = r.now.Add(idleDelay)
		r.options.Scheduler.Schedule(stage.Log, func() stage.Event { return stage.ReportError(r.log.Shrink(index)) })
	}
}
