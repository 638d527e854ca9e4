package bench

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
)

// Activity runs beside the load, and returns the faults that it injected and
// repaired. ctx ends if the load fails.
type Activity func(ctx context.Context) []FaultRecord

// LedgerCheck checks that the transactions that readRecords visits are exactly
// those that a run's terminals saw acknowledged.
type LedgerCheck func(readRecords RecordSource) error

// RunDuring is Run with a measured window that ends when activity returns, or
// after options.Duration. It ignores target.Fault and target.GetUsage.
func RunDuring(ctx context.Context, options Options, target Target, activity Activity) (*Result, LedgerCheck, error) {
	target.activity = activity
	result, recorded, err := runWithHistory(ctx, options, target)
	if err != nil {
		return nil, nil, err
	}
	return result, func(readRecords RecordSource) error {
		return checkLedgerRecords(recorded, readRecords)
	}, nil
}

func measureActivity(ctx context.Context, load *generator, target Target, measured *phase) (*Result, error) {
	options := load.options
	group, groupContext := errgroup.WithContext(ctx)
	drainContext, endDrain := context.WithCancel(groupContext)
	defer endDrain()
	group.Go(func() error { return runTerminals(drainContext, load.loadTerminals, measured, (*terminal).runPhase) })

	sleepUntil(groupContext, measured.startTime.Add(options.Warmup))
	faults := target.activity(groupContext)
	endTime := min(measured.getElapsed(), measured.endTime)
	measured.earlyEndTime.Store(int64(endTime))
	defer time.AfterFunc(options.DrainTimeout, endDrain).Stop()
	if err := errors.Join(group.Wait(), context.Cause(ctx)); err != nil {
		return nil, err
	}

	options.Duration, measured.endTime = endTime-options.Warmup, endTime
	measured.writes.truncateWindow(endTime)
	measured.reads.truncateWindow(endTime)
	return newResult(options, target, measured, windowUsage{}, faults), nil
}

// truncateWindow discards the intervals that start after end. No operation may be in progress.
func (r *Recorder) truncateWindow(end time.Duration) {
	r.end = end
	r.intervals = r.intervals[:min(int((end-r.start)/r.intervalDuration)+1, len(r.intervals))]
}
