package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	minSoakDuration       = time.Second
	maxSoakKeyCount       = 100_000_000
	soakProgressInterval  = time.Minute
	minSoakSampleInterval = 250 * time.Millisecond
	maxSoakSampleCount    = 400
	// soakMinGapDuration keeps the list of commit gaps proportional to the number of faults.
	soakMinGapDuration = 20 * time.Millisecond
	// A check runs at least minSoakCheckCount times, and pauses for at most maxSoakCheckInterval.
	minSoakCheckCount    = 20
	maxSoakCheckInterval = 10 * time.Second

	// A soak fails at once beyond maxSoakDiskMiB, or if more than maxUncheckedCount versions await a check.
	maxSoakDiskMiB    = 50 << 10
	maxUncheckedCount = 10_000_000
	// minGrowthTransactionCount lets the log, the caches and the retained chunks reach their limits in the first quarter.
	minGrowthTransactionCount = 16_000_000
)

// SoakResult holds the figures that only a soak has.
type SoakResult struct {
	Chunks  ChunkCounts      `json:"chunks"`
	Samples []ResourceSample `json:"samples"`
	Growths []Growth         `json:"growths"`
	// IsGrowthChecked is false for a run that is too short to have a steady state.
	IsGrowthChecked bool `json:"growth_checked"`
}

func (r *SoakResult) getSummary() []SummaryRow {
	rows := []SummaryRow{{"chunks", fmt.Sprintf("%d compared during the run, with %d replica files; %d discarded", r.Chunks.Compared, r.Chunks.ReadCopies, r.Chunks.Discarded)}}
	if !r.IsGrowthChecked {
		return append(rows, SummaryRow{"growth", fmt.Sprintf("not checked: fewer than %d transactions were offered", minGrowthTransactionCount)})
	}
	for _, growth := range r.Growths {
		text := growth.String()
		if growth.Late > growth.Limit {
			text += " EXCEEDED"
		}
		rows = append(rows, SummaryRow{"growth", text})
	}
	return rows
}

// ValidateSoak reports every option that RunSoak cannot run with, under its flag name.
func ValidateSoak(options Options, local LocalOptions) error {
	return cmp.Or(errors.Join(
		checkChoice("workload", options.Workload, []Workload{WorkloadHandoff}),
		checkChoice("fault", local.Fault, []FaultKind{FaultLeaderCycle, FaultNone}),
		CheckRange("nodes", local.Cluster.NodeCount, 3, localcluster.MaxNodeCount),
		CheckRange("duration", options.Duration, minSoakDuration, maxDuration),
		CheckRange("rate", options.Rate, 1, maxRate),
		CheckRange("read-rate", options.ReadRate, 0, 0),
		CheckRange("keys", options.KeyCount, 1, maxSoakKeyCount),
		CheckRange("event-keys", options.EventKeyCount, 1, maxSoakKeyCount),
	), options.Validate(), local.Validate())
}

// RunSoak is RunLocal in bounded memory and disk space. The cluster archives and
// prunes, and the checks run beside the load. The caller also calls Result.CheckGrowth.
func RunSoak(ctx context.Context, options Options, local LocalOptions) (result *Result, err error) {
	if err := ValidateSoak(options, local); err != nil {
		return nil, err
	}
	if _, err := localcluster.ReadMemory(os.Getpid()); err != nil {
		return nil, fmt.Errorf("a soak needs the /proc file system of Linux: %w", err)
	}
	// The archive, whose location must be absolute, is created in this directory.
	if local.Cluster.Directory, err = filepath.Abs(cmp.Or(local.Cluster.Directory, os.TempDir())); err != nil {
		return nil, err
	}
	local.isSoak = true
	return RunLocal(ctx, options, local)
}

// soak is the work that runs beside the load.
type soak struct {
	cluster  *localcluster.Cluster
	follower *ledgerFollower
	progress io.Writer
	measured *phase
	samples  []ResourceSample
}

func runSoakOnCluster(ctx context.Context, options Options, target Target, cluster *localcluster.Cluster, local LocalOptions) (*Result, error) {
	follower, err := newLedgerFollower(cluster)
	if err != nil {
		return nil, err
	}
	if err := acceptArchiveLoss(ctx, cluster); err != nil {
		return nil, fmt.Errorf("configure the nodes to accept discarded chunks: %w", err)
	}
	s := &soak{cluster: cluster, follower: follower, progress: local.Progress}
	target.soak = s
	load := newGenerator(options, target.Driver)
	defer load.closeConnections()
	result, err := prepareAndMeasureLoad(ctx, load, target)
	if err != nil {
		return nil, err
	}

	printProgress(local.Progress, "checking the final state and the rest of the ledger")
	if err := errors.Join(load.collectFinalAnswers(ctx), follower.readArchiveStatuses(ctx)); err != nil {
		return nil, err
	}
	committed, err := stopConvergedCluster(ctx, cluster)
	if err != nil {
		return nil, err
	}
	if err := follower.checkStoppedCluster(ctx, committed); err != nil {
		return nil, err
	}
	result.TermCount, result.TermIncrease = follower.records.termCount, uint64(follower.records.lastTerm-follower.records.firstTerm)
	result.Checks = []string{"answers", "final state", "ledger records", "equal replicas", "audit"}
	result.Soak = &SoakResult{
		Chunks: follower.counts, Samples: s.samples, Growths: computeGrowth(s.samples, s.measured.writes, local.Fault != FaultNone),
		IsGrowthChecked: float64(options.Rate)*options.Duration.Seconds() >= minGrowthTransactionCount,
	}
	return result, nil
}

