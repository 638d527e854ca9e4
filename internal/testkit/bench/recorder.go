package bench

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	minIntervalDuration = 100 * time.Millisecond
	maxIntervalCount    = 600
	// minGapDuration is the shortest commit gap that is recorded. It bounds the
	// gap list, and the use of its mutex, to 1,000 entries per second.
	minGapDuration = time.Millisecond
)

// Answer is how an operation ended.
type Answer int

// The answers.
const (
	// AnswerSuccess is a committed write or an answered read.
	AnswerSuccess Answer = iota
	AnswerRefused
	// AnswerUnknown was sent but not answered before the drain timeout.
	AnswerUnknown
	// AnswerUnsent was scheduled, but its terminal was busy until the drain timeout.
	AnswerUnsent
	answerCount
)

// Recorder measures one kind of operation over the window from start to end.
// All times are relative to the start of the run. It is safe for concurrent use.
//
// Latency and answers belong to the time at which an operation was scheduled;
// throughput and gaps belong to the time at which it succeeded.
type Recorder struct {
	start, end       time.Duration
	intervalDuration time.Duration
	intervals        []intervalRecord
	answerCounts     [answerCount]atomic.Uint64
	retryCount       atomic.Uint64

	lastSuccessTime atomic.Int64
	minGap          time.Duration
	gapMutex        sync.Mutex
	gaps            []timeSpan
}

type intervalRecord struct {
	latencies    histogram
	successCount atomic.Uint64
}

type timeSpan struct {
	start, end time.Duration
}

// Interval is one point of a time series.
type Interval struct {
	// StartSeconds is relative to the start of the window.
	StartSeconds     float64     `json:"start_seconds"`
	SuccessPerSecond float64     `json:"success_per_second"`
	Latency          Percentiles `json:"latency"`
	// SlowestCount is the number of operations whose latency exceeds the p99 of the whole window.
	SlowestCount uint64 `json:"slowest"`
}

// Statistics summarizes a Recorder. Latency covers all four answers.
type Statistics struct {
	SuccessPerSecond float64     `json:"success_per_second"`
	SuccessCount     uint64      `json:"succeeded"`
	RefusedCount     uint64      `json:"refused"`
	UnknownCount     uint64      `json:"unknown"`
	UnsentCount      uint64      `json:"unsent"`
	RetryCount       uint64      `json:"retries"`
	Latency          Percentiles `json:"latency"`
	Intervals        []Interval  `json:"intervals"`
	// Minutes has the latency of each full minute, over the intervals that overlap it.
	Minutes []Percentiles `json:"minutes,omitempty"`
}

// NewRecorder returns a Recorder for the window that follows warmup and lasts duration.
func NewRecorder(warmup, duration time.Duration) *Recorder {
	intervalCount := min(max(duration/minIntervalDuration, 1), maxIntervalCount)
	recorder := &Recorder{
		start: warmup, end: warmup + duration, minGap: minGapDuration,
		intervalDuration: (duration + intervalCount - 1) / intervalCount,
		intervals:        make([]intervalRecord, intervalCount),
	}
	recorder.lastSuccessTime.Store(int64(warmup))
	return recorder
}

// findInterval returns nil outside the window.
func (r *Recorder) findInterval(instant time.Duration) *intervalRecord {
	if instant < r.start || instant >= r.end {
		return nil
	}
	return &r.intervals[(instant-r.start)/r.intervalDuration]
}

// getLatencyBetween summarizes the intervals that overlap start to end, which are relative to the window.
func (r *Recorder) getLatencyBetween(start, end time.Duration) Percentiles {
	var latencies histogram
	for index := int(start / r.intervalDuration); index <= min(int(end/r.intervalDuration), len(r.intervals)-1); index++ {
		latencies.addHistogram(&r.intervals[index].latencies)
	}
	return latencies.getPercentiles()
}

