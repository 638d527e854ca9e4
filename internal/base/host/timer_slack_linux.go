package host

import (
	"errors"
	"io/fs"
	"os"
	"strconv"
	"syscall"
	"time"
)

// setTimerSlack lets the kernel end each sleep of each thread up to slack late. A timerfd is not affected.
// It does nothing without CAP_SYS_NICE, which costs CPU time only. syscall.AllThreadsSyscall needs no
// capability, but stops the whole process for as long as one thread waits for a hung file system.
func setTimerSlack(slack time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		err := os.WriteFile("/proc/"+thread.Name()+"/timerslack_ns", strconv.AppendInt(nil, slack.Nanoseconds(), 10), 0)
		if errors.Is(err, fs.ErrPermission) {
			return
		}
	}
}

// getTimerSlack returns the slack of the calling thread.
func getTimerSlack() time.Duration {
	nanoseconds, _, _ := syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_GET_TIMERSLACK, 0, 0)
	return time.Duration(nanoseconds)
}
