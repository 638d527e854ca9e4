package stage

import (
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/reactor"
)

// pollInterval is about the time in which an SSD answers a read.
const pollInterval = 150 * time.Microsecond

// poller repeats the Prefetch tasks that wait for the disk. A thread that blocked in a read would
// keep one of the runtime's few processors, and so delay the loop whenever the disk is slow.
type poller struct {
	coroutine *reactor.Task

	mutex sync.Mutex
	// alarm is nil after stopPolling.
	alarm *reactor.Alarm
	tasks []Task
}

// SchedulePoll queues task on the Prefetch stage within about pollInterval.
// It does nothing and reports false if scheduler has no clock.
func SchedulePoll(scheduler Scheduler, task Task) bool {
	runner, isRunner := scheduler.(*Runner)
	if isRunner {
		runner.poller.addTask(task)
	}
	return isRunner
}

func (p *poller) startPolling(scheduler Scheduler) {
	p.coroutine = reactor.NewTask(reactor.Urgent, func(coroutine *reactor.Task) {
		for p.releaseTasks(scheduler) {
			coroutine.Suspend()
		}
	})
	p.alarm = reactor.NewAlarm(p.coroutine)
}

func (p *poller) addTask(task Task) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.tasks = append(p.tasks, task); len(p.tasks) == 1 {
		p.alarm.SetDelay(pollInterval)
	}
}

func (p *poller) releaseTasks(scheduler Scheduler) (isPolling bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, task := range p.tasks {
		scheduler.Schedule(Prefetch, task)
	}
	clear(p.tasks)
	p.tasks = p.tasks[:0]
	return p.alarm != nil
}

func (p *poller) stopPolling() {
	p.mutex.Lock()
	p.alarm.Close()
	p.alarm = nil
	p.mutex.Unlock()
	p.coroutine.Run()
}
