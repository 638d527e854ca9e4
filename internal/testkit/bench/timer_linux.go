package bench

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// timerResolution trades lag for CPU time; journal/08-load-generator.md has the figures.
const timerResolution = 200 * time.Microsecond

// raiseTimerResolution makes Go timers fire within about timerResolution until
// restore is called. An idle Go process sleeps in epoll_wait, whose timeout is
// in whole milliseconds; a periodic timerfd in the same epoll set ends that sleep.
func raiseTimerResolution() (restore func(), err error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	period := unix.NsecToTimespec(timerResolution.Nanoseconds())
	if err := unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil); err != nil {
		_ = unix.Close(descriptor)
		return nil, fmt.Errorf("set timerfd period to %s: %w", timerResolution, err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	go func() {
		expirationCount := make([]byte, 8)
		for {
			if _, err := file.Read(expirationCount); err != nil {
				return
			}
		}
	}()
	return func() { _ = file.Close() }, nil
}
