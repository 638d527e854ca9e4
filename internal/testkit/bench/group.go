package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// GroupMember is one cluster of a Group. Cluster is nil if it runs on other hosts.
type GroupMember struct {
	Name    string
	Cluster *localcluster.Cluster
	Driver  Driver
	// Options has the same Warmup, Duration and DrainTimeout in all members.
	Options Options
	Fault   FaultKind

	load *generator
}

// Group puts load on several clusters during one window. Each has its own
// history and checks; the latencies are recorded together.
type Group []*GroupMember

// GroupResult holds the figures of a Group's window.
type GroupResult struct {
	// FaultFree and Faulted cover the members without and with a fault; nil if there is none.
	FaultFree  *Statistics `json:"calm,omitempty"`
	Faulted    *Statistics `json:"faulted,omitempty"`
	FaultCount int         `json:"faults"`
	// FaultFreeElectionCount counts elections that no injected fault explains.
	FaultFreeElectionCount uint64  `json:"calm_elections"`
	NodeCores              float64 `json:"node_cores"`
	GeneratorCores         float64 `json:"generator_cores"`
	// DiskWriteRate is in bytes per second, by any process.
	DiskWriteRate float64 `json:"disk_write_bytes_per_second"`
}

// RunEach calls run for at most limit members at a time, and returns the first error.
func (g Group) RunEach(ctx context.Context, limit int, run func(context.Context, *GroupMember) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, member := range g {
		group.Go(func() error {
			if groupContext.Err() != nil {
				return nil
			}
			if err := run(groupContext, member); err != nil {
				return fmt.Errorf("cluster %s: %w", member.Name, err)
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), context.Cause(ctx))
}

// PreloadKeys must precede MeasureLoad. It leaves no connection open.
func (m *GroupMember) PreloadKeys(ctx context.Context) error {
	if err := m.Options.Validate(); err != nil {
		return err
	}
	m.load = newGenerator(m.Options, m.Driver)
	defer m.load.closeConnections()
	return m.load.preloadKeys(ctx, nil)
}

// MeasureLoad runs the window, and calls atMidpoint halfway through it. The
// members' faults are spread evenly over faultInterval.
func (g Group) MeasureLoad(ctx context.Context, faultInterval time.Duration, atMidpoint func(context.Context) error) (*GroupResult, error) {
	err := g.RunEach(ctx, runtime.NumCPU(), func(ctx context.Context, member *GroupMember) error { return member.load.connectLoadTerminals(ctx) })
	if err != nil {
		return nil, err
	}
	defer raiseTimerResolution()()
	options := g[0].Options
	faultFree, faulted := newPhase(options.Warmup, options.Duration), newPhase(options.Warmup, options.Duration)
	windowStart, windowEnd := faultFree.startTime.Add(options.Warmup), faultFree.startTime.Add(faultFree.endTime)

	var usage windowUsage
	var faultCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return g.RunEach(ctx, len(g), func(ctx context.Context, member *GroupMember) error {
			if member.Fault == FaultNone {
				return member.runPhase(ctx, faultFree)
			}
			return member.runPhase(ctx, faulted)
		})
	})
	for index, member := range g {
		target := Target{Fault: newClusterFault(member.Cluster, LocalOptions{Fault: member.Fault}, member.Options.Seed), FaultInterval: faultInterval}
		if target.Fault == nil {
			continue
		}
		group.Go(func() error {
			records, err := injectFaults(ctx, target, member.load, windowStart.Add(faultInterval*time.Duration(index)/time.Duration(len(g))), windowEnd)
			faultCount.Add(int64(len(records)))
			return err
		})
	}
	group.Go(func() (err error) {
		usage, err = measureUsage(ctx, options.Duration, g.getUsage, windowStart, windowEnd)
		return err
	})
	group.Go(func() error {
		sleepUntil(ctx, windowStart.Add(options.Duration/2))
		return atMidpoint(ctx)
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}

	seconds := options.Duration.Seconds()
	result := &GroupResult{
		FaultFree: faultFree.writes.GetStatistics(), Faulted: faulted.writes.GetStatistics(), FaultCount: int(faultCount.Load()),
		NodeCores: usage.nodes.CPUTime.Seconds() / seconds, GeneratorCores: usage.generatorCPUTime.Seconds() / seconds,
		DiskWriteRate: float64(usage.nodes.DiskWriteBytes) / seconds,
	}
	for _, member := range g {
		if _, termIncrease := member.load.countTerms(); member.Fault == FaultNone {
			result.FaultFreeElectionCount += termIncrease
		}
	}
	return result, nil
}

func (m *GroupMember) runPhase(ctx context.Context, measured *phase) error {
	ctx, cancel := context.WithDeadline(ctx, measured.startTime.Add(measured.endTime+m.Options.DrainTimeout))
	defer cancel()
	return runTerminals(ctx, m.load.loadTerminals, measured, (*terminal).runPhase)
}

func (g Group) getUsage(context.Context) (total Usage, err error) {
	for _, member := range g {
		for _, node := range member.Cluster.Nodes {
			total.addNode(node.GetUsage())
		}
	}
	total.DiskWriteBytes = g[0].Cluster.GetDeviceWriteBytes()
	return total, nil
}

// CheckAnswers checks the history and the final state, and closes the terminals.
func (m *GroupMember) CheckAnswers(ctx context.Context) error {
	defer m.load.closeConnections()
	return m.load.checkAnswers(ctx)
}

// StopAndCheckFiles is the last step of a run.
func (m *GroupMember) StopAndCheckFiles(ctx context.Context) error {
	committed, err := stopConvergedCluster(ctx, m.Cluster)
	if err != nil {
		return err
	}
	return checkFiles(ctx, m.Cluster, committed, m.load.history)
}

func stopConvergedCluster(ctx context.Context, cluster *localcluster.Cluster) (ledger.Version, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*recoveryTimeout)
	defer cancel()
	committed, err := cluster.WaitUntilConverged(ctx)
	if err != nil {
		return 0, err
	}
	return committed.Version, cluster.Stop(ctx)
}
