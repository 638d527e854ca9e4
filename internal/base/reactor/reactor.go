// Package reactor runs the steps of a node's requests one after another on the thread
// that received them. Passing work to a goroutine wakes up to two threads, which costs
// more than most steps do. A Task is a coroutine instead, to which a worker switches
// directly. Idle workers wait for every Socket in one epoll instance.
//
// Invariants:
//
//  1. A task runs on one worker at a time, and runs again after each Wake.
//  2. While a task is queued, a worker is active or is being woken. Otherwise one is active or waits for the poller.
//  3. A task that blocks delays the others by about 2*stallTimeout at most, and not at all after Detach.
package reactor

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// pollInterval is how long a worker serves one queue before it turns to the others and to the poller.
	pollInterval = 400 * time.Microsecond
	// Another worker is woken when each has more than backlogPerWorker of expected work queued.
	backlogPerWorker = 600 * time.Microsecond
	// shortRunDuration is how long queued tasks wait for a stage, to save waking another worker.
	shortRunDuration = 300 * time.Microsecond
	// A task is detached if it is expected to run for longRunDuration, or another worker finds that
	// it has. After stallTimeout it is detached in any case.
	longRunDuration = 500 * time.Microsecond
	stallTimeout    = 5 * time.Millisecond
	// deferredPollInterval is the least time between two polls of the Normal sockets during DeferNormalSockets.
	deferredPollInterval = 600 * time.Microsecond
	// yieldInterval bounds how long a busy worker keeps other goroutines from its processor.
	yieldInterval = 2 * time.Millisecond
)

// reactor schedules tasks. A worker is in one of four states:
//
//   - active: it runs queued tasks;
//   - detached: it runs one task that may block, and is active again afterwards;
//   - blocked: it waits in the kernel, which wakes it without the runtime's scheduler;
//   - parked: it waits in the runtime's poller, without a thread or a processor. An idle process has only this one.
type reactor struct {
	poller *poller

	mutex  sync.Mutex
	queues [priorityCount]taskQueue
	// backlog is the sum of the expected durations of the queued tasks.
	backlog         time.Duration
	activeWorkers   []*worker
	blockedCount    int
	hasParkedWorker bool
	// isInterruptPending is set from poller.interruptWait until a worker receives that event.
	isInterruptPending bool
	// isDeferring may be read without the mutex.
	isDeferring    atomic.Bool
	normalPolledAt time.Duration
	// The watchdog is needed only while no blocked worker will time out.
	watchdog        *time.Timer
	isWatchdogArmed bool
}

// worker is a goroutine that runs queued tasks.
type worker struct {
	events eventBuffer
	// reactor.mutex guards the remaining fields. task is nil between tasks.
	task      *Task
	startedAt time.Duration
}

var clockOrigin = time.Now()

func readClock() time.Duration {
	return time.Since(clockOrigin)
}

// getReactor returns the scheduler of the process.
var getReactor = sync.OnceValue(func() *reactor {
	r := &reactor{poller: openPoller(), isWatchdogArmed: true}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.watchdog = time.AfterFunc(stallTimeout, r.handleWatchdog)
	r.addWorkerLocked()
	return r
})

// addWorkerLocked wakes a blocked worker, or starts a new one.
func (r *reactor) addWorkerLocked() {
	if r.blockedCount == 0 {
		started := &worker{}
		r.activeWorkers = append(r.activeWorkers, started)
		go r.runWorker(started)
	} else if !r.isInterruptPending {
		r.isInterruptPending = true
		r.poller.interruptWait()
	}
}

// ensureWorkerLocked restores invariant 2.
func (r *reactor) ensureWorkerLocked() {
	if len(r.activeWorkers) == 0 && (r.hasQueuedTaskLocked() || r.blockedCount == 0 && !r.hasParkedWorker && r.poller != nil) {
		r.addWorkerLocked()
	}
}

func (r *reactor) hasQueuedTaskLocked() bool {
	return r.queues != [priorityCount]taskQueue{}
}

func (r *reactor) deactivateWorkerLocked(w *worker) {
	index := slices.Index(r.activeWorkers, w)
	r.activeWorkers = slices.Delete(r.activeWorkers, index, index+1)
}

// getMaxBlockedCount leaves most processors to other goroutines, since a blocked worker keeps its own.
func getMaxBlockedCount() int {
	return runtime.GOMAXPROCS(0)/2 - 1
}

