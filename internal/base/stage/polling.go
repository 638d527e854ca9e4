package stage

import (
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/reactor"
)

const (
	// pollInterval is about the time in which an SSD answers a read.
	pollInterval = 150 * time.Microsecond
	// Each waiting task lengthens the interval by more than its poll takes, so a slow disk cannot turn the lookup workers to polling.
	intervalPerTask = 20 * time.Microsecond
	// lookupPool holds the Prefetch tasks that seldom block.
	lookupPool = Count
	// lookupWorkerCount leaves processors to the loop during a backlog.
	lookupWorkerCount = 5
)

// LookupScheduler is a Scheduler with a clock, on which a Prefetch task can wait for the disk without a thread.
type LookupScheduler interface {
	Scheduler
	// ScheduleLookup queues a task that seldom blocks. SchedulePoll does so after a short delay.
	ScheduleLookup(task Task)
	SchedulePoll(task Task)
}

// poller repeats the Prefetch tasks that wait for the disk. A thread that blocked in a read would
// keep one of the runtime's few processors, and so delay the loop whenever the disk is slow.
type poller struct {
	coroutine *reactor.Task

	mutex sync.Mutex
	// alarm is nil after stopPolling.
	alarm *reactor.Alarm
	tasks []Task
	// releasedCount is the number of tasks in the last round of polls.
	releasedCount int
}

// ScheduleLookup implements LookupScheduler.
func (r *Runner) ScheduleLookup(task Task) {
	r.Schedule(lookupPool, task)
}

// SchedulePoll implements LookupScheduler.
func (r *Runner) SchedulePoll(task Task) {
	r.poller.addTask(task)
}

func (p *poller) startPolling(runner *Runner) {
	p.coroutine = reactor.NewTask(reactor.Urgent, func(coroutine *reactor.Task) {
		for p.releaseTasks(runner) {
			coroutine.Suspend()
		}
	})
	p.alarm = reactor.NewAlarm(p.coroutine)
}

func (p *poller) addTask(task Task) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.tasks = append(p.tasks, task); len(p.tasks) == 1 {
		p.alarm.SetDelay(pollInterval + time.Duration(p.releasedCount)*intervalPerTask)
	}
}

func (p *poller) releaseTasks(runner *Runner) (isPolling bool) {
	p.mutex.Lock()
	tasks, isPolling := p.tasks, p.alarm != nil
	p.tasks, p.releasedCount = nil, len(tasks)
	p.mutex.Unlock()
	for _, task := range tasks {
		runner.ScheduleLookup(task)
	}
	return isPolling
}

func (p *poller) stopPolling() {
	p.mutex.Lock()
	p.alarm.Close()
	p.alarm = nil
	p.mutex.Unlock()
	p.coroutine.Run()
}
