package deletionindex

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// The delays are multiples of Options.PollInterval.
const (
	// horizonPolls lets the nodes without an archive build a run before lookups need it.
	horizonPolls = 10
	// removalPolls lets the nodes that are behind finish with a merged run.
	removalPolls = 30
	// takeoverPolls per preceding voter pass before a node repairs the archive's runs.
	takeoverPolls = 120
	listingPolls  = 60
	retryPolls    = 5
	scrubPolls    = 1 << 20
	// maxJobCount bounds the memory of concurrent merges. The job that extends the index is exempt.
	maxJobCount = 4
)

// maintainer is the state of Maintain. Each job owns a range of versions, and runs on its own goroutine.
type maintainer struct {
	*Index
	jobs    []versionRange
	results chan jobResult
	retryAt time.Time

	// ownTarget is the last TargetVersion that this node set.
	ownTarget ledger.Version
	// oldTombstoneCount is nil until the tombstones of cluster version 1 have been counted.
	oldTombstoneCount *uint64
	// nextHorizon was indexed at nextHorizonAt.
	nextHorizon   ledger.Version
	nextHorizonAt time.Time

	inventory inventory
}

type jobResult struct {
	versions versionRange
	err      error
}

// Maintain extends, merges and repairs the index, and advances the horizon, until ctx ends.
func (x *Index) Maintain(ctx context.Context) {
	m := &maintainer{Index: x, results: make(chan jobResult), inventory: inventory{scrubbedAt: time.Now(), completeAt: time.Now()}}
	for ctx.Err() == nil {
		if !time.Now().Before(m.retryAt) {
			m.handleResult(ctx, task{kind: taskScheduling}, m.startDueWork(ctx))
		}
		select {
		case <-ctx.Done():
		case <-time.After(timing.GetTickDelay(x.options.PollInterval)):
		case result := <-m.results:
			m.jobs = slices.DeleteFunc(m.jobs, func(versions versionRange) bool { return versions == result.versions })
			m.inventory.listedAt = time.Time{}
			m.handleResult(ctx, task{taskJob, result.versions}, result.err)
		}
	}
	for range m.jobs {
		<-m.results
	}
}

func (m *maintainer) handleResult(ctx context.Context, attempted task, err error) {
	if ctx.Err() != nil {
		return
	}
	if err != nil {
		m.retryAt = time.Now().Add(retryPolls * m.options.PollInterval)
	}
	if m.recordResult(attempted, err) {
		m.options.Logger.Warn("work on the deletion index failed and will be retried", "error", err)
	}
}

func (m *maintainer) hasElapsed(since time.Time, pollCount int) bool {
	return time.Since(since) >= time.Duration(pollCount)*m.options.PollInterval
}

// startJob does nothing while another job owns one of versions.
func (m *maintainer) startJob(versions versionRange, work func() error) {
	if slices.ContainsFunc(m.jobs, versions.overlapsRange) {
		return
	}
	m.jobs = append(m.jobs, versions)
	go func() { m.results <- jobResult{versions, work()} }()
}

func (m *maintainer) startDueWork(ctx context.Context) error {
	if m.options.Replica.GetPosition().ClusterVersion < ledger.ClusterVersion2 {
		return nil
	}
	rank := m.options.Replica.CountPrecedingVoters()
	if err := m.advanceTarget(ctx, rank); err != nil {
		return err
	}
	current, err := m.readManifest()
	if err != nil || current.id.IsZero() {
		return err
	}
	if err := m.options.Replica.PrepareLocation(); err != nil {
		return err
	}
	isBuilder := rank == 0 || current.TargetVersion == m.ownTarget
	mayWrite := isBuilder || !m.options.IsShared || m.hasElapsed(m.inventory.completeAt, rank*takeoverPolls)
	if err := m.maintainStoredRuns(ctx, current, mayWrite); err != nil || !mayWrite || m.needsRestart(&current.manifest) {
		return err
	}
	// Removals start last, so that those which keep failing delay no merge.
	defer m.startRemovals(ctx, &current.manifest)
	if !isBuilder {
		return nil
	}
	m.startBuilds(ctx, &current.manifest)
	return m.advanceHorizon(ctx, &current.manifest)
}

// getLostVersion ignores an AcceptedLossVersion beyond the ledger, for which the archive raises an alarm.
func (x *Index) getLostVersion() ledger.Version {
	if lost := x.options.AcceptedLossVersion; lost <= x.options.Replica.GetPosition().LastID.Version {
		return lost
	}
	return 0
}

// needsRestart reports whether the available records are not those from which current was built.
func (m *maintainer) needsRestart(current *manifest) bool {
	return current.HistoryStart != m.options.HistoryStart || current.FirstVersion != m.getFirstAvailableVersion()
}

// getFirstAvailableVersion falls again if an accepted loss is withdrawn.
func (x *Index) getFirstAvailableVersion() ledger.Version {
	return max(x.options.HistoryStart, x.getLostVersion()+1)
}

