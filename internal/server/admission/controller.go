// Package admission decides which client work runs, by its cost in operations,
// bytes, descriptors and processors.
//
// Invariants:
//   - A small request uses only its connection, SmallWrites and StoreReads. No other
//     request waits while it holds the last two, and none can take all connections.
//   - A request that does not fit waits in a queue that is fair between principals and
//     connections. It leaves the queue when its context ends.
//   - When connections, leases or large headers are exhausted, the principal with the most loses its newest.
//   - A client that has stopped sending or receiving loses its memory to those that wait.
//   - While small commits are late, heavy work runs at a lower rate, but never stops.
package admission

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/pacing"
)

// Controller accounts for the resources of one node. It is safe for concurrent use.
type Controller struct {
	limits                Limits
	countStoreDescriptors func() int
	pools                 [resourceCount]pool
	metrics               controllerMetrics
	governor              pacing.LatencyGovernor
	cpuMeter              cpuMeter
	budgets               Budgets
	shedder               gradualShedder

	connectionCount atomic.Int64
	// heavyWaiterCount counts the waiters for the resources that no small request uses.
	heavyWaiterCount atomic.Int64

	mutex sync.Mutex
	// holders has the clients with a reservation of memory.
	holders     map[*Client]struct{}
	reclaimedAt time.Time
	// writers has the clients that have sent a small write.
	writers map[*Client]struct{}
	// lastShedAt lets the last writers follow the many that have left.
	lastShedAt time.Time
	// Each open client is in owners or, until it has authenticated, in unowned, oldest first.
	owners  shareTable[*Client]
	unowned list.List
	leases  [resourceCount]shareTable[*Lease]
}

// NewController returns an idle Controller. It calls countStoreDescriptors for each new connection.
func NewController(limits Limits, countStoreDescriptors func() int) *Controller {
	c := &Controller{limits: limits, countStoreDescriptors: countStoreDescriptors, holders: map[*Client]struct{}{}}
	c.writers = map[*Client]struct{}{}
	for resource := range resourceCount {
		c.pools[resource] = pool{capacity: limits.Capacities[resource], maxWeight: limits.Capacities[resource] / 64, principals: map[string]*principalQueue{}}
	}
	c.pools[Workers].maxWeight, c.pools[RemoteReaders].maxWeight = int(turnDuration), int(turnDuration)
	c.pools[BulkWrites].mayOvershoot = true
	c.cpuMeter.readThreadTime = host.ReadThreadTime
	c.budgets = newBudgets(&c.governor, limits.Capacities[Workers])
	return c
}

// GetLimits returns the argument of NewController.
func (c *Controller) GetLimits() Limits {
	return c.limits
}

// GetUsage returns the amount of resource that is held, and the number of waiters for it.
func (c *Controller) GetUsage(resource Resource) (used, waiterCount int) {
	return c.pools[resource].getUsage()
}

// GetReservedBytes returns the memory of all reservations.
func (c *Controller) GetReservedBytes() int {
	smallBytes, _ := c.GetUsage(SmallMemory)
	largeBytes, _ := c.GetUsage(LargeMemory)
	return smallBytes + largeBytes
}

func (c *Controller) countReservation(client *Client, delta int32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if client.reservationCount.Add(delta) > 0 {
		c.holders[client] = struct{}{}
	} else {
		delete(c.holders, client)
	}
}

// reclaimMemory disconnects the holders whose transfer has stalled. Each waiter for memory calls it periodically.
func (c *Controller) reclaimMemory() {
	var stalled []*Client
	c.mutex.Lock()
	if time.Since(c.reclaimedAt) >= reclaimInterval/2 {
		c.reclaimedAt = time.Now()
		for client := range c.holders {
			if client.isStalled(c.limits.StallTimeout) {
				stalled = append(stalled, client)
				delete(c.holders, client)
			}
		}
	}
	c.mutex.Unlock()
	for _, client := range stalled {
		c.metrics.stallCount.Add(1)
		client.closeConnection()
	}
}
