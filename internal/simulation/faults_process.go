package simulation

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/stage"
)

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
	f.holdRandomStage(victim, 3*electionDuration+f.drawFaultDuration())
	f.workload.startBurst(electionDuration)
	f.scheduleAction(electionDuration/2, func() { f.forceElection(victim) })
	f.scheduleAction(2*electionDuration, func() {
		f.promoteNode(victim, 2*electionDuration)
		f.workload.startBurst(2 * electionDuration)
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

// crashCandidate lets a follower campaign with a stalled WAL, and again after a crash.
func (f *faultSchedule) crashCandidate(victim *Node) {
	c := f.cluster
	candidate := drawElement(c.random, c.Nodes...)
	if !candidate.IsRunning() || candidate.IsLeader() {
		candidate = victim
	}
	candidate.HoldStage(stage.Log)
	f.promoteNode(candidate, 10*electionDuration)
	f.scheduleAction(2*electionDuration, c.DropMessages(From(candidate), To(f.drawGroup(victim, len(c.Nodes))...), OfType(raftpb.MsgApp)).Remove)
	f.scheduleAction(c.drawDuration(2*electionDuration), func() {
		candidate.KillProcess()
		candidate.StartProcess()
	})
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