// advanceTarget sets a new target after TombstoneLimit deletes. Each further voter
// waits for that many more, and so takes over from one that makes no progress.
func (m *maintainer) advanceTarget(ctx context.Context, rank int) error {
	current, err := m.readManifest()
	if err != nil {
		return err
	}
	if current.id.IsZero() && rank == 0 && m.oldTombstoneCount == nil {
		count, err := m.options.Replica.CountOldTombstones(m.options.TombstoneLimit)
		if err != nil {
			return err
		}
		m.oldTombstoneCount = &count
	}
	isDue := func(current *manifest) bool {
		deleteCount := m.options.Replica.GetPosition().Expiry.DeleteCount
		if current.TargetVersion == 0 && m.oldTombstoneCount != nil {
			deleteCount = max(deleteCount, *m.oldTombstoneCount)
		}
		// A builder that is stuck leaves the target alone, so that the next voter's turn comes.
		isBuilding := current.getIndexedVersion() < current.TargetVersion && (rank == 0 || current.TargetVersion == m.ownTarget)
		return !isBuilding && deleteCount >= current.TargetDeleteCount+uint64(rank+1)*m.options.TombstoneLimit ||
			rank == 0 && current.TargetVersion != 0 && m.needsRestart(current)
	}
	if !isDue(&current.manifest) {
		return nil
	}
	if err := m.options.Replica.PrepareLocation(); err != nil {
		return err
	}
	return m.updateManifest(ctx, func(next *manifest) bool {
		if !isDue(next) {
			return false
		}
		if m.needsRestart(next) {
			next.HistoryStart, next.FirstVersion, next.Runs = m.options.HistoryStart, m.getFirstAvailableVersion(), nil
		}
		position := m.options.Replica.GetPosition()
		next.TargetVersion, next.TargetDeleteCount, m.ownTarget = position.LastID.Version, position.Expiry.DeleteCount, position.LastID.Version
		return true
	})
}

// startBuilds starts the next scan, and the merges that are due among the runs that no job owns.
func (m *maintainer) startBuilds(ctx context.Context, current *manifest) {
	commitRun := func(built run, err error) error {
		if err != nil {
			return err
		}
		return m.updateManifest(ctx, func(next *manifest) bool { return next.addRun(built) })
	}
	if unindexed := (versionRange{First: current.getIndexedVersion() + 1, Last: current.TargetVersion}); unindexed.First <= unindexed.Last {
		m.startJob(unindexed, func() error { return commitRun(m.scanLedger(ctx, unindexed)) })
	}
	for first, end := 0, 0; end <= len(current.Runs); end++ {
		if end < len(current.Runs) && m.inventory.isComplete[current.Runs[end].versionRange] && !slices.ContainsFunc(m.jobs, current.Runs[end].overlapsRange) {
			continue
		}
		if inputs := selectMerge(current.Runs[first:end]); inputs != nil && len(m.jobs) < maxJobCount {
			m.startJob(joinRanges(inputs), func() error { return commitRun(m.mergeRuns(ctx, inputs)) })
		}
		first = end + 1
	}
}

func (m *maintainer) advanceHorizon(ctx context.Context, current *manifest) error {
	if m.nextHorizon <= current.Horizon {
		m.nextHorizon, m.nextHorizonAt = current.getIndexedVersion(), time.Now()
	}
	if !m.hasElapsed(m.nextHorizonAt, horizonPolls) {
		return nil
	}
	return m.updateManifest(ctx, func(next *manifest) bool {
		previous := next.Horizon
		next.Horizon = min(m.nextHorizon, next.getIndexedVersion())
		return next.Horizon > previous
	})
}

// updateManifest commits the changes of update to the newest manifest, unless update reports false.
func (x *Index) updateManifest(ctx context.Context, update func(next *manifest) bool) error {
	for {
		if err := x.options.Replica.WaitUntilCurrent(ctx); err != nil {
			return err
		}
		current, err := x.readManifest()
		if err != nil {
			return err
		}
		next := current.manifest
		if !update(&next) {
			return nil
		}
		value, err := json.Marshal(next)
		if err == nil {
			// A committed record that fails this check would stop every replica, also after a restart.
			_, err = ledger.DecodeTombstoneHorizon(value, x.options.Replica.GetPosition().LastID.Version+1)
		}
		if err != nil {
			return err
		}
		condition := transaction.Condition{Kind: transaction.IDEquals, Key: []byte(ledger.DeletionIndexKey), ID: current.id}
		if current.id.IsZero() {
			condition.Kind = transaction.KeyAbsent
		}
		result := x.options.Replica.SubmitRequest(ctx, transaction.Request{
			Principal: []byte(ledger.ExpiryPrincipal), Conditions: []transaction.Condition{condition}, Writes: []transaction.Write{{Key: condition.Key, Value: value}},
		})
		if result.Code == transaction.Committed {
			return x.options.Replica.WaitUntilCurrent(ctx)
		} else if result.Code != transaction.ConditionFailed {
			return fmt.Errorf("the transaction that replaces the manifest of version %d has result code %d", current.id.Version, result.Code)
		}
	}
}
