// Package chaos runs a local cluster under load and seeded faults, records what
// its clients send and receive, and checks that record and the replicas' files
// against each promise.
//
// Invariant: a run passes only if every check ran to its end and passed.
package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	minNodeCount = 3
	maxDuration  = 24 * time.Hour
	// Each node has pinnedWorkersPerNode clients that never leave it.
	pinnedWorkersPerNode = 2
	roamingWorkerCount   = 12
	progressInterval     = 10 * time.Second
	loadKeyPrefix        = "load/"
)

// Options describes a run.
type Options struct {
	// Seed determines the fault schedule and the clients' random choices, but not their timing.
	Seed uint64
	// Faults end after Duration. If LeaderChangeCount is not 0, they end once it
	// is reached, and the run fails if Duration passes first.
	Duration          time.Duration
	LeaderChangeCount int
	// Rate, TerminalCount and KeyCount describe the handoff load.
	Rate, TerminalCount, KeyCount int
	// UseArchive archives to a directory, prunes, and disconnects that directory repeatedly.
	UseArchive bool
	// ChangesMembers adds and removes one more node repeatedly.
	ChangesMembers bool
	// Cluster.Directory is the parent of a new directory for the run; empty selects os.TempDir.
	Cluster localcluster.Options
	// Progress receives a line per stage. It may be nil.
	Progress io.Writer
}

// Validate reports every option that is out of range, under its flag name.
func (o Options) Validate() error {
	var failures []error
	if o.Duration < time.Second || o.Duration > maxDuration {
		failures = append(failures, fmt.Errorf("duration is %s, expected 1s to %s", o.Duration, maxDuration))
	}
	if o.LeaderChangeCount < 0 {
		failures = append(failures, fmt.Errorf("leader-changes is %d, expected at least 0", o.LeaderChangeCount))
	}
	if nodeCount := o.Cluster.NodeCount; nodeCount < minNodeCount || nodeCount > localcluster.MaxNodeCount {
		failures = append(failures, fmt.Errorf("nodes is %d, expected %d to %d", nodeCount, minNodeCount, localcluster.MaxNodeCount))
	}
	if o.ChangesMembers && (o.Cluster.NodeCount%2 == 0 || o.Cluster.NodeCount == localcluster.MaxNodeCount) {
		failures = append(failures, fmt.Errorf("nodes is %d, and members requires an odd number below %d", o.Cluster.NodeCount, localcluster.MaxNodeCount))
	}
	load := o.getLoadOptions()
	load.Duration = time.Second // Duration is validated above.
	return errors.Join(append(failures, load.Validate())...)
}

func (o Options) getLoadOptions() bench.Options {
	load := bench.GetDefaultOptions()
	load.Rate, load.TerminalCount, load.KeyCount = o.Rate, o.TerminalCount, o.KeyCount
	load.Seed, load.KeyPrefix, load.Warmup, load.Duration = o.Seed, loadKeyPrefix, 0, o.Duration
	return load
}

// run is the state of one call of Run.
type run struct {
	options  Options
	cluster  *localcluster.Cluster
	history  *history
	injector *injector
	workers  []*worker
	// guests is nil without TLS.
	guests *guestCycle
	result *Result
	// archive is nil without Options.UseArchive.
	archive *archiveCycle
	// members is nil without Options.ChangesMembers.
	members *memberCycle
	deletes deleteCycle
}

// Run performs one run. A failed check is reported in the Result, and keeps the
// run's directory; an error means that the run did not start or was interrupted.
func Run(ctx context.Context, options Options) (*Result, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(options.Cluster.Directory, "ledgerkv-chaos-")
	if err != nil {
		return nil, fmt.Errorf("create the cluster directory: %w", err)
	}
	options.Cluster.Directory, options.Cluster.UseProxies = directory, true
	options.Cluster.InterceptsSyncs = localcluster.CheckSyncInterception() == nil
	if options.UseArchive {
		if directory, err = filepath.Abs(directory); err != nil {
			return nil, err
		}
		options.Cluster.Archive = getArchiveOptions(directory)
	}
	r := &run{options: options, history: &history{}, result: &Result{FormatVersion: resultFormatVersion, Seed: options.Seed}}
	err = r.runOnFreshCluster(ctx)
	switch {
	case ctx.Err() != nil:
		return nil, errors.Join(fmt.Errorf("interrupted: %w", ctx.Err()), os.RemoveAll(directory))
	case err != nil:
		return nil, fmt.Errorf("%w; the logs remain in %s", err, DescribeDirectory(directory))
	case r.result.Passed:
		return r.result, os.RemoveAll(directory)
	}
	r.result.Directory = directory
	return r.result, r.writeHistory()
}

