package bench

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// timerResolution trades lag for CPU time; journal/decisions/08-load-generator.md has the figures.
const timerResolution = 200 * time.Microsecond

// raiseTimerResolution makes Go timers fire, and sockets be polled, within about timerResolution until restore is called.
// An idle Go process sleeps in epoll_wait, whose timeout is in whole milliseconds. And if that call readies one
// goroutine, such as the one that decodes a scan page, no other thread takes over the polling while it runs.
// A goroutine that yields wakes another thread, which does both.
func raiseTimerResolution() (restore func()) {
	var isStopped atomic.Bool
	go func() {
		for period := unix.NsecToTimespec(timerResolution.Nanoseconds()); !isStopped.Load(); runtime.Gosched() {
			_ = unix.Nanosleep(&period, nil) // A signal only shortens the sleep.
		}
	}()
	return func() { isStopped.Store(true) }
}
