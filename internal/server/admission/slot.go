package admission

import (
	"context"
	"math"
	"time"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/reactor"
)

const (
	// turnDuration is how long a Slot is held before it goes to a waiter, or is charged to a limited budget.
	turnDuration = 2 * time.Millisecond
	// maxChargedTurn bounds the delay after a turn that a stalled disk or a paused process prolonged.
	maxChargedTurn = 100 * time.Millisecond
)

// Slot is one goroutine's claim on a unit of Workers or RemoteReaders. The zero
// value holds nothing. Its owner waits for no other resource but StoreReads.
type Slot struct {
	// client is nil while the slot is not held.
	client     *Client
	resource   Resource
	acquiredAt time.Time
	threadTime host.ThreadTime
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
	reactor.GetTask(ctx).Detach()
	if !client.controller.pools[resource].tryAcquire(1) {
		const minWeight = turnDuration / 20
		if err := client.waitForResource(ctx, resource, 1, int(max(client.lastTurn.Load(), int64(minWeight))), nil); err != nil {
			return err
		}
	}
	*s = Slot{client: client, resource: resource, acquiredAt: time.Now(), threadTime: client.controller.cpuMeter.readThreadTime()}
	return nil
}

func (s *Slot) isTurnOver() bool {
	if time.Since(s.acquiredAt) < turnDuration {
		return false
	}
	_, waiterCount := s.client.controller.GetUsage(s.resource)
	return waiterCount > 0 || s.resource == Workers && !math.IsInf(s.client.controller.budgets.Workers.GetRate(time.Now()), 1)
}

// Release does nothing unless the slot is held. A worker becomes available once the budget has covered its processor time.
func (s *Slot) Release() {
	client := s.client
	if client == nil {
		return
	}
	s.client = nil
	now := time.Now()
	turn := now.Sub(s.acquiredAt)
	client.lastTurn.Store(int64(turn))
	if s.resource == Workers {
		cpuTime := min(client.controller.cpuMeter.measureTurn(s.threadTime, turn), maxChargedTurn)
		if delay := client.controller.budgets.Workers.ChargeWork(now.Add(-min(turn, maxChargedTurn)), now, cpuTime.Seconds()); delay > 0 {
			time.AfterFunc(delay, func() { client.Release(Workers, 1) })
			return
		}
	}
	client.Release(s.resource, 1)
}
