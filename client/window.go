package client

import (
	"context"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// maxRequestSpan is the number of outcomes that the cluster retains per client.
const maxRequestSpan = transaction.RetainedOutcomeCount

// requestWindow allocates request numbers.
//
// Invariant: next-oldest <= maxRequestSpan, so later requests never evict the
// outcome of a request that is still being retried.
type requestWindow struct {
	mutex    sync.Mutex
	oldest   uint64 // the lowest number in flight, or next
	next     uint64
	inFlight [maxRequestSpan]bool
	advanced chan struct{} // closed when oldest advances; nil without waiters
}

func (w *requestWindow) initialize(firstNumber uint64) {
	w.oldest, w.next = firstNumber, firstNumber
}

// acquireNumber allocates the next number. It waits while the window is full.
func (w *requestWindow) acquireNumber(ctx context.Context, deadline time.Time) (uint64, error) {
	for {
		number, advanced := w.tryAcquireNumber()
		if advanced == nil {
			return number, nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-time.After(time.Until(deadline)):
			return 0, context.DeadlineExceeded
		}
	}
}

// tryAcquireNumber returns either a number or a channel to wait for.
func (w *requestWindow) tryAcquireNumber() (uint64, <-chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.next-w.oldest < maxRequestSpan {
		w.inFlight[w.next%maxRequestSpan] = true
		w.next++
		return w.next - 1, nil
	}
	if w.advanced == nil {
		w.advanced = make(chan struct{})
	}
	return 0, w.advanced
}

func (w *requestWindow) releaseNumber(number uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.inFlight[number%maxRequestSpan] = false
	if number != w.oldest {
		return
	}
	for w.oldest < w.next && !w.inFlight[w.oldest%maxRequestSpan] {
		w.oldest++
	}
	if w.advanced != nil {
		close(w.advanced)
		w.advanced = nil
	}
}

func (w *requestWindow) getNextNumber() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.next
}