// DescribeDirectory returns the path of a directory that a failed run keeps, and the disk space that it uses.
func DescribeDirectory(directory string) string {
	sizeBytes, err := localcluster.MeasureDiskBytes(directory)
	if err != nil {
		return fmt.Sprintf("%s (size unknown: %v)", directory, err)
	}
	return fmt.Sprintf("%s (%s)", directory, humanize.IBytes(sizeBytes))
}

func (r *run) printProgress(format string, arguments ...any) {
	if r.options.Progress != nil {
		fmt.Fprintf(r.options.Progress, format+"\n", arguments...)
	}
}

func (r *run) runOnFreshCluster(ctx context.Context) (err error) {
	r.printProgress("seed %d: starting %d nodes in %s", r.options.Seed, r.options.Cluster.NodeCount, r.options.Cluster.Directory)
	startContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if r.cluster, err = localcluster.StartCluster(startContext, r.options.Cluster); err != nil {
		return err
	}
	defer func() {
		for _, next := range r.workers {
			next.closeConnections()
		}
		err = errors.Join(err, r.cluster.Close())
	}()
	r.injector = newInjector(r.cluster, r.history, r.options.Seed)
	if err := r.createWorkers(); err != nil {
		return err
	}
	driver, err := bench.NewPlainDriver(r.cluster.GetClientOptions(), bench.DefaultAttemptTimeout)
	if err != nil {
		return err
	}

	watchers := r.startWatchers(ctx)

	// A failure to recover does not end the load, so that its answers are still checked.
	progressErr := errors.New("the load failed before the first fault")
	target := bench.Target{Driver: driver, Description: fmt.Sprintf("%d local nodes", len(r.cluster.Nodes)), Progress: r.options.Progress}
	load, checkLoadRecords, loadErr := bench.RunDuring(ctx, r.options.getLoadOptions(), target, func(ctx context.Context) []bench.FaultRecord {
		progressErr = r.runFaults(ctx)
		return r.injector.records
	})
	r.result.Load = load
	if progressErr == nil {
		progressErr = r.requireRecovery(ctx)
	}
	watchErr := r.stopWatchers(ctx, watchers, progressErr == nil)
	if r.archive != nil && progressErr == nil {
		r.archive.requireRecovery(ctx)
	}
	committed, stopErr := r.stopCluster(ctx, progressErr == nil)
	progressErr = errors.Join(progressErr, stopErr, r.checkLeaderChangeCount())
	exitErr := r.cluster.CheckExits()
	if exitErr != nil && progressErr != nil {
		progressErr = errors.New("a node exited") // The next check has its log.
	}
	r.result.addCheck("progress and convergence", progressErr, "all nodes committed "+committed.String())
	r.result.addCheck("process exits", exitErr, "none unexpected")
	r.result.addCheck("load answers and final state", loadErr, "every handoff")
	r.printProgress("checking the history and the files")
	r.runChecks(ctx, committed.Version, checkLoadRecords)
	r.addWatcherCheck(watchers, watchErr)
	r.addMemberCheck()
	r.result.addCheck("deleted keys keep their history", r.deletes.failure, fmt.Sprintf("%d histories", r.deletes.historyCount))
	r.result.summarizeRun(r.injector, r.history)
	return nil
}

