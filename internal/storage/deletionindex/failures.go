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

// recordFailure reports whether err is the second of its series. A single failure is usual at a start or an election.
func (x *Index) recordFailure(err error) (isSecond bool) {
	f, now := &x.failures, time.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if now.Sub(f.lastAt) > alarmPolls*x.options.PollInterval {
		f.firstAt = now
	} else {
		isSecond = f.lastAt.Equal(f.firstAt)
	}
	f.err, f.lastAt = err, now
	return isSecond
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
