package host

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// shortenTimeSlices sets the time slice of every thread, which later threads inherit. A woken thread then waits
// less for a core that a collection or a flush is using. Kernels before Linux 6.12 ignore the request.
func shortenTimeSlices(timeSlice time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(id, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(timeSlice)
			_ = unix.SchedSetAttr(id, attributes, 0) // A failure costs latency only.
		}
	}
}
