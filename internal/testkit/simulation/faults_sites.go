package simulation

import (
	"io"
	"math/rand/v2"
	"time"

	"hubbard.example/ledgerkv/internal/testkit/sitenet"
)

// siteFaults repeats the kinds that should be drawn more often.
var siteFaults = []fault{
	(*faultSchedule).loseSite, (*faultSchedule).loseSite, (*faultSchedule).isolateSite,
	(*faultSchedule).stallSites, (*faultSchedule).narrowSitePath,
}

// RunSiteSeed is RunSeed in several sites, with limited links between them and with faults of whole sites. Every fourth seed also changes members.
func RunSiteSeed(seed uint64, trace io.Writer) (SeedResult, error) {
	return runSeed(seed, trace, operatorTasks{usesSites: true, changesMembers: seed%4 == 0})
}

// drawTopology gives bandwidths from below the traffic of a random run to far above it.
func drawTopology(random *rand.Rand) *sitenet.Topology {
	nodeCounts := drawElement(random, []int{2, 2, 1}, []int{2, 2, 1}, []int{2, 2, 1}, []int{1, 1, 1}, []int{3, 2}, []int{3, 2, 2})
	topology := sitenet.NewTopology(nodeCounts, sitenet.Conditions{})
	for from, to := range topology.ListPaths() {
		topology.Links[from][to] = sitenet.Conditions{
			RoundTrip: drawMultiple(random, time.Millisecond, 2, 10, 10, 40), Jitter: drawMultiple(random, time.Millisecond, 0, 1, 5),
			Loss: drawElement(random, 0, 0, 0.01), Mbit: drawElement(random, 0.5, 2, 10, 150), Queue: drawMultiple(random, time.Millisecond, 5, 20, 200),
		}
		topology.Links[to][from] = topology.Links[from][to]
	}
	topology.UplinkMbit = drawElement(random, 0.0, 0, 0, 3)
	return topology
}

// loseSite stops every node of the target's site at once. They return together or one by one.
func (f *faultSchedule) loseSite(target *Node) {
	c := f.cluster
	c.recordEvent("loss of a site", target)
	crash, duration, returnsTogether := drawElement(c.random, (*Node).CutPower, (*Node).CutPower, (*Node).KillProcess), 2*f.drawFaultDuration(), c.random.IntN(2) == 0
	for _, node := range c.GetSiteNodes(target) {
		if crash(node); returnsTogether {
			f.scheduleAction(duration, node.StartProcess)
		} else {
			f.scheduleStart(node)
		}
	}
}

func (f *faultSchedule) isolateSite(target *Node) {
	c := f.cluster
	c.recordEvent("isolation of a site", target)
	f.scheduleAction(2*f.drawFaultDuration(), drawElement(c.random, c.DropMessages, c.HoldMessages)(Across(c.GetSiteNodes(target)...)).Remove)
}

func (f *faultSchedule) stallSites(*Node) {
	f.cluster.StallSites(drawMultiple(f.cluster.random, time.Millisecond, 30, 100, 100, 300))
}

// narrowSitePath leaves one direction out of the target's site a twentieth of its bandwidth.
func (f *faultSchedule) narrowSitePath(target *Node) {
	c := f.cluster
	sites := c.network.sites
	siteCount, from := sites.Topology.GetSiteCount(), sites.Topology.GetSite(target.ID)
	to := sitenet.Site((int(from) + 1 + c.random.IntN(siteCount-1)) % siteCount)
	c.recordEvent("narrow link between sites", target)
	narrowed := sites.Topology.Links[from][to]
	narrowed.Mbit /= 20
	sites.GetPath(from, to).SetConditions(narrowed)
	f.scheduleAction(2*f.drawFaultDuration(), func() { sites.GetPath(from, to).SetConditions(sites.Topology.Links[from][to]) })
}
