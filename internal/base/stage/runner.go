package stage

import "sync"

const (
	// MaxPrefetchTasks bounds the Prefetch tasks that are queued or running.
	MaxPrefetchTasks = 512
	// prefetchWorkerCount is the queue depth that prefetch offers the disk.
	prefetchWorkerCount = 128
)

// Runner is the production Scheduler: one goroutine per ordered stage and a
// pool for Prefetch.
type Runner struct {
	postEvent     func(Event)
	orderedTasks  [Prefetch]*Mailbox[Task]
	prefetchTasks chan Task
	stopped       chan struct{}
	workers       sync.WaitGroup
}

// StartRunner starts the stages. They pass each completion to postEvent.
func StartRunner(postEvent func(Event)) *Runner {
	r := &Runner{postEvent: postEvent, prefetchTasks: make(chan Task, MaxPrefetchTasks), stopped: make(chan struct{})}
	for stage := range r.orderedTasks {
		r.orderedTasks[stage] = NewMailbox[Task]()
		r.workers.Go(func() { r.runOrderedStage(r.orderedTasks[stage]) })
	}
	for range prefetchWorkerCount {
		r.workers.Go(func() {
			for task := range r.prefetchTasks {
				r.runTask(task)
			}
		})
	}
	return r
}

// Schedule implements Scheduler.
func (r *Runner) Schedule(stage Stage, task Task) {
	if stage == Prefetch {
		r.prefetchTasks <- task
	} else {
		r.orderedTasks[stage].Post(task)
	}
}

// Stop waits for the running tasks and discards the queued ones, as a crash
// would. The loop must have stopped.
func (r *Runner) Stop() {
	close(r.stopped)
	close(r.prefetchTasks)
	r.workers.Wait()
}

func (r *Runner) runOrderedStage(mailbox *Mailbox[Task]) {
	var tasks []Task
	for {
		select {
		case <-r.stopped:
			return
		case <-mailbox.Signal:
		}
		tasks = mailbox.Drain(tasks)
		for _, task := range tasks {
			r.runTask(task)
		}
	}
}

func (r *Runner) runTask(task Task) {
	select {
	case <-r.stopped:
	default:
		if completion := task(); completion != nil {
			r.postEvent(completion)
		}
	}
}
