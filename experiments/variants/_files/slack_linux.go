package host

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	timerSlack = time.Microsecond
	// slackThreadCount exceeds the threads that a busy node uses. Later threads
	// inherit the slack of the thread that creates them.
	slackThreadCount = 3 * serverProcessorCount
)

// reduceTimerSlack shortens each hand-over between goroutines. The runtime sleeps
// for 3 µs before it steals a goroutine that has just become runnable, and the
// default slack extends that sleep by 50 µs. Only a thread can set its own slack.
func reduceTimerSlack() {
	var allLocked sync.WaitGroup
	allLocked.Add(slackThreadCount)
	for range slackThreadCount {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // A failure costs latency only.
			allLocked.Done()
			allLocked.Wait()
		}()
	}
}
