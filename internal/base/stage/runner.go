package stage

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/base/unfair"
)

const (
	// MaxPrefetchTasks bounds the Prefetch tasks that are queued or running.
	MaxPrefetchTasks = 512
	// prefetchWorkerCount is the queue depth that prefetch offers the disk.
	prefetchWorkerCount = 128
	// lookupPool holds the Prefetch tasks that seldom block.
	lookupPool = Count
	// lookupWorkerCount leaves processors to the loop during a backlog.
	lookupWorkerCount = 5
)

// LookupScheduler is a Scheduler on which a Prefetch task can wait for the disk without a thread. A thread that
// blocked in a read would keep one of the runtime's few processors, and so delay the loop whenever the disk is slow.
type LookupScheduler interface {
	Scheduler
	// ScheduleLookup queues a task that seldom blocks. Any goroutine may call it.
	ScheduleLookup(task Task)
}

// Runner is the production Scheduler. Each stage is a pool of coroutines, with
// one for an ordered stage, so a task starts on the thread that scheduled it.
type Runner struct {
	postEvent                    func(Event)
	pools                        [lookupPool + 1]pool
	logCoroutine, applyCoroutine *reactor.Task
	loop                         *reactor.Task
	isStopped                    atomic.Bool
	coroutines                   sync.WaitGroup
}

// pool holds the queued tasks and the idle coroutines of one stage.
type pool struct {
	mutex unfair.Mutex
	tasks []Task
	// idle is a stack, whose top has the warmest caches.
	idle []*reactor.Task
	// startedAt is when the running task of Flush or Maintenance began, or nil.
	startedAt atomic.Pointer[time.Time]
}

// StartRunner starts the stages. They pass each completion to postEvent.
func StartRunner(postEvent func(Event)) *Runner {
	r := &Runner{postEvent: postEvent}
	for stage := range lookupPool + 1 {
		pool, coroutineCount, priority := &r.pools[stage], 1, reactor.Background
		switch stage {
		case Prefetch:
			coroutineCount, priority = prefetchWorkerCount, reactor.Elevated
		case lookupPool:
			coroutineCount, priority = lookupWorkerCount, reactor.Elevated
		case Log:
			priority = reactor.Urgent
		}
		r.coroutines.Add(coroutineCount)
		for range coroutineCount {
			pool.idle = append(pool.idle, reactor.NewTask(priority, func(coroutine *reactor.Task) { r.runTasks(stage, coroutine) }))
		}
	}
	r.logCoroutine, r.applyCoroutine = r.pools[Log].idle[0], r.pools[Apply].idle[0]
	return r
}

// SetLoop names the task of StartLongEvaluation, before that task first runs.
func (r *Runner) SetLoop(loop *reactor.Task) {
	r.loop = loop
}

// Schedule implements Scheduler.
func (r *Runner) Schedule(stage Stage, task Task) {
	pool := &r.pools[stage]
	pool.mutex.Lock()
	pool.tasks = append(pool.tasks, task)
	var idle *reactor.Task
	if last := len(pool.idle) - 1; last >= 0 {
		idle, pool.idle = pool.idle[last], pool.idle[:last]
	}
	pool.mutex.Unlock()
	if idle != nil {
		idle.Wake()
	}
}

// ScheduleLookup implements LookupScheduler.
func (r *Runner) ScheduleLookup(task Task) {
	r.Schedule(lookupPool, task)
}

// Stop waits for the running tasks and discards the queued ones, as a crash
// would. The loop must have stopped.
func (r *Runner) Stop() {
	r.isStopped.Store(true)
	for stage := range lookupPool + 1 {
		// Each coroutine returns at its next task.
		for range prefetchWorkerCount {
			r.Schedule(stage, func() Event { return nil })
		}
	}
	r.coroutines.Wait()
}

func (r *Runner) runTasks(stage Stage, coroutine *reactor.Task) {
	defer r.coroutines.Done()
	for {
		task := r.pools[stage].takeTask(coroutine)
		if task == nil {
			coroutine.Suspend()
			continue
		}
		if r.isStopped.Load() {
			return
		}
		if stage == Apply || stage == lookupPool {
			coroutine.DetachIfSlow()
		} else {
			coroutine.Detach()
		}
		if completion := r.runTask(stage, task); completion != nil {
			// The same thread then runs the loop, unless the stage has another task.
			coroutine.Attach()
			r.postEvent(completion)
		}
	}
}

func (r *Runner) runTask(stage Stage, task Task) Event {
	if stage == Flush || stage == Maintenance {
		r.pools[stage].startedAt.Store(new(time.Now()))
		defer r.pools[stage].startedAt.Store(nil)
	}
	return task()
}

// GetTaskDuration returns how long the current task of Flush or Maintenance has run, or 0. It never blocks.
func (r *Runner) GetTaskDuration(stage Stage) time.Duration {
	if startedAt := r.pools[stage].startedAt.Load(); startedAt != nil {
		return time.Since(*startedAt)
	}
	return 0
}

// takeTask returns nil once it has made coroutine idle.
func (p *pool) takeTask(coroutine *reactor.Task) Task {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.tasks) == 0 {
		p.idle = append(p.idle, coroutine)
		return nil
	}
	task := p.tasks[0]
	p.tasks = slices.Delete(p.tasks, 0, 1)
	return task
}
