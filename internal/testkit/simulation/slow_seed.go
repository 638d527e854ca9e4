package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"
)

// SetLatencies replaces the mean delay of a message and the mean duration of a sync, on all nodes.
func (c *Cluster) SetLatencies(network, disk time.Duration) {
	c.config.NetworkLatency, c.config.DiskLatency = network, disk
}

// RunSlowSeed gives a fast cluster long round trips, slow syncs or both, and requires commits while they last: at once, and after each of two crashes.
func RunSlowSeed(seed uint64, trace io.Writer) (SeedResult, error) {
	return recoverSeedFailure(seed, func(reporter Reporter) SeedResult {
		random := rand.New(rand.NewPCG(seed, 4))
		c := NewCluster(reporter, Config{Seed: seed, Trace: trace, NodeCount: drawElement(random, 3, 3, 5)})
		c.WaitUntilReady()
		c.commitOnEveryNode()
		fast := c.config
		network := max(drawMultiple(random, time.Millisecond, 0, 0, 200, 400, 1000, 3000), fast.NetworkLatency)
		disk := max(drawMultiple(random, time.Millisecond, 0, 0, 600, 2200, 5000), fast.DiskLatency)
		c.trace("* network latency %v, disk latency %v", network, disk)
		c.SetLatencies(network, disk)
		// A failed term lasts for a few commit latencies, and the limits grow geometrically.
		c.waitTimeout = 2*WaitTimeout + 40*(2*network+2*disk)
		c.commitOnEveryNode()
		for range 2 {
			c.RunUntil("a node leads", func() bool { return c.GetLeader() != nil })
			crashed := c.GetLeader()
			drawElement(random, crashed.KillProcess, crashed.CutPower)()
			c.commitOnNodes(c.GetOtherNodes(crashed))
			crashed.StartProcess()
			c.commitOnEveryNode()
		}
		// Once the latency is known, the delays themselves cause few elections.
		const writeRoundCount = 20
		electionCount := c.Coverage["election"]
		for range writeRoundCount {
			c.commitOnEveryNode()
		}
		if electionCount = c.Coverage["election"] - electionCount; electionCount > writeRoundCount/4 {
			c.check(fmt.Errorf("%d elections in %d rounds of writes, with a network latency of %v and a disk latency of %v", electionCount, writeRoundCount, network, disk))
		}
		c.Coverage["election at a known latency"] = electionCount
		c.SetLatencies(fast.NetworkLatency, fast.DiskLatency)
		c.CheckInvariants()
		return SeedResult{TraceHash: c.GetTraceHash(), Coverage: c.Coverage}
	})
}
