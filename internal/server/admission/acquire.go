package admission

import (
	"context"
	"errors"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

const (
	// reclaimInterval separates a waiter's searches for stalled holders of memory.
	reclaimInterval = 100 * time.Millisecond
	// executionShareDivisor gives the part of its remaining time that a request keeps for its execution.
	// A write that is admitted at its deadline would have an unknown outcome.
	executionShareDivisor = 4
	// guaranteedWaiterCount requests of a principal can wait for a resource while another principal has filled the queues.
	guaranteedWaiterCount = 16
)

// errWaitEnded reports that the isUnneeded function of waitForResource ended the wait.
var errWaitEnded = errors.New("resource is no longer needed")

// Acquire takes amount of resource, and waits for it if necessary. It fails with cluster.ErrOverloaded.
func (c *Client) Acquire(ctx context.Context, resource Resource, amount int) error {
	if c.TryAcquire(resource, amount) {
		return nil
	}
	return c.waitForResource(ctx, resource, amount, amount, nil)
}

// TryAcquire takes amount of resource, if that needs no wait.
func (c *Client) TryAcquire(resource Resource, amount int) bool {
	return c == nil || c.controller.pools[resource].tryAcquire(amount)
}

// newWaitTimeout returns nil if ctx has no deadline.
func newWaitTimeout(ctx context.Context) <-chan time.Time {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return nil
	}
	remaining := time.Until(deadline)
	return time.After(remaining - remaining/executionShareDivisor)
}

// Release returns what Acquire took.
func (c *Client) Release(resource Resource, amount int) {
	if c != nil {
		c.controller.pools[resource].adjustUsage(-amount)
	}
}

// waitForResource queues with weight. A waiter for memory calls isUnneeded, unless nil, periodically.
func (c *Client) waitForResource(ctx context.Context, resource Resource, amount, weight int, isUnneeded func() bool) error {
	controller, pool := c.controller, &c.controller.pools[resource]
	if resource != SmallWrites && resource != StoreReads {
		c.isHeavy.Store(true)
		defer controller.heavyWaiterCount.Add(-1)
		// The second quarter of the connections is for principals with few waiters.
		count, limit := int(controller.heavyWaiterCount.Add(1)), max(controller.GetConnectionLimit()/4, 1)
		if count > 2*limit || count > limit && pool.countWaiters(c.principal) >= guaranteedWaiterCount {
			return controller.refuseRequest(resource, "too many requests wait")
		}
	}
	timeout := newWaitTimeout(ctx)
	var reclaim <-chan time.Time
	if resource == SmallMemory || resource == LargeMemory || resource == Overdraft {
		controller.reclaimMemory()
		reclaim = time.Tick(reclaimInterval)
	}
	waiter := pool.addWaiter(c.principal, amount, weight)
	for {
		select {
		case <-waiter.granted:
			return nil
		case <-reclaim:
			if isUnneeded != nil && isUnneeded() {
				pool.abandonWaiter(waiter)
				return errWaitEnded
			}
			controller.reclaimMemory()
			continue
		case <-timeout:
		case <-ctx.Done():
		}
		pool.abandonWaiter(waiter)
		return controller.refuseRequest(resource, "not enough was released within the timeout")
	}
}

func (c *Controller) refuseRequest(resource Resource, reason string) error {
	c.metrics.refusalCounts[resource].Add(1)
	return fmt.Errorf("%w: the requests in flight have reached the limit %s=%d, and %s; send the same request again",
		cluster.ErrOverloaded, resource, c.pools[resource].capacity, reason)
}