func (r *reactor) runWorker(w *worker) {
	r.mutex.Lock()
	for hasTimedOut := false; ; {
		r.runTasksLocked(w)
		r.deactivateWorkerLocked(w)
		switch {
		case r.poller != nil && !hasTimedOut && r.blockedCount < getMaxBlockedCount():
			r.blockedCount++
			r.mutex.Unlock()
			r.poller.waitForEvents(&w.events, stallTimeout)
			r.mutex.Lock()
			r.blockedCount--
			if hasTimedOut = w.events.isEmpty(); hasTimedOut && r.blockedCount == 0 {
				r.setDeferringLocked(false)
			}
		case r.poller != nil && r.blockedCount == 0 && len(r.activeWorkers) == 0 && !r.hasParkedWorker:
			r.hasParkedWorker = true
			r.mutex.Unlock()
			r.poller.parkUntilReady()
			r.poller.readEvents(&w.events)
			r.mutex.Lock()
			r.hasParkedWorker, hasTimedOut = false, false
		default:
			r.armWatchdogLocked()
			r.mutex.Unlock()
			return
		}
		r.activeWorkers = append(r.activeWorkers, w)
		r.detachLongTasksLocked()
		r.dispatchEventsLocked(w)
	}
}

// dispatchEventsLocked releases the mutex meanwhile. If w has no events, it polls for some.
func (r *reactor) dispatchEventsLocked(w *worker) {
	pollsNormal := r.isNormalPollDueLocked(deferredPollInterval)
	if pollsNormal {
		r.normalPolledAt = readClock()
	}
	r.mutex.Unlock()
	if w.events.isEmpty() {
		r.poller.readEvents(&w.events)
	}
	wasInterrupted := r.poller.dispatchEvents(&w.events, pollsNormal)
	r.mutex.Lock()
	r.isInterruptPending = r.isInterruptPending && !wasInterrupted
}

func (r *reactor) isNormalPollDueLocked(deferral time.Duration) bool {
	return r.isDeferring.Load() && readClock()-r.normalPolledAt >= deferral
}

// DeferNormalSockets selects whether the sockets of priority Normal wait until a worker runs for another
// reason, and then are served together. The caller must expect such a reason soon, because a short timer would
// cost as much as the wake-ups that it saves. If none comes, the deferral ends after about stallTimeout.
func DeferNormalSockets(isDeferring bool) {
	r := getReactor()
	if r.isDeferring.Load() != isDeferring {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.setDeferringLocked(isDeferring)
		r.armWatchdogLocked()
	}
}

func (r *reactor) setDeferringLocked(isDeferring bool) {
	if r.poller != nil && r.isDeferring.Swap(isDeferring) != isDeferring {
		r.poller.setNormalDeferred(isDeferring)
	}
}

// runTasksLocked returns when no task is queued.
func (r *reactor) runTasksLocked(w *worker) {
	for yieldAt := readClock() + yieldInterval; ; {
		r.runQueueLocked(w, Urgent)
		r.runQueueLocked(w, Elevated)
		r.runQueueLocked(w, Urgent)
		r.runQueueLocked(w, Normal)
		r.runQueueLocked(w, Urgent)
		r.runQueueLocked(w, Background)
		if !r.hasQueuedTaskLocked() && !r.isNormalPollDueLocked(deferredPollInterval) {
			return
		}
		if w.startedAt > yieldAt {
			r.mutex.Unlock()
			runtime.Gosched()
			r.mutex.Lock()
			yieldAt = readClock() + yieldInterval
		}
		if r.poller != nil {
			r.dispatchEventsLocked(w)
		}
	}
}

// runQueueLocked runs tasks for about pollInterval, each without the mutex.
func (r *reactor) runQueueLocked(w *worker, priority Priority) {
	queue := &r.queues[priority]
	if queue.first == nil {
		return
	}
	now := readClock()
	for deadline := now + pollInterval; queue.first != nil && now < deadline; {
		task := queue.popTask()
		r.backlog -= task.expectedDuration
		task.state, task.worker, w.task, w.startedAt = running, w, task, now
		if task.expectedDuration > longRunDuration {
			task.detachLocked()
		}
		if count := len(r.activeWorkers); r.backlog > backlogPerWorker*time.Duration(count) && count < runtime.GOMAXPROCS(0) {
			r.addWorkerLocked()
		}
		r.armWatchdogLocked()

		r.mutex.Unlock()
		_, isSuspended := task.resume()
		duration := readClock() - now
		r.mutex.Lock()

		now, w.task = now+duration, nil
		task.attachLocked(now)
		task.finishRunLocked(duration, isSuspended)
	}
}

func (r *reactor) armWatchdogLocked() {
	if !r.isWatchdogArmed && r.blockedCount == 0 && (len(r.activeWorkers) > 0 || r.isDeferring.Load()) {
		r.isWatchdogArmed = true
		r.watchdog.Reset(stallTimeout)
	}
}

func (r *reactor) detachLongTasksLocked() {
	for _, w := range slices.Backward(r.activeWorkers) {
		if w.task != nil && readClock()-w.startedAt >= longRunDuration {
			w.task.detachLocked()
		}
	}
}

func (r *reactor) handleWatchdog() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.detachLongTasksLocked()
	if r.isNormalPollDueLocked(stallTimeout) {
		r.setDeferringLocked(false)
	}
	r.isWatchdogArmed = false
	r.armWatchdogLocked()
}