// acceptArchiveLoss restarts the cluster, which would otherwise report the discarded chunks as lost.
func acceptArchiveLoss(ctx context.Context, cluster *localcluster.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := cluster.Stop(ctx); err != nil {
		return err
	}
	for _, node := range cluster.Nodes {
		path := config.GetConfigPath(cluster.GetConfigDirectory(), node.ID)
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		setting := fmt.Appendf(nil, "\n[archive]\naccept_loss_through = %d\n", int64(math.MaxInt64))
		if err := os.WriteFile(path, bytes.Replace(content, []byte("\n[archive]\n"), setting, 1), 0o600); err != nil {
			return err
		}
		if err := node.Start(); err != nil {
			return err
		}
	}
	return cluster.WaitUntilReady(ctx)
}

// runPhase returns at the end of the measured window, or with the first failed check.
func (s *soak) runPhase(ctx context.Context, load *generator, measured *phase) error {
	options := load.options
	var preloadVersion ledger.Version
	for preloaded := range iterateCommitted(load.history.sessions[:preloadTerminalCount]) {
		preloadVersion = max(preloadVersion, preloaded.id.Version)
	}
	s.measured, s.follower.records = measured, newRecordStream(load.history, preloadVersion)
	windowStart := measured.startTime.Add(options.Warmup)

	group, ctx := errgroup.WithContext(ctx)
	windowContext, cancel := context.WithDeadline(ctx, windowStart.Add(options.Duration))
	defer cancel()
	group.Go(func() error {
		for sleepUntil(windowContext, time.Now().Add(min(options.Duration/minSoakCheckCount, maxSoakCheckInterval))) {
			// The end of the window interrupts a check; checkStoppedCluster resumes it.
			if err := s.follower.checkNewChunks(windowContext); err != nil && !errors.Is(err, windowContext.Err()) {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		interval := max(options.Duration/maxSoakSampleCount, minSoakSampleInterval)
		for elapsed := interval / 2; elapsed < options.Duration && sleepUntil(ctx, windowStart.Add(elapsed)); elapsed += interval {
			sample, err := s.sampleWithinLimits(load)
			if err != nil {
				return err
			}
			s.samples = append(s.samples, sample)
		}
		return nil
	})
	group.Go(func() error {
		for elapsed := soakProgressInterval; sleepUntil(windowContext, windowStart.Add(elapsed)); elapsed += soakProgressInterval {
			sample, err := s.sampleWithinLimits(load)
			if err != nil {
				return err
			}
			latency, own := measured.writes.getLatencyBetween(elapsed-soakProgressInterval, elapsed), sample[len(sample)-1]
			printProgress(s.progress, "%s: version %d, checked %d; p50 %.2f ms, p99 %.2f ms; node 1 %d MiB, %d files, %d sockets; soak %d MiB; disk %.0f MiB",
				elapsed, load.getCommittedVersion(), s.follower.checkedVersion.Load(), latency.P50, latency.P99,
				sample[0].PrivateBytes>>20, sample[0].FileCount, sample[0].SocketCount, own.PrivateBytes>>20, diskResource.sumValues(sample))
		}
		return nil
	})
	return group.Wait()
}

// sampleWithinLimits fails before a stalled check or pruner exhausts the memory or the disk.
func (s *soak) sampleWithinLimits(load *generator) (ResourceSample, error) {
	sample, err := sampleResources(s.cluster)
	if err != nil {
		return nil, fmt.Errorf("sample the resources: %w", err)
	}
	if diskMiB := diskResource.sumValues(sample); diskMiB > maxSoakDiskMiB {
		return nil, newCheckError("the nodes and the archive use %.0f MiB of disk, expected at most %d", diskMiB, maxSoakDiskMiB)
	}
	if checked, committed := ledger.Version(s.follower.checkedVersion.Load()), load.getCommittedVersion(); committed > checked+maxUncheckedCount {
		return nil, newCheckError("version %d is committed, but only version %d is signed, attested by every node and checked", committed, checked)
	}
	return sample, nil
}
