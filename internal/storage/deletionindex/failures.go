package deletionindex

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// Failures of one task form a series until it succeeds or alarmPolls pass without one. A series of that length is an alarm.
const alarmPolls = 120

type taskKind uint8

const (
	taskScheduling taskKind = iota
	taskMissingRun
	taskJob
	taskRead
)

// task is work that can fail. Jobs or reads whose versions overlap are the same task.
type task struct {
	kind     taskKind
	versions versionRange
}

type failureSeries struct {
	task            task
	err             error
	firstAt, lastAt time.Time
}

func (s failureSeries) belongsTo(other task) bool {
	return s.task == other || s.task.kind == other.kind && s.task.versions.overlapsRange(other.versions)
}

type failureTracker struct {
	mutex  sync.Mutex
	series []failureSeries
}

// recordResult reports whether err is the second failure of its series. A single one is usual at a start or an election.
func (x *Index) recordResult(attempted task, err error) (isSecond bool) {
	f, now := &x.failures, time.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.series = slices.DeleteFunc(f.series, func(series failureSeries) bool {
		return now.Sub(series.lastAt) > alarmPolls*x.options.PollInterval || err == nil && series.belongsTo(attempted)
	})
	if err == nil {
		return false
	}
	index := slices.IndexFunc(f.series, func(series failureSeries) bool { return series.belongsTo(attempted) })
	if index < 0 {
		f.series = append(f.series, failureSeries{attempted, err, now, now})
		return false
	}
	previous := f.series[index]
	f.series[index] = failureSeries{attempted, err, previous.firstAt, now}
	return previous.lastAt.Equal(previous.firstAt)
}

// ListAlarms describes a lasting failure to extend, to rebuild or to read the index.
func (x *Index) ListAlarms() []string {
	f, threshold := &x.failures, alarmPolls*x.options.PollInterval
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, series := range f.series {
		if time.Since(series.lastAt) <= threshold && series.lastAt.Sub(series.firstAt) >= threshold {
			return []string{fmt.Sprintf("the deletion index is incomplete: %v", series.err)}
		}
	}
	return nil
}
