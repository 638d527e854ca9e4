package simulation

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/testkit/simulation/memdisk"
)

// electionDuration usually covers one election.
const electionDuration = 30 * time.Millisecond

// fault injects one kind of fault, centred on a running node, and schedules its end.
type fault func(f *faultSchedule, target *Node)

// allFaults repeats the kinds that should be drawn more often.
var allFaults = []fault{
	(*faultSchedule).cutLinks, (*faultSchedule).cutLinks,
	(*faultSchedule).delayMessageType,
	(*faultSchedule).degradeNetwork,
	(*faultSchedule).resetConnections,
	(*faultSchedule).pauseProcess,
	(*faultSchedule).holdStage, (*faultSchedule).holdStage,
	(*faultSchedule).holdStageAcrossElections,
	(*faultSchedule).crashNodes, (*faultSchedule).crashNodes,
	(*faultSchedule).crashInsideTask, (*faultSchedule).crashInsideTask,
	(*faultSchedule).crashCandidate,
	(*faultSchedule).cutSitePower,
	(*faultSchedule).loseDiskWithPromisesInFlight,
	(*faultSchedule).loseDisk, (*faultSchedule).loseDisk,
	(*faultSchedule).terminateProcess,
	(*faultSchedule).shiftWallClock,
	(*faultSchedule).cutLinkToLeader,
	(*faultSchedule).flapLinks,
	(*faultSchedule).losePackets,
	(*faultSchedule).slowDisk,
	(*faultSchedule).throttleProcess,
}

// faultSchedule injects random faults until it is stopped.
type faultSchedule struct {
	cluster      *Cluster
	workload     *workload
	faults       []fault
	meanInterval time.Duration
	stopped      bool
	savedDisks   map[*Node][]*memdisk.Disk
	operator     operator
}

// scheduleAction runs action after delay, unless the schedule has stopped by then.
func (f *faultSchedule) scheduleAction(delay time.Duration, action func()) {
	f.cluster.timeline.scheduleStep(delay, func() {
		if !f.stopped {
			action()
		}
	})
}

// drawFaultDuration covers faults that no timer notices, those that race with
// an election, and those that outlast several.
func (f *faultSchedule) drawFaultDuration() time.Duration {
	return f.cluster.drawDuration(drawMultiple(f.cluster.random, time.Millisecond, 5, 100, 100, 300, 300, 1000))
}

func (f *faultSchedule) scheduleNextFault() {
	f.scheduleAction(f.cluster.drawDuration(2*f.meanInterval), func() {
		// Faults that pile up on a cluster without a leader reach few new states.
		if f.cluster.GetLeader() != nil || f.cluster.random.IntN(4) == 0 {
			f.armFault()
		}
		f.scheduleNextFault()
	})
}

// armFault injects a fault while a burst of requests is in the pipeline, or
// just after a message whose sender or recipient is then the target.
func (f *faultSchedule) armFault() {
	c := f.cluster
	injectFault := func(target *Node) {
		if target.IsRunning() {
			drawElement(c.random, f.faults...)(f, target)
		}
	}
	if c.random.IntN(4) == 0 {
		saved := drawElement(c.random, c.Nodes...)
		f.savedDisks[saved] = append(f.savedDisks[saved], saved.SaveDisk())
	}
	commitLatency := 2*c.config.NetworkLatency + c.config.DiskLatency
	f.workload.startBurst(2 * commitLatency)
	if c.random.IntN(2) == 0 {
		f.scheduleAction(c.drawDuration(2*commitLatency), func() { injectFault(f.drawTarget()) })
		return
	}
	trigger := c.WatchMessages(drawElement(c.random,
		WithEntries(), OfType(raftpb.MsgAppResp), OfType(raftpb.MsgVote), OfType(raftpb.MsgVoteResp), OfKind(cluster.ReportMessage, cluster.ProbeMessage)))
	skippedCount := c.random.IntN(len(c.Nodes))
	trigger.onMatch = func(message *Message) {
		if skippedCount--; skippedCount == -1 && !f.stopped {
			trigger.Remove()
			c.recordEvent("fault triggered by a message", message)
			injectFault(c.GetNode(drawElement(c.random, message.From, message.From, message.To)))
		}
	}
}

func (f *faultSchedule) drawTarget() *Node {
	if leader := f.cluster.GetLeader(); leader != nil && f.cluster.random.IntN(3) != 0 {
		return leader
	}
	return drawElement(f.cluster.random, f.cluster.Nodes...)
}

// drawGroup returns target and up to maxCount-1 other nodes.
func (f *faultSchedule) drawGroup(target *Node, maxCount int) []*Node {
	others := f.cluster.GetOtherNodes(target)
	shuffleElements(f.cluster.random, others)
	return append(others[:f.cluster.random.IntN(max(maxCount, 1))], target)
}
