package client

import (
	"context"
	"math/rand/v2"
	"time"
)

// An election delays every call, so all clients hedge at once. The work in this
// file keeps connections from being opened or closed at that moment.
// journal/decisions/07-client-retries-and-hedging.md has what each measure gains.
const (
	// gracePeriodMultiplier times the hedge delay is how much later than the
	// winner an attempt can complete without a penalty for its endpoint.
	gracePeriodMultiplier = 2

	// standbyCheckInterval is the mean time between two checks of the standby.
	standbyCheckInterval = time.Second
	// maxStandbyIdleTime is below the idle timeout of nodes and common proxies.
	maxStandbyIdleTime = 30 * time.Second
	probePath          = "/healthz"
	// transactionsPath is routed wherever writes are. A node answers a GET with 405, its ledger and its time.
	transactionsPath = "/v1/transactions"
)

// drainAttempts waits in the background for attempts that lost, each of which
// arrives on completed. That saves their connections, and tests their endpoints
// at no cost to a call: an endpoint is avoided until its attempt completes.
// Each endpoint drains one attempt at a time; any other is canceled.
func (c *Client) drainAttempts(losers []*attempt, completed <-chan *attempt, gracePeriod time.Duration) {
	graceEndTime := time.Now().Add(gracePeriod)
	stopWatching := make(map[*attempt]func() bool, len(losers))
	for _, loser := range losers {
		if c.balancer.swapDraining(loser.endpoint, true) {
			loser.cancel()
		} else {
			stopWatching[loser] = context.AfterFunc(c.lifetime, loser.cancel)
		}
	}
	go func() {
		for range losers {
			loser := <-completed
			if stop, isDraining := stopWatching[loser]; isDraining {
				stop()
				c.finishDraining(loser, graceEndTime)
			}
			c.balancer.releaseEndpoint(loser.endpoint)
		}
	}()
}

// finishDraining penalizes the endpoint of a that failed or completed after graceEndTime.
func (c *Client) finishDraining(a *attempt, graceEndTime time.Time) {
	if now := time.Now(); !a.isFinal() {
		c.recordFailure(a.endpoint, a.failure)
	} else if now.After(graceEndTime) {
		c.balancer.penalizeEndpoint(a.endpoint, now)
	}
	c.balancer.swapDraining(a.endpoint, false)
}

// maintainStandby keeps a connection open to the endpoint of the next hedge, and starts the other probes.
// Calls drive it, so an idle or short-lived client opens none.
func (c *Client) maintainStandby(now time.Time) {
	dueTime := c.nextStandbyCheck.Load()
	if dueTime != nil && now.Before(*dueTime) {
		return
	}
	nextDueTime := now.Add(standbyCheckInterval/2 + rand.N(standbyCheckInterval))
	if !c.nextStandbyCheck.CompareAndSwap(dueTime, &nextDueTime) || dueTime == nil || c.options.MinHedgeDelay < 0 {
		return
	}
	if _, standby := c.balancer.selectFirstAndStandby(now); standby != nil && !c.pool.hasConnection(standby, now.Add(-maxStandbyIdleTime)) {
		c.probeEndpoint(standby)
	}
	for _, target := range c.balancer.listDueProbes(now) {
		c.probeEndpoint(target)
	}
}
