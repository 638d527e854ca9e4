package replica

import (
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/storage/store"
)

// Every replica reaches a flush point at the same moment. Under load they take
// turns, so that a majority is never slowed by flushing at once.
const (
	// Flushes less frequent than this are too rare to affect the tail.
	maxStaggeredInterval = 5 * time.Second
	// A replica that applies nothing for flushIdleDelay flushes at once.
	flushIdleDelay = 20 * time.Millisecond
)

// flushTimer delays at most one flush.
type flushTimer struct {
	delayed   *store.Flush
	reachedAt time.Time
	turnAt    time.Time
	idleAt    time.Time
}

// addFlushPoint gives each member an equal part of the time to the next flush point.
func (r *Replica) addFlushPoint(flush *store.Flush) {
	r.startDelayedFlush()
	timer := &r.flushTimer
	interval := r.now.Sub(timer.reachedAt)
	timer.delayed, timer.reachedAt, timer.turnAt = flush, r.now, r.now
	if memberIDs := r.genesis.GetMemberIDs(); interval < maxStaggeredInterval && r.applier.pendingFlushes == 0 {
		timer.turnAt = r.now.Add(interval / time.Duration(len(memberIDs)+1) * time.Duration(slices.Index(memberIDs, r.nodeID)))
	}
}

func (r *Replica) advanceFlushTimer() {
	if timer := &r.flushTimer; timer.delayed != nil && r.now.Before(timer.turnAt) && r.now.Before(timer.idleAt) {
		r.wakeBy(timer.turnAt)
		r.wakeBy(timer.idleAt)
	} else {
		r.startDelayedFlush()
	}
}

func (r *Replica) startDelayedFlush() {
	if flush := r.flushTimer.delayed; flush != nil {
		r.flushTimer.delayed = nil
		r.scheduleFlush(flush)
	}
}
