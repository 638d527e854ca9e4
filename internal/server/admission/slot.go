package admission

import (
	"context"
	"time"
)

// turnDuration is how long a Slot is held before it goes to a waiter.
const turnDuration = 2 * time.Millisecond

// Slot is one goroutine's claim on a unit of Workers or RemoteReaders. The zero
// value holds nothing. Its owner waits for no other resource but StoreReads.
type Slot struct {
	// client is nil while the slot is not held.
	client     *Client
	resource   Resource
	acquiredAt time.Time
}

// Acquire precedes each step of work. If the slot is held, and its turn is over or it
// is of another resource, Acquire first calls freeBuffers and releases it.
//
// A client is queued by the length of its last turn, so cheap reads overtake expensive ones.
func (s *Slot) Acquire(ctx context.Context, resource Resource, freeBuffers func()) error {
	if s.client != nil {
		if s.resource == resource && !s.isTurnOver() {
			return nil
		}
		freeBuffers()
		s.Release()
	}
	client := GetClient(ctx)
	if client == nil {
		return nil
	}
	if !client.controller.pools[resource].tryAcquire(1) {
		const minWeight = turnDuration / 20
		if err := client.waitForResource(ctx, resource, 1, int(max(client.lastTurn.Load(), int64(minWeight))), nil); err != nil {
			return err
		}
	}
	*s = Slot{client: client, resource: resource, acquiredAt: time.Now()}
	return nil
}

func (s *Slot) isTurnOver() bool {
	if time.Since(s.acquiredAt) < turnDuration {
		return false
	}
	_, waiterCount := s.client.controller.GetUsage(s.resource)
	return waiterCount > 0
}

// Release does nothing unless the slot is held.
func (s *Slot) Release() {
	if s.client != nil {
		s.client.lastTurn.Store(int64(time.Since(s.acquiredAt)))
		s.client.Release(s.resource, 1)
		s.client = nil
	}
}
