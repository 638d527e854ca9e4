package node

import (
	"sync"
	"time"
)

// watchdogDelay keeps the watchdog from firing together with the loop's own timer.
const watchdogDelay = time.Millisecond

// loopWatchdog calls coverStall from another goroutine while a round of the loop is overdue.
type loopWatchdog struct {
	// coverStall returns the time until its next call, or 0.
	coverStall func(stall time.Duration) time.Duration

	mutex sync.Mutex
	timer *time.Timer
	// dueAt is zero while the watchdog is stopped.
	dueAt time.Time
}

// expectRound replaces the time by which the loop should have run again.
func (w *loopWatchdog) expectRound(dueAt time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.dueAt = dueAt
	if delay := max(time.Until(dueAt), 0) + watchdogDelay; w.timer == nil {
		w.timer = time.AfterFunc(delay, w.handleTimer)
	} else {
		w.timer.Reset(delay)
	}
}

func (w *loopWatchdog) handleTimer() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if stall := time.Since(w.dueAt); stall > 0 && !w.dueAt.IsZero() {
		if interval := w.coverStall(stall); interval > 0 {
			w.timer.Reset(interval)
		}
	}
}

func (w *loopWatchdog) stopWatching() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.dueAt = time.Time{}
}
