package simulation

import (
	"time"

	"hubbard.example/ledgerkv/internal/base/stage"
)

var stageNames = [stage.Count]string{
	stage.Log:         "Log",
	stage.Apply:       "Apply",
	stage.Flush:       "Flush",
	stage.Maintenance: "Maintenance",
	stage.Backlog:     "Backlog",
	stage.Prefetch:    "Prefetch",
}

// actionQueue runs each action of one process as its own step, after a latency,
// and never while the queue is held or the process is paused.
type actionQueue struct {
	process *process
	// ordered actions run in order and their latencies add up. The others overlap.
	ordered bool
	held    bool

	idleAt time.Duration
	due    []func()
	// pendingCount includes the actions whose latency has not passed.
	pendingCount int
}

func (q *actionQueue) addAction(latency time.Duration, action func()) {
	timeline := &q.process.cluster.timeline
	startAt := timeline.now
	if q.ordered {
		startAt = max(q.idleAt, startAt)
	}
	q.idleAt = q.process.node.degradation.getNextRunTime(startAt + latency)
	q.pendingCount++
	timeline.scheduleStep(q.idleAt-timeline.now, func() {
		q.due = append(q.due, action)
		q.runDueActions()
	})
}

func (q *actionQueue) runDueActions() {
	if !q.held && !q.process.paused && q.runFirstAction() {
		q.scheduleDueActions()
	}
}

func (q *actionQueue) scheduleDueActions() {
	if cluster := q.process.cluster; len(q.due) > 0 {
		cluster.timeline.scheduleStep(cluster.drawLatency(cluster.config.TaskLatency), q.runDueActions)
	}
}

func (q *actionQueue) runFirstAction() bool {
	if len(q.due) == 0 || q.process.ended {
		return false
	}
	action := q.due[0]
	q.due = q.due[1:]
	q.pendingCount--
	action()
	return true
}

func (q *actionQueue) setHeld(held bool) {
	q.held = held
	q.scheduleDueActions()
}

// Schedule implements stage.Scheduler.
func (p *process) Schedule(taskStage stage.Stage, task stage.Task) {
	config := &p.cluster.config
	latency := max(config.DiskLatency, p.node.degradation.DiskLatency)
	switch taskStage {
	case stage.Apply:
		latency = config.TaskLatency
	case stage.Prefetch:
		latency, task = 2*config.TaskLatency, p.watchPrefetch(task)
	default:
	}
	p.tasks[taskStage].addAction(p.cluster.drawLatency(latency), func() {
		p.cluster.trace("%v runs a %s task", p.node, stageNames[taskStage])
		var completion stage.Event
		if !p.runInterruptibly(func() { completion = task() }) {
			return
		}
		if completion != nil {
			p.completions[taskStage].addAction(p.cluster.drawLatency(config.TaskLatency/2), func() { p.postEvent(completion) })
		}
		switch taskStage {
		case stage.Apply:
			p.checkLedgerEnd()
		case stage.Flush:
			p.checkNewSnapshots()
		default:
		}
	})
}

// watchPrefetch counts the prefetches that complete after a rollback.
func (p *process) watchPrefetch(task stage.Task) stage.Task {
	epoch := p.replica.GetStatus().RollbackEpoch
	return func() stage.Event {
		completion := task()
		return func() error {
			if p.replica.GetStatus().RollbackEpoch != epoch {
				p.cluster.recordEvent("stale prefetch", p.node)
			}
			return completion()
		}
	}
}

// HoldStage keeps the stage's tasks from running. Every hold ends with the process.
func (n *Node) HoldStage(held stage.Stage) {
	n.cluster.recordEvent("hold of stage "+stageNames[held], n)
	n.getProcess().tasks[held].setHeld(true)
}

// ReleaseStage ends HoldStage.
func (n *Node) ReleaseStage(held stage.Stage) {
	n.getProcess().tasks[held].setHeld(false)
}

// HoldCompletions lets the stage's tasks run, but keeps their completions from the loop.
func (n *Node) HoldCompletions(held stage.Stage) {
	n.cluster.recordEvent("hold of completions of "+stageNames[held], n)
	n.getProcess().completions[held].setHeld(true)
}

// ReleaseCompletions ends HoldCompletions.
func (n *Node) ReleaseCompletions(held stage.Stage) {
	n.getProcess().completions[held].setHeld(false)
}

// CountPendingTasks returns the number of the stage's tasks that have not run.
func (n *Node) CountPendingTasks(pending stage.Stage) int {
	return n.getProcess().tasks[pending].pendingCount
}

// CountPendingCompletions returns the number of the stage's tasks that have
// run and whose completions have not reached the loop's inbox.
func (n *Node) CountPendingCompletions(pending stage.Stage) int {
	return n.getProcess().completions[pending].pendingCount
}

// RunNextTask waits for a task of a held stage, and runs only that one.
func (n *Node) RunNextTask(held stage.Stage) {
	n.cluster.reporter.Helper()
	n.cluster.RunUntil("a held task runs", n.getProcess().tasks[held].runFirstAction)
}

// DeliverNextCompletion waits for a held completion, and passes only that one to the loop.
func (n *Node) DeliverNextCompletion(held stage.Stage) {
	n.cluster.reporter.Helper()
	n.cluster.RunUntil("a held completion is delivered", n.getProcess().completions[held].runFirstAction)
}

// HoldLoop stops the loop while the stages continue. Its events accumulate and
// form one round after ReleaseLoop.
func (n *Node) HoldLoop() {
	n.cluster.recordEvent("hold of the loop", n)
	n.getProcess().rounds.setHeld(true)
}

// ReleaseLoop ends HoldLoop.
func (n *Node) ReleaseLoop() {
	n.getProcess().rounds.setHeld(false)
}

// PauseProcess stops the loop and every stage, as SIGSTOP does.
func (n *Node) PauseProcess() {
	n.cluster.recordEvent("process pause", n)
	n.getProcess().paused = true
}

// ResumeProcess ends PauseProcess.
func (n *Node) ResumeProcess() {
	n.getProcess().resumeQueues()
}

func (p *process) resumeQueues() {
	p.paused = false
	for _, queue := range p.getQueues() {
		queue.scheduleDueActions()
	}
}

func (p *process) getQueues() []*actionQueue {
	queues := []*actionQueue{&p.rounds}
	for index := range stage.Count {
		queues = append(queues, &p.tasks[index], &p.completions[index])
	}
	return queues
}