// RecordOperation records an operation that was scheduled at scheduledTime and
// answered, or abandoned, at endTime.
func (r *Recorder) RecordOperation(scheduledTime, endTime time.Duration, answer Answer, retryCount int) {
	if interval := r.findInterval(scheduledTime); interval != nil {
		interval.latencies.recordDuration(endTime - scheduledTime)
		r.answerCounts[answer].Add(1)
		if retryCount > 0 {
			r.retryCount.Add(uint64(retryCount))
		}
	}
	if answer != AnswerSuccess {
		return
	}
	if interval := r.findInterval(endTime); interval != nil {
		interval.successCount.Add(1)
	}
	if previous := time.Duration(raiseMaximum(&r.lastSuccessTime, int64(endTime))); endTime-previous >= r.minGap {
		r.gapMutex.Lock()
		r.gaps = append(r.gaps, timeSpan{start: previous, end: endTime})
		r.gapMutex.Unlock()
	}
}

// GetLongestGap returns the longest time without a success, or 0 if it is
// below minGapDuration. It is valid after the window.
func (r *Recorder) GetLongestGap() time.Duration {
	return r.findLongestGap(r.start, math.MaxInt64)
}

// findLongestGap considers the gaps that end between start and end, or cover both.
// The end of a gap decides, because its start is a success that precedes its cause.
func (r *Recorder) findLongestGap(start, end time.Duration) time.Duration {
	r.gapMutex.Lock()
	defer r.gapMutex.Unlock()
	unfinishedGap := timeSpan{start: time.Duration(r.lastSuccessTime.Load()), end: r.end}
	var longest time.Duration
	for _, gap := range append(r.gaps, unfinishedGap) {
		isSelected := gap.end > start && (gap.end <= end || gap.start <= start)
		if isSelected && gap.start < r.end && gap.end-gap.start >= r.minGap {
			longest = max(longest, gap.end-gap.start)
		}
	}
	return longest
}

// SetFaultGaps sets CommitGap in faults, which are in time order, and returns the median and the worst.
func (r *Recorder) SetFaultGaps(faults []FaultRecord) (median, worst Milliseconds) {
	if len(faults) == 0 {
		return 0, 0
	}
	gaps, end := make([]Milliseconds, len(faults)), time.Duration(math.MaxInt64)
	for index := range slices.Backward(faults) {
		start := r.start + time.Duration(faults[index].StartSeconds*float64(time.Second))
		gaps[index] = toMilliseconds(r.findLongestGap(start, end))
		faults[index].CommitGap, end = gaps[index], start
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/2], gaps[len(gaps)-1]
}

// GetStatistics summarizes the window, or returns nil if it had no operation.
func (r *Recorder) GetStatistics() *Statistics {
	statistics := &Statistics{
		SuccessCount: r.answerCounts[AnswerSuccess].Load(), RefusedCount: r.answerCounts[AnswerRefused].Load(),
		UnknownCount: r.answerCounts[AnswerUnknown].Load(), UnsentCount: r.answerCounts[AnswerUnsent].Load(),
		RetryCount: r.retryCount.Load(),
	}
	var latencies histogram
	var successCount uint64
	for index := range r.intervals {
		interval := &r.intervals[index]
		latencies.addHistogram(&interval.latencies)
		successCount += interval.successCount.Load()
		statistics.Intervals = append(statistics.Intervals, Interval{
			StartSeconds:     (time.Duration(index) * r.intervalDuration).Seconds(),
			SuccessPerSecond: float64(interval.successCount.Load()) / r.intervalDuration.Seconds(),
			Latency:          interval.latencies.getPercentiles(),
		})
	}
	statistics.SuccessPerSecond = float64(successCount) / (r.end - r.start).Seconds()
	if statistics.Latency = latencies.getPercentiles(); statistics.Latency.Count == 0 {
		return nil
	}
	for index := range r.intervals {
		statistics.Intervals[index].SlowestCount = r.intervals[index].latencies.countAbove(statistics.Latency.P99)
	}
	for end := time.Minute; end <= r.end-r.start; end += time.Minute {
		statistics.Minutes = append(statistics.Minutes, r.getLatencyBetween(end-time.Minute, end-1))
	}
	return statistics
}
