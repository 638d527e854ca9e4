package host

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
)

// The host is oversubscribed while a runnable thread of this process waits this
// long for a core, on average. With a free core it waits for microseconds.
const (
	oversubscribedRunDelay = time.Millisecond
	recoveredRunDelay      = 200 * time.Microsecond
	// Fewer time slices than this say nothing about the host.
	minSliceCount = 100
)

var isOversubscribed atomic.Bool

// IsOversubscribed reports whether the host has had more work than cores lately.
// It is always false without TuneServer, and on other systems than Linux.
func IsOversubscribed() bool {
	return isOversubscribed.Load()
}

// schedulingTotals are sums over the threads of the process.
type schedulingTotals struct {
	runDelay   time.Duration
	sliceCount int64
}

func readSchedulingTotals() (totals schedulingTotals) {
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat")
	for _, path := range paths {
		var runTime, runDelay, sliceCount int64
		content, _ := os.ReadFile(path)
		if _, err := fmt.Sscan(string(content), &runTime, &runDelay, &sliceCount); err == nil {
			totals.runDelay += time.Duration(runDelay)
			totals.sliceCount += sliceCount
		}
	}
	return totals
}

func (t schedulingTotals) showOversubscription(earlier schedulingTotals, wasOversubscribed bool) bool {
	sliceCount := t.sliceCount - earlier.sliceCount
	if sliceCount < minSliceCount {
		return false
	}
	meanDelay := (t.runDelay - earlier.runDelay) / time.Duration(sliceCount)
	return meanDelay >= oversubscribedRunDelay || wasOversubscribed && meanDelay >= recoveredRunDelay
}
