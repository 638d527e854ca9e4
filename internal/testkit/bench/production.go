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

	// limiters is in the order of the nodes.
	limiters        []*cacheLimiter
	metrics         *metricsTracker
	observers       *observers
	documentWriters []*terminal
	// ballast is the result of reserveGarbageHeap, until the end of the window.
	ballast []byte
	// scanChecks belongs to the scan until the end of the window.
	scanChecks []stateCheck
	// gauges holds the highest values among the nodes, for each metricsInterval of the window.
	gauges []metricValues
	// counters is parallel to gauges.
	counters []kernelCounters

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
	keys := newKeyspace(options)
	if local.disks, err = setUpDisks(&local, keys.estimateInitialBytes()); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, local.disks.closeDisks()) }()
	archive := &local.Cluster.Archive
	archive.LocalRetention = cmp.Or(archive.LocalRetention, productionRetention)
	archive.Location = cmp.Or(archive.Location, filepath.Join(local.disks.archiveParent, "archive"))
	if limitBytes := local.Production.getCacheLimit(keys.estimateInitialBytes(), keys.initialCount); limitBytes > 0 {
		if local.Production.CacheBytesPerKey > 0 {
			local.Cluster.MemoryBudget = cmp.Or(local.Cluster.MemoryBudget, fmt.Sprint(chooseMemoryBudget(limitBytes), "B"))
		}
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
		metrics:   newMetricsTracker(cluster.GetClientOptions()),
		observers: &observers{cluster: cluster.GetClientOptions(), watcherCount: local.WatcherCount, historyRate: local.HistoryRate},
		result:    ProductionResult{Options: *local.Production, MemoryBudgetBytes: settings.MemoryBudgetBytes},
	}
	defer p.load.closeConnections()
	p.observers.chooseHistoryKey = newKeyChooser(p.load.history.keys.containers, options.Distribution)

	for range cluster.Nodes {
		p.limiters = append(p.limiters, &cacheLimiter{err: local.cgroupErr, result: CacheResult{StoreCacheBytes: settings.GetCacheBytes()}})
	}
	p.sampleNodes(ctx, newMetricsTracker(cluster.GetClientOptions()))
	p.setStateSize(p.load.history.keys.estimateInitialBytes())
	if _, err := p.limiters[0].getResult(); err != nil {
		printProgress(local.Progress, "the run will be invalid, because the caches cannot be limited: %v", err)
	}
	var limiters sync.WaitGroup
	defer limiters.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for index, group := range local.Cluster.MemoryGroups {
		limiters.Go(func() { p.limiters[index].limitGroup(ctx, group) })
		limiters.Go(func() { p.limiters[index].followOffHeapMemory(ctx, cluster.Nodes[index]) })
	}

	if err := p.prepareCluster(ctx); err != nil {
		return nil, err
	}
	target.production, target.observers, target.Fault = p, p.observers, p.sampleBeforeFault(target.Fault)
	restorePriority, err := localcluster.RaisePriority(local.disks.listProcessIDs())
	if err != nil {
		p.addNote("a higher priority for the generator: %v", err)
	}
	result, err := measureLoad(ctx, p.load, target)
	p.ballast = nil
	if restorePriority(); err == nil {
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
	for index, limiter := range p.limiters {
		limiter.followStoreCache(tracker.getLatest(index))
	}
	return gauges
}

func (p *production) setStateSize(stateBytes int64) {
	p.result.StateBytes = stateBytes
	for _, limiter := range p.limiters {
		limiter.setLimit(p.getCacheLimit(stateBytes, p.load.history.keys.initialCount))
	}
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
	for _, limiter := range p.limiters {
		limiter.resetSamples()
	}
	p.local.disks.isRecording.Store(true)
	for due := p.load.options.Warmup; sleepUntil(ctx, measured.startTime.Add(due)); due = min(due+metricsInterval, measured.endTime) {
		p.counters = append(p.counters, p.readCounters())
		p.gauges = append(p.gauges, p.sampleNodes(ctx, p.metrics))
		if due == measured.endTime {
			break
		}
	}
	p.local.disks.isRecording.Store(false)
	for index, limiter := range p.limiters {
		cache, err := limiter.getResult()
		if err != nil {
			p.markInvalid("the caches of node %d were not limited: %v", index+1, err)
		}
		p.result.Nodes = append(p.result.Nodes, NodeResult{ID: p.cluster.Nodes[index].ID, Cache: cache})
	}
	p.result.DiskBytes, err = localcluster.MeasureDiskBytes(p.local.disks.runDirectory)
	return err
}
