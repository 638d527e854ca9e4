package admission

import (
	"context"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// preemptionTimeout is how long the holder of a preempted lease may take to end its response, before it loses its connection.
const preemptionTimeout = time.Second

// Lease is one unit of a resource that a client can hold for as long as it likes. One principal can have all
// units while no other needs any. A fair queue would not get them back, so a lease can be preempted.
type Lease struct {
	client   *Client
	resource Resource
	// preemption ends with a cause that wraps cluster.ErrOverloaded.
	preemption context.Context
	preempt    context.CancelCauseFunc
	released   chan struct{}

	// Controller.mutex guards these. entry is zero after a preemption.
	entry      shareEntry
	closeTimer *time.Timer
}

// AcquireLease takes a free unit, or the newest of the principal with the most if that has at least two more than
// the client's. Otherwise it waits, except for Watchers. It fails with cluster.ErrOverloaded.
func (c *Client) AcquireLease(ctx context.Context, resource Resource) (*Lease, error) {
	controller, lease := c.controller, &Lease{client: c, resource: resource, released: make(chan struct{})}
	lease.preemption, lease.preempt = context.WithCancelCause(context.Background())
	if !c.TryAcquire(resource, 1) {
		if preempted := lease.replaceExcessLease(); preempted != nil {
			select {
			case <-preempted.released:
				return lease, nil
			case <-newWaitTimeout(ctx):
			case <-ctx.Done():
			}
			lease.Release()
			return nil, controller.refuseRequest(resource, "none was released within the timeout")
		}
		if resource == Watchers {
			return nil, controller.refuseRequest(resource, "no other principal has more than its share")
		}
		if err := c.Acquire(ctx, resource, 1); err != nil {
			return nil, err
		}
	}
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	lease.entry = controller.leases[resource].addUnit(c.principal, lease)
	return lease, nil
}

// replaceExcessLease returns the lease that it has preempted for l, or nil. The pool
// counts both until one is released, so no waiter gets the unit in between.
func (l *Lease) replaceExcessLease() *Lease {
	controller, principal := l.client.controller, l.client.principal
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	leases := &controller.leases[l.resource]
	excess := leases.findExcessUnit(leases.countUnits(principal) + 1)
	if excess == nil {
		return nil
	}
	leases.removeUnit(&excess.entry)
	l.entry = leases.addUnit(principal, l)
	controller.pools[l.resource].adjustUsage(1)
	controller.metrics.refusalCounts[l.resource].Add(1)
	excess.closeTimer = time.AfterFunc(preemptionTimeout, excess.client.closeConnection)
	excess.preempt(fmt.Errorf("%w: it has reached the limit %s=%d, and another principal needs its share",
		cluster.ErrOverloaded, l.resource, controller.pools[l.resource].capacity))
	return excess
}

// GetPreemption returns a context that ends when the holder must finish. Its cause is the error for the client.
func (l *Lease) GetPreemption() context.Context {
	return l.preemption
}

// Release must be called once. It accepts nil.
func (l *Lease) Release() {
	if l == nil {
		return
	}
	controller := l.client.controller
	controller.mutex.Lock()
	controller.leases[l.resource].removeUnit(&l.entry)
	if l.closeTimer != nil {
		l.closeTimer.Stop()
	}
	controller.mutex.Unlock()
	l.client.Release(l.resource, 1)
	close(l.released)
}
