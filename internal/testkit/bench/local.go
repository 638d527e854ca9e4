package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
)

// LocalOptions describes a fresh local cluster and its faults.
type LocalOptions struct {
	// Cluster.Directory is the parent of a new directory for the run; empty selects os.TempDir.
	Cluster localcluster.Options
	// KeepFiles keeps the run's directory. Otherwise only a failed run keeps it.
	KeepFiles     bool
	Fault         FaultKind
	FaultInterval time.Duration
	// OldBinary creates and starts the cluster of FaultRollingUpgrade, which then moves to Cluster.Binary.
	OldBinary string
	// NodeCoreCount, unless 0, is the number of cores that each node has for itself.
	NodeCoreCount int
	// Sites is nil unless the nodes and terminals are in several sites.
	Sites *SiteOptions
	// WatcherCount and HistoryRate, in pages per second, add readers of the ledger beside the load.
	WatcherCount, HistoryRate int
	Background                BackgroundOptions
	// Production selects the production profile. It needs Options.DeletesEvents.
	Production *ProductionOptions

	// NewTarget returns the Driver and the Description for the cluster's endpoints and credentials.
	NewTarget func(cluster client.Options) (Target, error)
	Progress  io.Writer

	// isSoak is set by RunSoak.
	isSoak bool
	// cgroupErr is why the nodes of the production profile have no memory cgroups.
	cgroupErr error
	// disks is set by runProduction.
	disks *productionDisks
}

// Validate reports every option that is out of range, under its flag name.
func (o LocalOptions) Validate() error {
	minNodeCount := 1
	if o.Fault != FaultNone && o.Fault != FaultReconnectHalf {
		minNodeCount = 3 // A majority must survive the fault.
	}
	if (o.Fault == FaultRollingUpgrade) != (o.OldBinary != "") {
		return fmt.Errorf("--fault is %s and --old-binary is %q, expected --old-binary with exactly --fault %s", o.Fault, o.OldBinary, FaultRollingUpgrade)
	}
	_, backgroundErr := parseBackgroundWorkloads(o.Background.Specifications)
	return errors.Join(
		backgroundErr,
		CheckRange("neighbour-idle", o.Background.IdleDuration, 0, maxDuration),
		CheckRange("node-cores", o.NodeCoreCount, 0, math.MaxInt16),
		CheckRange("open-files", o.Cluster.DescriptorLimit, 0, math.MaxInt32),
		checkChoice("fault", o.Fault, FaultKinds),
		CheckRange("nodes", o.Cluster.NodeCount, minNodeCount, localcluster.MaxNodeCount),
		CheckRange("fault-interval", o.FaultInterval, minFaultInterval, maxDuration),
		CheckRange("watchers", o.WatcherCount, 0, maxWatcherCount),
		CheckRange("history-rate", o.HistoryRate, 0, maxRate),
		CheckRange("sync-delay", o.Cluster.SyncDelay, 0, time.Second),
	)
}

// NeedsProxies reports whether peer traffic passes through this process.
func (o LocalOptions) NeedsProxies() bool {
	return o.Fault.needsProxies() || o.Sites != nil
}

// RunLocal is Run on a fresh cluster, followed by a check of the cluster's files.
func RunLocal(ctx context.Context, options Options, local LocalOptions) (*Result, error) {
	if err := errors.Join(options.Validate(), local.Validate(), local.ValidateSites(options)); err != nil {
		return nil, err
	}
	if local.NodeCoreCount > 0 {
		var err error
		if local.Cluster.CoreLists, err = localcluster.ReserveCores(local.Cluster.NodeCount, local.NodeCoreCount); err != nil {
			return nil, fmt.Errorf("--node-cores: %w", err)
		}
	}
	directory, err := os.MkdirTemp(local.Cluster.Directory, "ledgerkv-bench-")
	if err != nil {
		return nil, fmt.Errorf("create the cluster directory: %w", err)
	}
	local.Cluster.Directory = directory
	if local.isSoak {
		local.Cluster.Archive = config.ArchiveOptions{Location: filepath.Join(directory, "archive"), LocalRetention: "0"}
	}
	local.Cluster.UseProxies = local.Fault.needsProxies() || local.Sites != nil && local.Sites.cutsInsideSite()
	if local.Sites != nil {
		local.Cluster.Sites = sitenet.NewNetwork(local.Sites.Topology, options.Seed)
		local.Cluster.Sites.ApplyRoundTrips()
		// Another binary may not know labels. If it does, it infers the sites from round trips.
		ownBinary, _ := os.Executable()
		local.Cluster.LabelsSites = local.Cluster.Binary == ownBinary
	}
	local.Cluster.InterceptsSyncs = local.Cluster.SyncDelay > 0 || nodeFaults[local.Fault] == localcluster.FaultSlowDisk
	run := runOnFreshCluster
	if local.Production != nil {
		run = runProduction
	}
	result, err := run(ctx, options, local)

	entries, _ := os.ReadDir(directory)
	if hasEvidence := err != nil && ctx.Err() == nil && len(entries) > 0; hasEvidence || local.KeepFiles {
		printProgress(local.Progress, "the cluster's logs and data remain in %s", directory)
		return result, err
	}
	return result, errors.Join(err, os.RemoveAll(directory))
}

