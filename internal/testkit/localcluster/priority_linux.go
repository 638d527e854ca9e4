package localcluster

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// raisedPriority has a shorter time slice than a node's, so from Linux 6.12 on its threads preempt those of a node.
var raisedPriority = unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: -15, Runtime: uint64(100 * time.Microsecond)}

var (
	hasRaisedPriority atomic.Bool
	// normalPriority is set before hasRaisedPriority.
	normalPriority unix.SchedAttr
)

// RaisePriority lets this process and those of processIDs run before the nodes, as if they had machines of their own.
// Nodes that start meanwhile keep the normal priority. The caller calls restore, also after an error.
func RaisePriority(processIDs []int) (restore func(), err error) {
	current, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return func() {}, fmt.Errorf("read the priority: %w", err)
	}
	normalPriority = unix.SchedAttr{Policy: current.Policy, Nice: current.Nice, Priority: current.Priority}
	hasRaisedPriority.Store(true)
	setPriority := func(priority unix.SchedAttr) (err error) {
		for _, processID := range append([]int{os.Getpid()}, processIDs...) {
			err = errors.Join(err, changeThreads(processID, func(threadID int) error { return unix.SchedSetAttr(threadID, &priority, 0) }))
		}
		return err
	}
	return func() {
		_ = setPriority(normalPriority) // Any process may lower its priority.
		hasRaisedPriority.Store(false)
	}, setPriority(raisedPriority)
}

func restoreThreadPriority() error {
	return unix.SchedSetAttr(0, new(normalPriority), 0)
}

// changeThreads repeats until it finds no further thread, since a new one inherits the settings of its creator.
func changeThreads(processID int, change func(threadID int) error) error {
	for isChanged, previousCount := map[int]bool{}, -1; len(isChanged) > previousCount; {
		previousCount = len(isChanged)
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID)) // The process may have exited.
		for _, thread := range threads {
			threadID, err := strconv.Atoi(thread.Name())
			if err == nil && !isChanged[threadID] {
				isChanged[threadID], err = true, change(threadID)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("change the scheduling of thread %s: %w", thread.Name(), err)
			}
		}
	}
	return nil
}
