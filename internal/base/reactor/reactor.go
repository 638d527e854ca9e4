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

	"hubbard.example/ledgerkv/internal/base/unfair"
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
	// yieldInterval bounds how long a busy worker keeps other goroutines from its processor.
	yieldInterval = 2 * time.Millisecond
	// A worker also yields before a wait, after idleYieldInterval. Otherwise the runtime's monitor would take its processor
	// after 10 ms and then poll every 20 µs, and until then no thread might wait for the runtime's timers and sockets.
	idleYieldInterval = 8 * time.Millisecond
)

// reactor schedules tasks. A worker is in one of four states:
//
//   - active: it runs queued tasks;
//   - detached: it runs one task that may block, and is active again afterwards;
//   - blocked: it waits in the kernel, which wakes it without the runtime's scheduler;
//   - parked: it waits in the runtime's poller, without a thread or a processor. An idle process has only this one.
type reactor struct {
	poller *poller
	// processorCount is a recent GOMAXPROCS. Reading that takes the lock of the runtime's scheduler.
	processorCount atomic.Int64

	mutex  unfair.Mutex
	queues [priorityCount]taskQueue
	// backlog is the sum of the expected durations of the queued tasks.
	backlog         time.Duration
	activeWorkers   []*worker
	blockedCount    int
	hasParkedWorker bool
	// isInterruptPending is set from needsInterrupt until a worker receives that event.
	isInterruptPending bool
	// unlockMutex performs these wake-ups, since each takes longer than any other use of the mutex.
	needsInterrupt   bool
	unstartedWorkers []*worker
	// The watchdog is needed only while no blocked worker will time out.
	watchdog        *time.Timer
	isWatchdogArmed bool
}

// worker is a goroutine that runs queued tasks.
type worker struct {
	events    eventBuffer
	yieldedAt time.Duration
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
	r.lockMutex()
	defer r.unlockMutex()
	r.watchdog = time.AfterFunc(stallTimeout, r.handleWatchdog)
	r.addWorkerLocked()
	return r
})

func (r *reactor) lockMutex() {
	r.mutex.Lock()
}

func (r *reactor) unlockMutex() {
	needsInterrupt, unstarted := r.needsInterrupt, r.unstartedWorkers
	r.needsInterrupt, r.unstartedWorkers = false, nil
	r.mutex.Unlock()
	if needsInterrupt {
		r.poller.interruptWait()
	}
	for _, w := range unstarted {
		go r.runWorker(w)
	}
}

// addWorkerLocked wakes a blocked worker, or starts a new one.
func (r *reactor) addWorkerLocked() {
	if r.blockedCount == 0 {
		started := &worker{}
		r.activeWorkers = append(r.activeWorkers, started)
		r.unstartedWorkers = append(r.unstartedWorkers, started)
	} else if !r.isInterruptPending {
		r.isInterruptPending, r.needsInterrupt = true, true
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
func (r *reactor) getMaxBlockedCount() int {
	return int(r.processorCount.Load())/2 - 1
}

func (r *reactor) readProcessorCount() {
	r.processorCount.Store(int64(runtime.GOMAXPROCS(0)))
}

func (r *reactor) yieldProcessor(w *worker) {
	runtime.Gosched()
	r.readProcessorCount()
	w.yieldedAt = readClock()
}

func (r *reactor) runWorker(w *worker) {
	r.readProcessorCount()
	r.lockMutex()
	for hasTimedOut := false; ; {
		r.runTasksLocked(w)
		r.deactivateWorkerLocked(w)
		switch {
		case r.poller != nil && !hasTimedOut && r.blockedCount < r.getMaxBlockedCount():
			r.blockedCount++
			r.unlockMutex()
			if readClock()-w.yieldedAt > idleYieldInterval {
				r.yieldProcessor(w)
			}
			r.poller.waitForEvents(&w.events, stallTimeout)
			r.lockMutex()
			r.blockedCount--
			hasTimedOut = w.events.isEmpty()
		case r.poller != nil && r.blockedCount == 0 && len(r.activeWorkers) == 0 && !r.hasParkedWorker:
			r.hasParkedWorker = true
			r.isWatchdogArmed = r.isWatchdogArmed && !r.watchdog.Stop()
			r.unlockMutex()
			r.poller.parkUntilReady()
			r.readProcessorCount()
			r.poller.readEvents(&w.events)
			r.lockMutex()
			r.hasParkedWorker, hasTimedOut, w.yieldedAt = false, false, 0
		default:
			r.armWatchdogLocked()
			r.unlockMutex()
			return
		}
		r.activeWorkers = append(r.activeWorkers, w)
		r.detachLongTasksLocked()
		r.dispatchEventsLocked(w)
	}
}

// dispatchEventsLocked releases the mutex meanwhile. If w has no events, it polls for some.
func (r *reactor) dispatchEventsLocked(w *worker) {
	r.unlockMutex()
	if w.events.isEmpty() {
		r.poller.readEvents(&w.events)
	}
	wasInterrupted := r.poller.dispatchEvents(&w.events)
	r.lockMutex()
	r.isInterruptPending = r.isInterruptPending && !wasInterrupted
}

// runTasksLocked returns when no task is queued, or more workers are active than there are processors. Each task that
// has blocked leaves such a worker, and under a backlog they would all stay, and keep every other goroutine waiting for a processor.
func (r *reactor) runTasksLocked(w *worker) {
	for yieldAt := readClock() + yieldInterval; ; {
		r.runQueueLocked(w, Urgent)
		r.runQueueLocked(w, Elevated)
		r.runQueueLocked(w, Urgent)
		r.runQueueLocked(w, Normal)
		r.runQueueLocked(w, Urgent)
		r.runQueueLocked(w, Background)
		if !r.hasQueuedTaskLocked() || len(r.activeWorkers) > int(r.processorCount.Load()) {
			return
		}
		if w.startedAt > yieldAt {
			r.unlockMutex()
			r.yieldProcessor(w)
			r.lockMutex()
			yieldAt = w.yieldedAt + yieldInterval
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
		if count := len(r.activeWorkers); r.backlog > backlogPerWorker*time.Duration(count) && count < int(r.processorCount.Load()) {
			r.addWorkerLocked()
		}
		r.armWatchdogLocked()

		r.unlockMutex()
		_, isSuspended := task.resume()
		duration := readClock() - now
		r.lockMutex()

		now, w.task = now+duration, nil
		task.attachLocked(now)
		task.finishRunLocked(duration, isSuspended)
	}
}

func (r *reactor) armWatchdogLocked() {
	if !r.isWatchdogArmed && r.blockedCount == 0 && len(r.activeWorkers) > 0 {
		r.isWatchdogArmed = true
		r.watchdog.Reset(stallTimeout)
	}
}

func (r *reactor) detachLongTasksLocked() {
	now := readClock()
	for _, w := range slices.Backward(r.activeWorkers) {
		if w.task != nil && now-w.startedAt >= longRunDuration {
			w.task.detachLocked()
		}
	}
}

func (r *reactor) handleWatchdog() {
	r.lockMutex()
	defer r.unlockMutex()
	r.detachLongTasksLocked()
	r.isWatchdogArmed = false
	r.armWatchdogLocked()
}
