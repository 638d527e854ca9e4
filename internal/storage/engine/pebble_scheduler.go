package engine

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const grantRetryDelay = 100 * time.Millisecond

// compactionScheduler is Pebble's default scheduler without its permanent
// 100 ms ticker, which is half of an idle node's CPU time. The ticker notices
// that more concurrent compactions are allowed, so it is needed only while a
// compaction waits.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	isRetryPending, isUnregistered atomic.Bool
}

func newCompactionScheduler() *compactionScheduler {
	return &compactionScheduler{ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	isGranted, handle := s.ConcurrencyLimitScheduler.TrySchedule()
	if !isGranted && !s.isUnregistered.Load() && !s.isRetryPending.Swap(true) {
		time.AfterFunc(grantRetryDelay, s.retryGrant)
	}
	return isGranted, handle
}

// retryGrant returns an unused grant, which passes it to the waiting compaction.
func (s *compactionScheduler) retryGrant() {
	if s.isRetryPending.Store(false); s.isUnregistered.Load() {
		return
	}
	if isGranted, handle := s.TrySchedule(); isGranted {
		handle.Done()
	}
}

func (s *compactionScheduler) Unregister() {
	s.isUnregistered.Store(true)
	s.ConcurrencyLimitScheduler.Unregister()
}