func (r *run) createWorkers() error {
	pinnedCount := pinnedWorkersPerNode * len(r.cluster.Nodes)
	for index := range pinnedCount + roamingWorkerCount {
		nodeID := anyNode
		if index < pinnedCount {
			nodeID = r.cluster.Nodes[index/pinnedWorkersPerNode].ID
		}
		created, err := newWorker(index, nodeID, r.cluster.GetClientOptions(), r.history, r.options.Seed)
		if err != nil {
			return err
		}
		r.workers = append(r.workers, created)
	}
	return nil
}

// runFaults runs the workers and the fault schedule. No fault is active when it returns.
func (r *run) runFaults(ctx context.Context) error {
	r.history.startTime = time.Now()
	var workers sync.WaitGroup
	defer workers.Wait()
	runContext := ctx
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.options.ChangesMembers {
		r.members, r.injector.hasUnproxiedMember = &memberCycle{cluster: r.cluster}, true
		workers.Go(func() { r.members.runCycles(runContext, ctx) })
	}
	for _, next := range r.workers {
		workers.Go(func() { next.runOperations(ctx) })
	}
	workers.Go(func() { r.deletes.failure = r.deletes.runDeletes(ctx, r.cluster.GetClientOptions()) })
	if r.options.Cluster.UseTLS {
		r.guests = &guestCycle{cluster: r.cluster}
		workers.Go(func() { r.guests.runGuests(ctx) })
	}

	if r.options.UseArchive {
		genesis, err := config.LoadGenesis(r.cluster.GetConfigDirectory())
		if err != nil {
			return err
		}
		r.archive = &archiveCycle{cluster: r.cluster, genesis: genesis}
		workers.Go(func() { r.archive.runOutages(ctx, r.options.Seed) })
	}

	requiredCount, nextProgressTime := r.options.LeaderChangeCount, progressInterval
	err := r.injector.observeLeader(ctx)
	for err == nil && r.history.getElapsed() < r.options.Duration && (requiredCount == 0 || r.injector.leaderChangeCount < requiredCount) {
		err = r.injector.runRound(ctx)
		if elapsed := r.history.getElapsed(); elapsed >= nextProgressTime {
			nextProgressTime = elapsed + progressInterval
			r.printProgress("%.0fs: %d faults, %d leader changes", elapsed.Seconds(), len(r.injector.records), r.injector.leaderChangeCount)
		}
	}
	return err
}

func (r *run) checkLeaderChangeCount() error {
	if actual, expected := r.injector.leaderChangeCount, r.options.LeaderChangeCount; actual < expected {
		return fmt.Errorf("%d leader changes within the duration of %s, expected %d", actual, r.options.Duration, expected)
	}
	return nil
}

// requireRecovery requires every node to become ready and to serve writes and reads.
func (r *run) requireRecovery(ctx context.Context) error {
	r.printProgress("waiting for every node to serve")
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := r.cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	if r.archive != nil {
		if err := r.archive.writeUntilPrunable(ctx, r.workers[0]); err != nil {
			return err
		}
	}
	groupCount := (r.history.getOperationCount()/operationsPerGeneration + 1) * activeGroupCount
	var group errgroup.Group
	for _, next := range r.workers {
		group.Go(func() error { return next.runFinalOperations(ctx, groupCount) })
	}
	return group.Wait()
}

// stopCluster returns the last transaction of the converged nodes, or zero.
func (r *run) stopCluster(ctx context.Context, hasRecovered bool) (committed ledger.TransactionID, err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if hasRecovered {
		committed, err = r.cluster.WaitUntilConverged(ctx)
	}
	return committed, errors.Join(err, r.cluster.Stop(ctx))
}

func (r *run) writeHistory() error {
	content, err := json.Marshal(struct {
		FormatVersion int                 `json:"format_version"`
		StartTime     time.Time           `json:"start_time"`
		Faults        []bench.FaultRecord `json:"faults"`
		*history
	}{resultFormatVersion, r.history.startTime, r.injector.records, r.history})
	if err != nil {
		return fmt.Errorf("encode the history: %w", err)
	}
	return os.WriteFile(filepath.Join(r.options.Cluster.Directory, "history.json"), content, 0o600)
}
