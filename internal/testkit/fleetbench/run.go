package fleetbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const (
	startTimeout = time.Minute
	// attemptTimeout is long, because retries add load to a host that is already short of CPU.
	attemptTimeout = time.Second
)

type runner struct {
	options   Options
	directory string
	group     bench.Group
	startTime time.Time
}

// Run refuses a run that cannot fit the host, and stops one that is about to
// exhaust it. Only a failure of another kind leaves the logs and data.
func Run(ctx context.Context, options Options) (*Result, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	r := &runner{options: options, group: options.PlanMembers(), startTime: time.Now()}
	parent := cmp.Or(options.Directory, os.TempDir())
	measure := func() (resources, error) { return measureFreeResources(parent) }
	free, err := measure()
	if err == nil {
		err = estimateResources(r.group).checkFits(free)
	}
	if err == nil {
		r.directory, err = os.MkdirTemp(parent, "ledgerkv-fleet-")
	}
	if err != nil {
		return nil, err
	}

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchContext, stopWatching := context.WithCancel(ctx)
	var lowest resources
	var watcher sync.WaitGroup
	watcher.Go(func() {
		var err error
		if lowest, err = watchResources(watchContext, measure, free); err != nil {
			cancel(err)
		}
	})
	result, err := r.runStages(ctx)
	stopWatching()
	watcher.Wait()
	err = errors.Join(err, r.closeClusters())
	if ctx.Err() != nil && !errors.Is(err, bench.ErrCheckFailed) {
		return nil, errors.Join(context.Cause(ctx), os.RemoveAll(r.directory))
	} else if err != nil {
		return nil, fmt.Errorf("%w\nthe logs and data remain in %s", err, r.directory)
	}
	result.PeakHostMemoryBytes, result.PeakHostDiskBytes = free.memoryBytes-lowest.memoryBytes, free.diskBytes-lowest.diskBytes
	result.PeakHostThreadCount = free.threadCount - lowest.threadCount
	return result, os.RemoveAll(r.directory)
}

func (r *runner) printProgress(format string, arguments ...any) {
	if r.options.Progress != nil {
		fmt.Fprintf(r.options.Progress, "%4.0f s  %s\n", time.Since(r.startTime).Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (r *runner) runStages(ctx context.Context) (result *Result, err error) {
	result = &Result{FormatVersion: resultFormatVersion, Options: r.options, BusiestRate: r.group[0].Options.Rate, QuietestRate: r.group[len(r.group)-1].Options.Rate}
	// A starting cluster polls, elects and syncs; all at once would time out.
	concurrency := max(runtime.NumCPU()/4, 2)
	r.printProgress("starting %d clusters of %d nodes in %s, seed %d", len(r.group), nodesPerCluster, r.directory, r.options.Seed)
	if err := r.group.RunEach(ctx, concurrency, r.startCluster); err != nil {
		return nil, err
	}
	if err := r.writeInventory(); err != nil {
		return nil, err
	}

	r.printProgress("running the load: %s of warm-up, then %s measured", r.options.Warmup, r.options.Duration)
	result.Load, err = r.group.MeasureLoad(ctx, r.options.FaultInterval, func(ctx context.Context) (err error) {
		result.StatusUnderLoad, _, err = r.runFleetStatus(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	r.printProgress("checking the answers and the final state")
	if err := r.group.RunEach(ctx, 2*concurrency, func(ctx context.Context, member *bench.GroupMember) error { return member.CheckAnswers(ctx) }); err != nil {
		return nil, err
	}

	r.printProgress("idling for %s", r.options.Idle)
	timing.SleepContext(ctx, r.options.Idle*2/3)
	if result.Idle, err = r.measureIdleNodes(ctx, r.options.Idle/3); err != nil {
		return nil, err
	}
	if result.StatusWithHungNodes, err = r.checkStatusWithHungNodes(ctx); err != nil {
		return nil, err
	}
	r.printProgress("stopping the nodes and checking their files")
	return result, r.group.RunEach(ctx, 2*concurrency, func(ctx context.Context, member *bench.GroupMember) error { return member.StopAndCheckFiles(ctx) })
}

func (r *runner) startCluster(ctx context.Context, member *bench.GroupMember) (err error) {
	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	member.Cluster, err = localcluster.StartCluster(startContext, localcluster.Options{
		Binary: r.options.Binary, Directory: filepath.Join(r.directory, member.Name), NodeCount: nodesPerCluster,
		UseProxies: member.Fault == bench.FaultLeaderCut, ServeArguments: []string{"--batch-interval", r.options.BatchInterval.String()},
	})
	if err != nil {
		return err
	}
	if member.Driver, err = bench.NewPlainDriver(member.Cluster.GetClientOptions(), attemptTimeout); err != nil {
		return err
	}
	return member.PreloadKeys(ctx)
}

// closeClusters also reports the nodes that exited by themselves.
func (r *runner) closeClusters() error {
	failures := make([]error, len(r.group))
	var closers sync.WaitGroup
	for index, member := range r.group {
		if member.Cluster != nil {
			closers.Go(func() { failures[index] = errors.Join(member.Cluster.CheckExits(), member.Cluster.Close()) })
		}
	}
	closers.Wait()
	return errors.Join(failures...)
}
