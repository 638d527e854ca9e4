package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	metricsInterval = time.Second
	// productionRetention replaces the default of local_retention, with which a run would prune nothing.
	productionRetention = "512MiB"
)

// production is one run of the production profile. It reads no file of the cluster before the
// end of the window: that would load the disk, and cache pages outside the nodes' limits.
type production struct {
	ProductionOptions
	local   LocalOptions
	cluster *localcluster.Cluster
	genesis *ledger.Genesis
	load    *generator

	limiter         *cacheLimiter
	metrics         *metricsTracker
	observers       *observers
	documentWriters []*terminal
	// scanChecks belongs to the scan until the end of the window.
	scanChecks []stateCheck
	// gauges holds the highest values among the nodes, for each metricsInterval of the window.
	gauges []metricValues

	// mutex guards the notes and the invalid reasons of result.
	mutex  sync.Mutex
	result ProductionResult
}

// runProduction is runOnFreshCluster with each node in a memory cgroup, where that is possible.
func runProduction(ctx context.Context, options Options, local LocalOptions) (result *Result, err error) {
	if directory := local.Production.CPUProfileDirectory; directory != "" {
		if err := os.MkdirAll(directory, 0o750); err != nil {
			return nil, fmt.Errorf("--cpu-profile: %w", err)
		}
	}
	archive := &local.Cluster.Archive
	archive.LocalRetention = cmp.Or(archive.LocalRetention, productionRetention)
	if archive.Location == "" {
		if archive.Location, err = filepath.Abs(filepath.Join(local.Cluster.Directory, "archive")); err != nil {
			return nil, err
		}
	}
	if local.Production.CacheFraction > 0 {
		var groups *localcluster.MemoryGroups
		if groups, local.cgroupErr = localcluster.CreateMemoryGroups(local.Cluster.NodeCount); local.cgroupErr == nil {
			local.Cluster.MemoryGroups = groups.Nodes
			defer func() { err = errors.Join(err, groups.Remove()) }()
		}
	}
	return runOnFreshCluster(ctx, options, local)
}

func runProductionOnCluster(ctx context.Context, options Options, target Target, cluster *localcluster.Cluster, local LocalOptions) (*Result, error) {
	settings, err := config.Load(config.GetConfigPath(cluster.GetConfigDirectory(), cluster.Nodes[0].ID))
	if err != nil {
		return nil, err
	}
	p := &production{
		ProductionOptions: *local.Production, local: local, cluster: cluster, genesis: settings.Genesis, load: newGenerator(options, target.Driver),
		limiter:   &cacheLimiter{fraction: local.Production.CacheFraction, err: local.cgroupErr, result: CacheResult{StoreCacheBytes: settings.GetCacheBytes()}},
		metrics:   newMetricsTracker(cluster.GetClientOptions()),
		observers: &observers{cluster: cluster.GetClientOptions(), watcherCount: local.WatcherCount, historyRate: local.HistoryRate},
		result:    ProductionResult{Options: *local.Production, MemoryBudgetBytes: settings.MemoryBudgetBytes},
	}
	defer p.load.closeConnections()
	p.observers.chooseHistoryKey = newKeyChooser(p.load.history.keys.containers, options.Distribution)

	p.sampleNodes(ctx, newMetricsTracker(cluster.GetClientOptions()))
	p.limiter.setStateSize(p.load.history.keys.estimateInitialBytes())
	if _, err := p.limiter.getResult(); err != nil {
		printProgress(local.Progress, "the run will be invalid, because the caches cannot be limited: %v", err)
	}
	var limiters sync.WaitGroup
	defer limiters.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, group := range local.Cluster.MemoryGroups {
		limiters.Go(func() { p.limiter.limitGroup(ctx, group) })
	}

	if err := p.prepareCluster(ctx); err != nil {
		return nil, err
	}
	target.production, target.observers, target.Fault = p, p.observers, p.sampleBeforeFault(target.Fault)
	result, err := measureLoad(ctx, p.load, target)
	if err == nil {
		err = local.checkUpgradeComplete(result.Faults)
	}
	if err != nil {
		return nil, err
	}
	printProgress(local.Progress, "checking the final state, the answers and the files")
	startTime := time.Now()
	if err := p.checkRun(ctx, result); err != nil {
		return nil, err
	}
	printProgress(local.Progress, "checked in %s", time.Since(startTime).Round(time.Millisecond))
	p.completeResult(result)
	return result, nil
}

// sampleNodes also keeps the cache limit current.
func (p *production) sampleNodes(ctx context.Context, tracker *metricsTracker) metricValues {
	gauges := tracker.sampleNodes(ctx)
	p.limiter.followStoreCache(gauges)
	return gauges
}

func (p *production) sampleBeforeFault(chooseFault Fault) Fault {
	if chooseFault == nil {
		return nil
	}
	return func(ctx context.Context, controls Controls) (Injection, error) {
		defer p.metrics.sampleNodes(ctx)
		return chooseFault(ctx, controls)
	}
}

func (p *production) addNote(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.result.Notes = append(p.result.Notes, fmt.Sprintf(format, arguments...))
}

func (p *production) markInvalid(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.result.InvalidReasons = append(p.result.InvalidReasons, fmt.Sprintf(format, arguments...))
}

// runPhase runs the back-office traffic that the terminals and the observers lack, and samples the nodes.
func (p *production) runPhase(ctx context.Context, measured *phase) error {
	p.result.writes = measured.writes
	group, ctx := errgroup.WithContext(ctx)
	for _, run := range []func(context.Context, *phase) error{p.writeDocuments, p.readReceipts, p.scanContinuously, p.sampleWindow, p.saveCPUProfiles} {
		group.Go(func() error { return run(ctx, measured) })
	}
	return group.Wait()
}

func (p *production) sampleWindow(ctx context.Context, measured *phase) (err error) {
	sleepUntil(ctx, measured.startTime.Add(p.load.options.Warmup))
	p.limiter.resetSamples()
	first := p.cluster.GetDiskTraffic()
	for due := p.load.options.Warmup; sleepUntil(ctx, measured.startTime.Add(due)); due = min(due+metricsInterval, measured.endTime) {
		p.gauges = append(p.gauges, p.sampleNodes(ctx, p.metrics))
		if due == measured.endTime {
			break
		}
	}
	p.result.diskTraffic = p.cluster.GetDiskTraffic().Subtract(first)
	if p.result.Cache, err = p.limiter.getResult(); err != nil {
		p.markInvalid("the caches were not limited: %v", err)
	}
	p.result.DiskBytes, err = localcluster.MeasureDiskBytes(p.local.Cluster.Directory)
	return err
}
