package stage

import (
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/reactor"
)

const (
	// pollInterval is about the time in which an SSD answers a read.
	pollInterval = 150 * time.Microsecond
	// pollGroupSize polls share a coroutine, since most take less time than waking one.
	pollGroupSize = 6
)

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
		p.alarm.SetDelay(pollInterval)
	}
}

func (p *poller) releaseTasks(runner *Runner) (isPolling bool) {
	p.mutex.Lock()
	tasks, isPolling := p.tasks, p.alarm != nil
	p.tasks = nil
	p.mutex.Unlock()
	for group := range slices.Chunk(tasks, pollGroupSize) {
		runner.Schedule(Prefetch, func() Event {
			for _, task := range group {
				if completion := task(); completion != nil {
					runner.postEvent(completion)
				}
			}
			return nil
		})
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
