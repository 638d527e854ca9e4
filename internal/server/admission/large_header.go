package admission

// preemptedShareDivisor gives the part of LargeHeaders by which preempted holders may exceed it until they have ended.
const preemptedShareDivisor = 4

// AcquireLargeHeader takes a unit of LargeHeaders without waiting. A header precedes authentication, so
// the unit counts for the connection's owner, which is empty until a request has authenticated.
//
// At the limit, and if mayPreempt, it closes a connection of the owner with the most units, if that has at least
// two more than the client's: the newest of a principal, or the oldest of those without an owner.
func (c *Client) AcquireLargeHeader(mayPreempt bool) bool {
	controller := c.controller
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	if !c.TryAcquire(LargeHeaders, 1) && (!mayPreempt || !c.preemptLargeHeaderLocked()) {
		return false
	}
	c.largeHeaderEntry = controller.largeHeaders.addUnit(c.owner, c)
	return true
}

// preemptLargeHeaderLocked reports whether it has taken a unit.
func (c *Client) preemptLargeHeaderLocked() bool {
	holders, pool, ownCount := &c.controller.largeHeaders, &c.controller.pools[LargeHeaders], 0
	if c.owner != "" {
		ownCount = holders.countUnits(c.owner)
	}
	excess := holders.findExcessUnit(ownCount + 1)
	if used, _ := pool.getUsage(); excess == nil || used > pool.capacity+pool.capacity/preemptedShareDivisor {
		return false
	}
	if excess.owner == "" {
		excess = holders.getOldestUnit("")
	}
	holders.removeUnit(&excess.largeHeaderEntry)
	pool.adjustUsage(1)
	c.controller.metrics.refusalCounts[LargeHeaders].Add(1)
	go excess.closeConnection() // It can block.
	return true
}

// ReleaseLargeHeader returns the unit of AcquireLargeHeader, also after a preemption.
func (c *Client) ReleaseLargeHeader() {
	c.controller.mutex.Lock()
	defer c.controller.mutex.Unlock()
	c.controller.largeHeaders.removeUnit(&c.largeHeaderEntry)
	c.Release(LargeHeaders, 1)
}
