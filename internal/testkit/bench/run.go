// Package bench generates load, checks every answer and measures latency,
// throughput and resource use.
//
// Invariant: a Result exists only for a run that passed every check. In an
// open loop, latency runs from the scheduled time of an operation, so time
// spent behind a slow answer is counted.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// Target is the store under test. Only Driver is required.
type Target struct {
	Driver Driver
	// Description names the store and the driver in reports.
	Description string
	// GetUsage is called periodically from one goroutine. An error fails the run.
	GetUsage func(ctx context.Context) (Usage, error)
	// MetricsSource names the nodes whose /metrics give Result.Store, and a credential for them.
	MetricsSource client.Options
	// Fault is injected every FaultInterval of the measured window.
	Fault         Fault
	FaultInterval time.Duration
	// Progress receives one line per stage.
	Progress io.Writer

	// activity is set by RunDuring.
	activity Activity
	// sites, observers and background are set by RunLocal.
	sites      *siteRun
	observers  *observers
	background *backgroundLoad
	// soak is set by RunSoak.
	soak *soak
	// production is set by RunLocal for the production profile.
	production *production
	// usesVirtualTime is set by tests under synctest, whose clock stands still while a goroutine reads a timerfd.
	usesVirtualTime bool
}

func printProgress(progress io.Writer, format string, arguments ...any) {
	if progress != nil {
		fmt.Fprintf(progress, format+"\n", arguments...)
	}
}

// Run preloads the keys, applies the load and checks the answers and the final
// state. A wrong answer gives an error that wraps ErrCheckFailed.
func Run(ctx context.Context, options Options, target Target) (*Result, error) {
	result, _, err := runWithHistory(ctx, options, target)
	return result, err
}

func runWithHistory(ctx context.Context, options Options, target Target) (*Result, *history, error) {
	if err := options.Validate(); err != nil {
		return nil, nil, err
	}
	if _, canStream := target.Driver.(Streamer); options.Workload == WorkloadHandoffStream && !canStream {
		return nil, nil, fmt.Errorf("workload %s needs a Streamer, and driver %T is not one", options.Workload, target.Driver)
	}
	load := newGenerator(options, target.Driver)
	defer load.closeConnections()
	if finder, found := target.Driver.(clientTagFinder); found {
		tag, err := finder.findClientTag(ctx, options.KeyPrefix)
		if err != nil {
			return nil, nil, fmt.Errorf("send the first transaction: %w", err)
		}
		load.history.clientIDPrefix += tag
	}

	result, err := prepareAndMeasureLoad(ctx, load, target)
	if err != nil {
		return nil, nil, err
	}
	printProgress(target.Progress, "checking the answers and the final state")
	if err := load.checkAnswers(ctx); err != nil {
		return nil, nil, err
	}
	result.TermCount, result.TermIncrease = load.countTerms()
	result.Checks = []string{"answers", "final state"}
	return result, load.history, nil
}

func prepareAndMeasureLoad(ctx context.Context, load *generator, target Target) (*Result, error) {
	if err := load.preloadKeys(ctx, target.Progress); err != nil {
		return nil, err
	}
	if target.sites != nil {
		if err := target.sites.prepareLoad(ctx, load); err != nil {
			return nil, err
		}
	}
	if err := load.connectLoadTerminals(ctx); err != nil {
		return nil, err
	}
	return measureLoad(ctx, load, target)
}

func measureLoad(ctx context.Context, load *generator, target Target) (*Result, error) {
	options := load.options
	printProgress(target.Progress, "running %s: %s of warm-up, then %s measured", options.Workload, options.Warmup, options.Duration)
	if (options.Rate > 0 || options.ReadRate > 0) && !target.usesVirtualTime {
		defer raiseTimerResolution()()
	}
	measured := newPhase(options.Warmup, options.Duration)
	if target.activity != nil {
		return measureActivity(ctx, load, target, measured)
	}
	windowStart, windowEnd := measured.startTime.Add(options.Warmup), measured.startTime.Add(measured.endTime)

	var usage windowUsage
	var storeUsage *StoreUsage
	var faults []FaultRecord
	group, groupContext := errgroup.WithContext(ctx)
	if target.sites != nil {
		restorePriority, err := localcluster.RaisePriority(nil)
		defer restorePriority()
		if err != nil {
			printProgress(target.Progress, "the proxies keep the priority of the nodes, and may lag: %v", err)
		}
		target.sites.startPhase(load, measured)
		group.Go(func() error { return target.sites.runPhase(groupContext, load, measured) })
	}
	if target.soak != nil {
		measured.writes.minGap = soakMinGapDuration
		group.Go(func() error { return target.soak.runPhase(groupContext, load, measured) })
	}
	group.Go(func() error {
		drainContext, cancel := context.WithDeadline(groupContext, windowEnd.Add(options.DrainTimeout))
		defer cancel()
		return runTerminals(drainContext, load.loadTerminals, measured, (*terminal).runPhase)
	})
	group.Go(func() (err error) {
		usage, err = measureUsage(groupContext, usageSampleInterval, target.GetUsage, windowStart, windowEnd)
		return err
	})
	group.Go(func() error {
		storeUsage = measureStoreUsage(groupContext, target.MetricsSource, windowStart, windowEnd)
		return nil
	})
	var increases metricValues
	if options.UsesDataset || options.DeletesEvents && target.production == nil {
		group.Go(func() error {
			increases = measureIncreases(groupContext, target.MetricsSource, windowStart, windowEnd)
			return nil
		})
	}
	if target.production != nil {
		group.Go(func() error { return target.production.runPhase(groupContext, measured) })
	}
	if target.observers != nil {
		group.Go(func() error { return target.observers.runPhase(groupContext, load, measured) })
	}
	if target.background != nil {
		group.Go(func() error { return target.background.runPhase(groupContext, options, measured) })
	}
	if target.Fault != nil {
		group.Go(func() (err error) {
			faults, err = injectFaults(groupContext, target, load, windowStart, windowEnd)
			return err
		})
	}
	if err := errors.Join(group.Wait(), context.Cause(ctx)); err != nil {
		return nil, err
	}
	result := newResult(options, target, measured, usage, faults)
	result.Store = storeUsage
	if target.sites != nil {
		if err := target.sites.finishResult(result, measured); err != nil {
			return nil, err
		}
	}
	if writes := result.Writes; len(increases) > 0 && writes != nil && writes.SuccessCount > 0 {
		costs, _ := computeCosts(increases, float64(writes.SuccessCount), len(target.MetricsSource.Endpoints))
		result.Costs = &costs
	}
	if target.background != nil {
		var err error
		if result.Background, err = target.background.finishResult(ctx, target.GetUsage); err != nil {
			return nil, err
		}
	}
	return result, nil
}
