package reactor

import (
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"time"
)

// Priority selects the queue of a task. Workers alternate between the queues.
type Priority uint8

// The priorities.
const (
	// Normal is for tasks of which there can be thousands.
	Normal Priority = iota
	// Urgent is for the few tasks that must not wait behind those.
	Urgent
	// Elevated precedes Normal too, but is for tasks that are woken in bursts.
	Elevated
	// Background is for the few tasks that should follow the Normal ones.
	Background
	priorityCount
)

type taskState uint8

const (
	suspended taskState = iota
	queued
	running
	// runningAndWoken is queued again when it suspends.
	runningAndWoken
	finished
)

// Task is a coroutine. Before it blocks in anything but Suspend, or computes for long, it calls Detach.
type Task struct {
	reactor  *reactor
	priority Priority
	resume   func() (struct{}, bool)
	yield    func(struct{}) bool
	done     chan struct{}

	// reactor.mutex guards the remaining fields.
	state taskState
	// worker is nil unless the task runs.
	worker     *worker
	isDetached bool
	next       *Task
	// expectedDuration is a moving average of its runs.
	expectedDuration time.Duration
}

// NewTask returns a task that calls run after its first Wake.
func NewTask(priority Priority, run func(*Task)) *Task {
	t := &Task{reactor: getReactor(), priority: priority, done: make(chan struct{})}
	t.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			// The worker repeats the panic with its own stack.
			if value := recover(); value != nil {
				panic(fmt.Sprintf("%v\n\n%s", value, debug.Stack()))
			}
		}()
		t.yield = yield
		run(t)
	})
	return t
}

// Run wakes the task and waits until it has returned.
func (t *Task) Run() {
	t.Wake()
	<-t.done
}

// Suspend returns after a Wake that followed the last return of Suspend. Only the task may call it.
// A task can have several sources of wake-ups, so it checks its condition again.
func (t *Task) Suspend() {
	t.yield(struct{}{})
}

// Wake makes the task run. Any goroutine may call it, and it never blocks.
func (t *Task) Wake() {
	t.reactor.lockMutex()
	defer t.reactor.unlockMutex()
	switch t.state {
	case suspended:
		t.scheduleLocked()
	case running:
		t.state = runningAndWoken
	case queued, runningAndWoken, finished:
	}
}

func (t *Task) scheduleLocked() {
	r := t.reactor
	t.state = queued
	r.queues[t.priority].pushTask(t)
	r.backlog += t.expectedDuration
	if t.priority == Urgent {
		r.detachLongTasksLocked()
	}
	r.ensureWorkerLocked()
}

func (t *Task) finishRunLocked(duration time.Duration, isSuspended bool) {
	t.worker = nil
	t.expectedDuration += (min(duration, 2*longRunDuration) - t.expectedDuration) / 4
	switch {
	case !isSuspended:
		t.state = finished
		close(t.done)
	case t.state == runningAndWoken:
		t.scheduleLocked()
	default:
		t.state = suspended
	}
}

// Detach lets the task block until its next Suspend, because other workers take over the other tasks.
// It wakes a thread only if one is queued. Any goroutine may call it, also on a nil Task.
func (t *Task) Detach() {
	if t != nil {
		t.reactor.lockMutex()
		defer t.reactor.unlockMutex()
		t.detachLocked()
	}
}

func (t *Task) detachLocked() {
	if t.worker != nil && !t.isDetached {
		t.isDetached = true
		t.reactor.deactivateWorkerLocked(t.worker)
		t.reactor.ensureWorkerLocked()
	}
}

// DetachIfSlow precedes work that seldom blocks. It is Detach unless the task's runs are short and another
// worker waits for events, which would then also take over the queued tasks. Only the task may call it.
func (t *Task) DetachIfSlow() {
	t.reactor.lockMutex()
	defer t.reactor.unlockMutex()
	if t.reactor.blockedCount == 0 || t.expectedDuration > shortRunDuration {
		t.detachLocked()
	}
}

// Attach undoes Detach, so that the tasks that this one wakes wait for its worker. Only the task may call it.
func (t *Task) Attach() {
	t.reactor.lockMutex()
	defer t.reactor.unlockMutex()
	t.attachLocked(readClock())
}

func (t *Task) attachLocked(now time.Duration) {
	if t.isDetached {
		t.isDetached, t.worker.startedAt = false, now
		t.reactor.activeWorkers = append(t.reactor.activeWorkers, t.worker)
	}
}

// TaskContext is a context that only one task uses.
type TaskContext interface {
	// GetTask may return nil.
	GetTask() *Task
}

// GetTask returns the task of a TaskContext. It returns nil for a derived context, which other goroutines may use.
func GetTask(ctx context.Context) *Task {
	if owned, isOwned := ctx.(TaskContext); isOwned {
		return owned.GetTask()
	}
	return nil
}

// taskQueue is a FIFO queue that is linked through Task.next.
type taskQueue struct {
	first, last *Task
}

func (q *taskQueue) pushTask(task *Task) {
	if q.first == nil {
		q.first = task
	} else {
		q.last.next = task
	}
	q.last = task
}

func (q *taskQueue) popTask() *Task {
	task := q.first
	q.first, task.next = task.next, nil
	if q.first == nil {
		q.last = nil
	}
	return task
}
