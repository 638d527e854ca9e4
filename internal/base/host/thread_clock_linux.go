package host

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadThreadTime reads the clock of the thread that runs the caller.
func ReadThreadTime() ThreadTime {
	var clock unix.Timespec
	threadID := unix.Gettid()
	if unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &clock) != nil || unix.Gettid() != threadID {
		return ThreadTime{}
	}
	return ThreadTime{threadID, time.Duration(clock.Nano())}
}
