package deletionindex

import (
	"fmt"
	"sync"
	"time"
)

// Failures that are less than alarmPolls apart form a series, and a series of that length is an alarm.
const alarmPolls = 120

type failureTracker struct {
	mutex           sync.Mutex
	err             error
	firstAt, lastAt time.Time
}

// recordFailure reports whether err starts a series.
func (x *Index) recordFailure(err error) (isFirst bool) {
	f, now := &x.failures, time.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isFirst = now.Sub(f.lastAt) > alarmPolls*x.options.PollInterval; isFirst {
		f.firstAt = now
	}
	f.err, f.lastAt = err, now
	return isFirst
}

// ListAlarms describes a lasting failure to extend or to rebuild the index.
func (x *Index) ListAlarms() []string {
	f, threshold := &x.failures, alarmPolls*x.options.PollInterval
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.lastAt) > threshold || f.lastAt.Sub(f.firstAt) < threshold {
		return nil
	}
	return []string{fmt.Sprintf("the deletion index is incomplete: %v", f.err)}
}
