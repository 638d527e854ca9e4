package simulation

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/cluster"
	"hubbard.example/ledgerkv/internal/simulation/memdisk"
	"hubbard.example/ledgerkv/internal/stage"
)

// fault injects one kind of fault, centred on a running node, and schedules its end.
type fault func(f *faultSchedule, victim *Node)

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
	(*faultSchedule).crashInsideTask,
	(*faultSchedule).loseDisk, (*faultSchedule).loseDisk,
	(*faultSchedule).terminateProcess,
	(*faultSchedule).shiftWallClock,
}

// faultSchedule injects random faults until it is stopped.
type faultSchedule struct {
	cluster      *Cluster
	workload     *workload
	faults       []fault
	meanInterval time.Duration
	stopped      bool
	savedDisks   map[*Node][]*memdisk.Disk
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
	return f.cluster.drawDuration(drawElement[time.Duration](f.cluster.random, 5, 100, 100, 300, 300, 1000) * time.Millisecond)
}

func (f *faultSchedule) scheduleNextFault() {
	f.scheduleAction(f.cluster.drawDuration(2*f.meanInterval), func() {
		f.armFault()
		f.scheduleNextFault()
	})
}

// armFault injects a fault while a burst of requests is in the pipeline, or
// just after a message whose sender or recipient is then the victim.
func (f *faultSchedule) armFault() {
	c := f.cluster
	injectFault := func(victim *Node) {
		if victim.IsRunning() {
			drawElement(c.random, f.faults...)(f, victim)
		}
	}
	if c.random.IntN(4) == 0 {
		saved := drawElement(c.random, c.Nodes...)
		f.savedDisks[saved] = append(f.savedDisks[saved], saved.SaveDisk())
	}
	commitLatency := 2*c.config.NetworkLatency + c.config.DiskLatency
	f.workload.startBurst(2 * commitLatency)
	if c.random.IntN(2) == 0 {
		f.scheduleAction(c.drawDuration(2*commitLatency), func() { injectFault(f.drawVictim()) })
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

func (f *faultSchedule) drawVictim() *Node {
	if leader := f.cluster.GetLeader(); leader != nil && f.cluster.random.IntN(3) != 0 {
		return leader
	}
	return drawElement(f.cluster.random, f.cluster.Nodes...)
}

// drawGroup returns victim and up to maxCount-1 other nodes.
func (f *faultSchedule) drawGroup(victim *Node, maxCount int) []*Node {
	others := f.cluster.GetOtherNodes(victim)
	shuffleElements(f.cluster.random, others)
	return append(others[:f.cluster.random.IntN(max(maxCount, 1))], victim)
}

func (f *faultSchedule) cutLinks(victim *Node) {
	c := f.cluster
	side := f.drawGroup(victim, cluster.GetMajority(len(c.Nodes)))
	filters, name := []Filter{Across(side...)}, "one-way partition"
	switch c.random.IntN(5) {
	case 0:
		filters = append(filters, From(side...))
	case 1:
		filters = append(filters, To(side...))
	case 2:
		filters, name = append(filters, Across(f.drawGroup(victim, len(c.Nodes))...)), "partial partition"
	default:
		name = "symmetric partition"
	}
	c.recordEvent(name, side)
	// TCP delivers what it has buffered if the connection outlives the partition.
	rule := drawElement(c.random, c.DropMessages, c.DropMessages, c.HoldMessages)(filters...)
	f.scheduleAction(f.drawFaultDuration(), rule.Remove)
}

// delayMessageType keeps one type of message in flight while later ones pass it.
func (f *faultSchedule) delayMessageType(victim *Node) {
	c := f.cluster
	c.recordEvent("delay of one message type", victim)
	rule := c.HoldMessages(drawElement(c.random, From, To)(victim), drawElement(c.random,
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

func (f *faultSchedule) resetConnections(victim *Node) {
	for _, peer := range f.cluster.GetOtherNodes(victim) {
		if f.cluster.random.IntN(4) != 0 {
			f.cluster.ResetConnection(victim, peer, f.cluster.drawDuration(20*time.Millisecond))
		}
	}
}

// suspendProcess calls begin, and end after duration unless the process has ended.
func (f *faultSchedule) suspendProcess(victim *Node, duration time.Duration, begin, end func()) {
	suspended := victim.process
	begin()
	f.scheduleAction(duration, func() {
		if !suspended.ended {
			end()
		}
	})
}

func (f *faultSchedule) pauseProcess(victim *Node) {
	if f.cluster.random.IntN(3) == 0 {
		f.suspendProcess(victim, f.drawFaultDuration(), victim.HoldLoop, victim.ReleaseLoop)
	} else {
		f.suspendProcess(victim, f.drawFaultDuration(), victim.PauseProcess, victim.ResumeProcess)
	}
}

func (f *faultSchedule) holdStage(victim *Node) {
	f.holdRandomStage(victim, f.drawFaultDuration()+f.drawFaultDuration())
}

func (f *faultSchedule) holdRandomStage(victim *Node, duration time.Duration) {
	held := drawElement(f.cluster.random, stage.Log, stage.Log, stage.Apply, stage.Flush, stage.Maintenance, stage.Prefetch, stage.Prefetch)
	hold, release := victim.HoldStage, victim.ReleaseStage
	if f.cluster.random.IntN(2) == 0 {
		hold, release = victim.HoldCompletions, victim.ReleaseCompletions
	}
	f.suspendProcess(victim, duration, func() { hold(held) }, func() { release(held) })
}

// holdStageAcrossElections suspends work of the victim while leadership leaves it and returns.
func (f *faultSchedule) holdStageAcrossElections(victim *Node) {
	c := f.cluster
	const stepDuration = 30 * time.Millisecond
	deposeLeader := func() {
		if leader := c.GetLeader(); leader != nil {
			f.resetConnections(leader)
		}
	}
	f.holdRandomStage(victim, 3*stepDuration+f.drawFaultDuration())
	f.workload.startBurst(stepDuration)
	f.scheduleAction(stepDuration/2, deposeLeader)
	f.scheduleAction(2*stepDuration, func() {
		f.scheduleAction(3*stepDuration, c.DropMessages(From(c.GetOtherNodes(victim)...), OfType(raftpb.MsgPreVote)).Remove)
		deposeLeader()
	})
}

func (f *faultSchedule) scheduleStart(node *Node) {
	f.scheduleAction(f.drawFaultDuration(), node.StartProcess)
}

func (f *faultSchedule) crashNodes(victim *Node) {
	c := f.cluster
	victims := drawElement(c.random, []*Node{victim}, []*Node{victim}, f.drawGroup(victim, len(c.Nodes)), c.Nodes)
	crash := drawElement(c.random, (*Node).KillProcess, (*Node).CutPower)
	if len(victims) == len(c.Nodes) {
		c.recordEvent("crash of all nodes", victims)
	}
	for _, node := range victims {
		crash(node)
		f.scheduleStart(node)
	}
}

// crashInsideTask crashes the victim in the middle of disk work, which may be that of its own recovery.
func (f *faultSchedule) crashInsideTask(victim *Node) {
	random := f.cluster.random
	crash := drawElement(random, victim.KillProcess, victim.CutPower, victim.CutPower)
	if random.IntN(3) == 0 {
		crash()
		f.scheduleStart(victim)
	}
	pathPrefix := drawElement(random, "", "", DataDirectory+"/wal", DataDirectory+"/ledger", snapshotsDirectory, databaseDirectory)
	victim.CrashAtOperation(1+random.IntN(drawElement(random, 4, 16, 48)), pathPrefix, func() {
		crash()
		f.scheduleStart(victim)
	})
}

// loseDisk keeps to the fault model: at most a minority of disks lack promises at any time.
func (f *faultSchedule) loseDisk(victim *Node) {
	c := f.cluster
	others := c.selectNodes(func(node *Node) bool { return node != victim && node.lacksPromises })
	if len(others) >= len(c.Nodes)-cluster.GetMajority(len(c.Nodes)) {
		return
	}
	if c.random.IntN(2) == 0 {
		victim.CutPower()
	}
	switch saved := f.savedDisks[victim]; {
	case len(saved) > 0 && c.random.IntN(3) != 0:
		victim.RestoreDisk(drawBiasedElement(c, saved))
	case c.random.IntN(3) == 0:
		victim.CorruptWAL()
	default:
		victim.WipeDisk()
	}
	f.scheduleStart(victim)
	// The loss matters most while the other holders of the victim's promises are unreachable.
	if holder := f.drawVictim(); c.random.IntN(2) == 0 && holder != victim {
		side := slices.DeleteFunc(f.drawGroup(holder, len(c.Nodes)/2), func(node *Node) bool { return node == victim })
		c.recordEvent("symmetric partition", side)
		f.scheduleAction(2*f.drawFaultDuration(), drawElement(c.random, c.DropMessages, c.HoldMessages)(Across(side...)).Remove)
	}
}

func (f *faultSchedule) terminateProcess(victim *Node) {
	terminated := victim.process
	victim.TerminateProcess()
	var startAfterExit func()
	startAfterExit = func() {
		if terminated.ended {
			victim.StartProcess()
		} else {
			f.scheduleAction(f.drawFaultDuration(), startAfterExit)
		}
	}
	startAfterExit()
}

func (f *faultSchedule) shiftWallClock(victim *Node) {
	victim.ShiftWallClock(f.cluster.drawDuration(2*time.Hour) - time.Hour)
}
