package simulation

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

func (f *faultSchedule) cutLinks(target *Node) {
	c := f.cluster
	side := f.drawGroup(target, cluster.GetMajority(len(c.Nodes)))
	filters, name := []Filter{Across(side...)}, "one-way partition"
	switch c.random.IntN(5) {
	case 0:
		filters = append(filters, From(side...))
	case 1:
		filters = append(filters, To(side...))
	case 2:
		filters, name = append(filters, Across(f.drawGroup(target, len(c.Nodes))...)), "partial partition"
	default:
		name = "symmetric partition"
	}
	c.recordEvent(name, side)
	// TCP delivers what it has buffered if the connection outlives the partition.
	rule := drawElement(c.random, c.DropMessages, c.DropMessages, c.HoldMessages)(filters...)
	f.scheduleAction(f.drawFaultDuration(), rule.Remove)
}

// delayMessageType keeps one type of message in flight while later ones pass it.
func (f *faultSchedule) delayMessageType(target *Node) {
	c := f.cluster
	c.recordEvent("delay of one message type", target)
	rule := c.HoldMessages(drawElement(c.random, From, To)(target), drawElement(c.random,
		OfType(raftpb.MsgApp), OfType(raftpb.MsgAppResp), OfType(raftpb.MsgHeartbeatResp, raftpb.MsgReadIndexResp),
		OfType(raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow), OfKind(cluster.RequestsMessage, cluster.RepliesMessage),
		OfKind(cluster.ProbeMessage, cluster.ReportMessage)))
	f.scheduleAction(f.drawFaultDuration(), func() {
		rule.StopMatching()
		f.scheduleAction(f.drawFaultDuration(), rule.Remove)
	})
}

func (f *faultSchedule) degradeNetwork(*Node) {
	c := f.cluster
	drawProbability := func() float64 { return drawElement(c.random, 0, 0.01, 0.05, 0.3) }
	c.SetNetworkFaults(NetworkFaults{Loss: drawProbability(), Duplication: drawProbability(), Delay: drawProbability(), MaxDelay: f.drawFaultDuration()})
	f.scheduleAction(2*f.drawFaultDuration(), func() { c.SetNetworkFaults(NetworkFaults{}) })
}

func (f *faultSchedule) resetConnections(target *Node) {
	for _, peer := range f.cluster.GetOtherNodes(target) {
		if f.cluster.random.IntN(4) != 0 {
			f.cluster.ResetConnection(target, peer, f.cluster.drawDuration(20*time.Millisecond))
		}
	}
}

// forceElection makes the followers suspect their leader.
func (f *faultSchedule) forceElection(*Node) {
	if leader := f.cluster.GetLeader(); leader != nil {
		f.resetConnections(leader)
	}
}

// promoteNode starts an election in which only candidate campaigns.
func (f *faultSchedule) promoteNode(candidate *Node, duration time.Duration) {
	c := f.cluster
	f.scheduleAction(duration, c.DropMessages(From(c.GetOtherNodes(candidate)...), OfType(raftpb.MsgPreVote, raftpb.MsgApp, raftpb.MsgHeartbeat)).Remove)
	f.forceElection(candidate)
}
