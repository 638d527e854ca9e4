package simulation

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
)

// suspendProcess calls begin, and end after duration unless the process has ended.
func (f *faultSchedule) suspendProcess(target *Node, duration time.Duration, begin, end func()) {
	suspended := target.process
	begin()
	f.scheduleAction(duration, func() {
		if !suspended.ended {
			end()
		}
	})
}

func (f *faultSchedule) pauseProcess(target *Node) {
	if f.cluster.random.IntN(3) == 0 {
		f.suspendProcess(target, f.drawFaultDuration(), target.HoldLoop, target.ReleaseLoop)
	} else {
		f.suspendProcess(target, f.drawFaultDuration(), target.PauseProcess, target.ResumeProcess)
	}
}

func (f *faultSchedule) holdStage(target *Node) {
	f.holdRandomStage(target, f.drawFaultDuration()+f.drawFaultDuration())
}

func (f *faultSchedule) holdRandomStage(target *Node, duration time.Duration) {
	held := drawElement(f.cluster.random, stage.Log, stage.Log, stage.Apply, stage.Flush, stage.Maintenance, stage.Backlog, stage.Prefetch, stage.Prefetch)
	hold, release := target.HoldStage, target.ReleaseStage
	if f.cluster.random.IntN(2) == 0 {
		hold, release = target.HoldCompletions, target.ReleaseCompletions
	}
	f.suspendProcess(target, duration, func() { hold(held) }, func() { release(held) })
}

// holdStageAcrossElections suspends work of the target while leadership leaves it and returns.
func (f *faultSchedule) holdStageAcrossElections(target *Node) {
	f.holdRandomStage(target, 3*electionDuration+f.drawFaultDuration())
	f.workload.startBurst(electionDuration)
	f.scheduleAction(electionDuration/2, func() { f.forceElection(target) })
	f.scheduleAction(2*electionDuration, func() {
		f.promoteNode(target, 2*electionDuration)
		f.workload.startBurst(2 * electionDuration)
	})
}

func (f *faultSchedule) scheduleStart(node *Node) {
	f.scheduleAction(f.drawFaultDuration(), node.StartProcess)
}

func (f *faultSchedule) crashNodes(target *Node) {
	c := f.cluster
	targets := drawElement(c.random, []*Node{target}, []*Node{target}, f.drawGroup(target, len(c.Nodes)), c.Nodes)
	crash := drawElement(c.random, (*Node).KillProcess, (*Node).CutPower)
	if len(targets) == len(c.Nodes) {
		c.recordEvent("crash of all nodes", targets)
	}
	for _, node := range targets {
		crash(node)
		f.scheduleStart(node)
	}
}

// crashInsideTask crashes the target in the middle of disk work, which may be that of its own recovery.
func (f *faultSchedule) crashInsideTask(target *Node) {
	random := f.cluster.random
	crash := drawElement(random, target.KillProcess, target.CutPower, target.CutPower)
	if random.IntN(3) == 0 {
		crash()
		f.scheduleStart(target)
	}
	pathPrefix := drawElement(random, "", "", DataDirectory+"/wal", DataDirectory+"/ledger", snapshotsDirectory, databaseDirectory)
	target.CrashAtOperation(1+random.IntN(drawElement(random, 4, 16, 48)), pathPrefix, func() {
		crash()
		f.scheduleStart(target)
	})
}

// crashCandidate lets a follower campaign with a stalled WAL, and again after a crash.
func (f *faultSchedule) crashCandidate(target *Node) {
	c := f.cluster
	candidate := drawElement(c.random, c.Nodes...)
	if !candidate.IsRunning() || candidate.IsLeader() {
		candidate = target
	}
	candidate.HoldStage(stage.Log)
	f.promoteNode(candidate, 10*electionDuration)
	f.scheduleAction(2*electionDuration, c.DropMessages(From(candidate), To(f.drawGroup(target, len(c.Nodes))...), OfType(raftpb.MsgApp)).Remove)
	f.scheduleAction(c.drawDuration(2*electionDuration), func() {
		candidate.KillProcess()
		candidate.StartProcess()
	})
}

func (f *faultSchedule) terminateProcess(target *Node) {
	terminated := target.process
	target.TerminateProcess()
	var startAfterExit func()
	startAfterExit = func() {
		if terminated.ended {
			target.StartProcess()
		} else {
			f.scheduleAction(f.drawFaultDuration(), startAfterExit)
		}
	}
	startAfterExit()
}

func (f *faultSchedule) shiftWallClock(target *Node) {
	// One clock moves no record time, so some jumps affect all nodes.
	if offset := f.cluster.drawDuration(2*time.Hour) - time.Hour; offset > 20*time.Minute {
		f.cluster.ShiftAllWallClocks(offset)
	} else {
		target.ShiftWallClock(offset)
	}
}

// ShiftAllWallClocks moves every wall clock, as a wrong time server does.
func (c *Cluster) ShiftAllWallClocks(offset time.Duration) {
	for _, node := range c.Nodes {
		node.ShiftWallClock(offset)
	}
}
