package simulation

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A throttled process runs for throttleRunTime of each throttlePeriod.
	throttlePeriod  = 10 * time.Millisecond
	throttleRunTime = 3 * time.Millisecond
	// maxRetransmissionDelay is TCP's default minimum retransmission timeout.
	maxRetransmissionDelay = 200 * time.Millisecond
)

// Degradation makes a machine slow without stopping it.
type Degradation struct {
	// DiskLatency replaces a lower Config.DiskLatency.
	DiskLatency time.Duration
	IsThrottled bool
	// PacketLoss is the share of the messages from and to the node that stall their stream until a retransmission.
	PacketLoss float64
}

// SetDegradation replaces the node's degradation. It outlasts a process.
func (n *Node) SetDegradation(degradation Degradation) {
	n.degradation = degradation
}

// getNextRunTime returns the first time from at on at which the machine's process runs.
func (d Degradation) getNextRunTime(at time.Duration) time.Duration {
	if phase := at % throttlePeriod; d.IsThrottled && phase >= throttleRunTime {
		return at - phase + throttlePeriod
	}
	return at
}

func (c *Cluster) drawRetransmissionDelay(link streamKey) time.Duration {
	loss := max(c.GetNode(link.from).degradation.PacketLoss, c.GetNode(link.to).degradation.PacketLoss)
	if loss == 0 || c.random.Float64() >= loss {
		return 0
	}
	c.recordEvent("retransmission", link)
	// Most losses are repaired within a few round trips, by the duplicate acknowledgements of later segments.
	const timeoutPeriod = 50
	if c.random.IntN(timeoutPeriod) == 0 {
		return maxRetransmissionDelay
	}
	return c.drawLatency(8 * c.config.NetworkLatency)
}

// FlapLinks alternately holds the selected messages for halfPeriod, and lets them pass, until the Rule is removed.
func (c *Cluster) FlapLinks(halfPeriod time.Duration, filters ...Filter) *Rule {
	isCut := false
	rule := c.HoldMessages(append(filters, func(*Message) bool { return isCut })...)
	var toggleLinks func()
	toggleLinks = func() {
		if isCut = !isCut; slices.Contains(c.network.rules, rule) {
			rule.ReleaseMessages()
			c.timeline.scheduleStep(halfPeriod, toggleLinks)
		}
	}
	toggleLinks()
	return rule
}

// drawLinkToLeader selects one or both directions of the link between the leader and a follower.
func (f *faultSchedule) drawLinkToLeader(target *Node) []Filter {
	c := f.cluster
	leader, follower := cmp.Or(c.GetLeader(), target), drawElement(c.random, c.Nodes...)
	return []Filter{Across(leader), drawElement(c.random, Across, From, To)(follower)}
}

func (f *faultSchedule) cutLinkToLeader(target *Node) {
	c := f.cluster
	c.recordEvent("cut of one link", target)
	rule := drawElement(c.random, c.DropMessages, c.HoldMessages)(f.drawLinkToLeader(target)...)
	f.scheduleAction(2*f.drawFaultDuration(), rule.Remove)
}

func (f *faultSchedule) flapLinks(target *Node) {
	c := f.cluster
	c.recordEvent("flapping link", target)
	f.scheduleAction(2*f.drawFaultDuration(), c.FlapLinks(drawMultiple(c.random, time.Millisecond, 10, 30, 100), f.drawLinkToLeader(target)...).Remove)
}

func (f *faultSchedule) degradeNode(target *Node, name string, degradation Degradation) {
	f.cluster.recordEvent(name, target)
	target.SetDegradation(degradation)
	f.scheduleAction(f.drawFaultDuration(), func() { target.SetDegradation(Degradation{}) })
}

func (f *faultSchedule) losePackets(target *Node) {
	f.degradeNode(target, "packet loss", Degradation{PacketLoss: drawElement(f.cluster.random, 0.01, 0.1)})
}

func (f *faultSchedule) slowDisk(target *Node) {
	f.degradeNode(target, "slow disk", Degradation{DiskLatency: 50 * time.Millisecond})
}

func (f *faultSchedule) throttleProcess(target *Node) {
	f.degradeNode(target, "throttled process", Degradation{IsThrottled: true})
}
