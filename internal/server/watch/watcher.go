package watch

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"hubbard.example/ledgerkv/ledger"
)

// ErrClosed is the cause of a watcher that its owner closed.
var ErrClosed = errors.New("watcher is closed")

// Watcher is one client's position in the ledger, and its queue of events.
type Watcher struct {
	hub      *Hub
	selector *selector
	ctx      context.Context
	cancel   context.CancelCauseFunc
	// signal announces a change of queue or isProgressDue.
	signal chan struct{}
	// hasSent is set by RecordSend, until the next progress interval.
	hasSent atomic.Bool

	// Guarded by hub.mutex.
	index    int // in hub.watchers
	position ledger.TransactionID
	// queue holds encoded events, which other watchers of the selector share.
	queue [][]byte
	// unsentBytes counts queue and takenBytes, which the owner is sending.
	unsentBytes, takenBytes int
	// buffers holds the memory of the unsent events. The first takenBufferCount are those of takenBytes.
	buffers          []*eventBuffer
	takenBufferCount int
	// isProgressDue is set at each progress interval, until the owner takes events.
	isProgressDue bool
	// isStalled is set if the owner neither took nor sent events during the last progress interval.
	isStalled bool
	// lastTurn orders the watchers that are behind, for round-robin service.
	lastTurn uint64
}

// GetContext returns a context that ends with the watcher. Its cause says why.
func (w *Watcher) GetContext() context.Context {
	return w.ctx
}

// Close ends the watcher with cause, unless it has ended. Any goroutine may call it.
func (w *Watcher) Close(cause error) {
	w.hub.mutex.Lock()
	defer w.hub.mutex.Unlock()
	w.hub.removeWatcherLocked(w, cause)
}

// TakeEvents waits for events and returns them as slices of whole events, which the caller
// must not modify. The call states that the previous ones are sent, and that their memory may be reused.
func (w *Watcher) TakeEvents() ([][]byte, error) {
	for {
		if events, err := w.pollEvents(); len(events) > 0 || err != nil {
			return events, err
		}
		select {
		case <-w.signal:
		case <-w.ctx.Done():
		}
	}
}

// RecordSend states that the client has accepted a part of the taken events, and so is not stalled.
func (w *Watcher) RecordSend() {
	w.hasSent.Store(true)
}

func (w *Watcher) pollEvents() ([][]byte, error) {
	w.hub.mutex.Lock()
	defer w.hub.mutex.Unlock()
	if err := context.Cause(w.ctx); err != nil {
		return nil, err
	}
	if w.takenBytes > 0 {
		w.hub.releaseBytesLocked(w, w.takenBytes, w.takenBufferCount)
	}
	events := w.queue
	w.queue, w.takenBytes, w.takenBufferCount = nil, w.unsentBytes, len(w.buffers)
	if w.isProgressDue {
		// The position may have passed a fence since the progress became due, and the watcher must be able to resume on the successor.
		if w.isProgressDue = false; !w.hub.source.IsFenced() {
			events = append(events, encodeProgress(w.position))
		}
	}
	return events, nil
}

func encodeProgress(position ledger.TransactionID) []byte {
	return fmt.Appendf(nil, "id: %s\nevent: progress\ndata: {\"transaction_id\":\"%[1]s\"}\n\n", position)
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