func runOnFreshCluster(ctx context.Context, options Options, local LocalOptions) (result *Result, err error) {
	printProgress(local.Progress, "starting %d nodes in %s", local.Cluster.NodeCount, local.Cluster.Directory)
	startContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	initial := local.Cluster
	initial.Binary = cmp.Or(local.OldBinary, initial.Binary)
	cluster, err := localcluster.StartCluster(startContext, initial)
	if err != nil {
		return nil, err
	}
	defer func() {
		// A node's exit explains whatever else failed, but never hides a wrong answer.
		if !errors.Is(err, ErrCheckFailed) {
			err = cmp.Or(cluster.CheckExits(), err)
		}
		if err = errors.Join(err, cluster.Close()); err != nil {
			result = nil
		}
	}()
	target, err := local.NewTarget(cluster.GetClientOptions())
	if err != nil {
		return nil, err
	}
	target.Description += ", " + local.describeCluster()
	target.GetUsage, target.MetricsSource, target.Progress = newClusterUsageSource(cluster), cluster.GetClientOptions(), local.Progress
	target.Fault, target.FaultInterval = newClusterFault(cluster, local, options.Seed), local.FaultInterval
	if cluster.Archive != nil {
		stopSampling := sampleArchiveLag(ctx, cluster)
		defer func() {
			if peakLag := stopSampling(); result != nil {
				result.PeakArchiveLag = toMilliseconds(peakLag)
			}
		}()
	}
	if local.isSoak {
		return runSoakOnCluster(ctx, options, target, cluster, local)
	}
	if local.Production != nil {
		return runProductionOnCluster(ctx, options, target, cluster, local)
	}
	if local.Sites != nil {
		target.sites = newSiteRun(cluster, local)
	}
	if local.WatcherCount > 0 || local.HistoryRate > 0 {
		target.observers = &observers{cluster: cluster.GetClientOptions(), watcherCount: local.WatcherCount, historyRate: local.HistoryRate}
	}
	if len(local.Background.Specifications) > 0 {
		options.KeyPrefix = cmp.Or(options.KeyPrefix, "main/")
		if target.background, err = prepareBackgroundLoad(ctx, cluster, local.Background); err != nil {
			return nil, err
		}
	}
	result, recorded, err := runWithHistory(ctx, options, target)
	if err == nil {
		err = local.checkUpgradeComplete(result.Faults)
	}
	if err != nil {
		return nil, err
	}

	printProgress(local.Progress, "stopping the nodes and checking their files")
	committed, err := stopConvergedCluster(ctx, cluster)
	if err != nil {
		return nil, err
	}
	if observed := target.observers; observed != nil {
		result.Observers, result.Checks = &observed.result, append(result.Checks, "watch events", "history pages")
		if err := observed.checkAnswers(newRecordSource(ctx, cluster)); err != nil {
			return nil, err
		}
	}
	if cluster.Archive != nil {
		printArchiveProgress(local.Progress, cluster)
	}
	result.Checks = append(result.Checks, "ledger records", "equal replicas", "audit")
	return result, checkFiles(ctx, cluster, committed, recorded)
}

func (o LocalOptions) describeCluster() string {
	description := fmt.Sprintf("%d local nodes", o.Cluster.NodeCount)
	if o.Cluster.UseTLS {
		description += ", TLS with a bearer token"
		if o.Production != nil {
			description += " per terminal"
		}
	}
	if o.Cluster.ChunkSizeBytes != 0 {
		description += fmt.Sprintf(", chunk size %d", o.Cluster.ChunkSizeBytes)
	}
	if o.Cluster.SnapshotInterval != 0 {
		description += fmt.Sprintf(", snapshot interval %d", o.Cluster.SnapshotInterval)
	}
	if o.Cluster.Archive.Location != "" {
		description += ", archive"
	}
	if o.Sites != nil {
		description += ", " + o.Sites.describeSites()
	} else if o.Cluster.UseProxies {
		description += ", proxied links"
	}
	if o.Cluster.WALRetention != "" {
		description += ", WAL retention " + o.Cluster.WALRetention
	}
	if o.Production != nil && o.Production.RealDisk != RealDiskShared {
		description += ", an EMULATED disk per node"
	}
	if o.NodeCoreCount > 0 {
		description += fmt.Sprintf(", %d cores each", o.NodeCoreCount)
	}
	if o.Cluster.SyncDelay > 0 {
		description += fmt.Sprintf(", syncs delayed by %s", o.Cluster.SyncDelay)
	}
	if o.WatcherCount > 0 {
		description += fmt.Sprintf(", %d watchers", o.WatcherCount)
	}
	if o.Fault != FaultNone {
		description += fmt.Sprintf(", %s every %s", o.Fault, o.FaultInterval)
	}
	return description
}

// printArchiveProgress shows whether archiving kept up with the load.
func printArchiveProgress(output io.Writer, cluster *localcluster.Cluster) {
	archived, err := cluster.Archive.Chunks.ListChunks(0)
	local, localErr := os.ReadDir(cluster.Nodes[0].GetLedgerDirectory())
	if err := errors.Join(err, localErr); err != nil {
		printProgress(output, "count the archived chunks: %v", err)
		return
	}
	printProgress(output, "the archive holds %d chunks, and node 1 keeps %d", len(archived), len(local))
}
