package clientport

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// handshakeOverloadDelay is the queueing delay from which the newest handshake runs first.
const handshakeOverloadDelay = 100 * time.Millisecond

// handshakeQueue is a semaphore that serves its waiters by queueOrder.
type handshakeQueue struct {
	overloadDelay time.Duration

	mutex         sync.Mutex
	freeSlotCount int
	order         queueOrder
	waiters       list.List // of *handshakeWaiter, oldest first
}

type handshakeWaiter struct {
	enqueuedAt time.Time
	granted    chan struct{}
}

// acquireSlot holds no slot if it returns an error.
func (q *handshakeQueue) acquireSlot(ctx context.Context) error {
	q.mutex.Lock()
	if q.freeSlotCount > 0 {
		q.freeSlotCount--
		q.mutex.Unlock()
		return nil
	}
	waiter := &handshakeWaiter{enqueuedAt: time.Now(), granted: make(chan struct{})}
	element := q.waiters.PushBack(waiter)
	q.mutex.Unlock()

	select {
	case <-waiter.granted:
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	q.waiters.Remove(element)
	q.mutex.Unlock()
	select {
	case <-waiter.granted: // The grant preceded the removal.
		q.releaseSlot()
	default:
	}
	return ctx.Err()
}

func (q *handshakeQueue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	next := q.waiters.Front()
	if next == nil {
		q.freeSlotCount++
		return
	}
	if q.order.selectNewest(time.Since(next.Value.(*handshakeWaiter).enqueuedAt), q.overloadDelay) {
		next = q.waiters.Back()
	}
	close(q.waiters.Remove(next).(*handshakeWaiter).granted)
}
