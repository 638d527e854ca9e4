package deletionindex

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// inventory is what the maintainer knows of the first location.
type inventory struct {
	// isComplete is the listing at listedAt, when the manifest had listedID.
	isComplete map[versionRange]bool
	listedAt   time.Time
	listedID   ledger.TransactionID
	// obsoleteAt holds when each stored run was first found removable.
	obsoleteAt map[versionRange]time.Time
	scrubbedAt time.Time
	// completeAt is when the location last had every run below the horizon.
	completeAt time.Time
	// awaitedRun is the missing run in Options.WaitPath, or zero. hasNoWaitFile is set once that file is known to be absent.
	awaitedRun       versionRange
	hasNoWaitFile    bool
	hasRemovedFormer bool
}

// maintainStoredRuns compares the first location with current and, if mayWrite, rebuilds what it lacks.
func (m *maintainer) maintainStoredRuns(ctx context.Context, current *committedManifest, mayWrite bool) error {
	if err := m.refreshInventory(ctx, current); err != nil || current.HistoryStart != m.options.HistoryStart {
		return err
	}
	state := &m.inventory
	isUnreadable := func(listed run) bool {
		return !state.isComplete[listed.versionRange] && listed.First <= current.Horizon && m.findMergeInputs(listed.versionRange, current.Horizon) == nil
	}
	m.isRebuilding.Store(current.getIndexedVersion() < current.Horizon || slices.ContainsFunc(current.Runs, isUnreadable))
	m.startVerifications(ctx, &current.manifest)
	if mayWrite {
		m.startRepairs(ctx, &current.manifest)
	}
	index := slices.IndexFunc(current.Runs, func(listed run) bool { return !state.isComplete[listed.versionRange] })
	if index < 0 || current.Runs[index].First > current.Horizon {
		m.endRepairWait()
	} else if m.resumeRepairWait(current.Runs[index].versionRange); m.hasElapsed(state.completeAt, horizonPolls) && isUnreadable(current.Runs[index]) {
		m.recordResult(task{kind: taskMissingRun}, fmt.Errorf("the run of versions %d to %d is being rebuilt", current.Runs[index].First, current.Runs[index].Last))
	}
	if index >= 0 || state.hasRemovedFormer {
		return nil
	}
	state.hasRemovedFormer = true
	return m.options.Replica.RemoveFormerLocation()
}

func (m *maintainer) refreshInventory(ctx context.Context, current *committedManifest) error {
	state := &m.inventory
	if state.listedID == current.id && !m.hasElapsed(state.listedAt, listingPolls) {
		return nil
	}
	isComplete, err := m.options.Locations[0].listRuns(ctx)
	if err != nil {
		return err
	}
	state.isComplete, state.listedAt, state.listedID = isComplete, time.Now(), current.id
	isStored := map[run]bool{}
	for _, listed := range slices.Concat(*m.storedRuns.Load(), current.Runs) {
		if isComplete[listed.versionRange] {
			isStored[listed] = true
		}
	}
	m.storedRuns.Store(new(slices.Collect(maps.Keys(isStored))))
	for versions := range m.suspects.Range {
		if !slices.ContainsFunc(current.Runs, func(listed run) bool { return listed.versionRange == versions }) {
			m.suspects.Delete(versions)
		}
	}
	return nil
}

// startRepairs starts with the newest runs, which are the smallest.
func (m *maintainer) startRepairs(ctx context.Context, current *manifest) {
	isScrubDue := m.hasElapsed(m.inventory.scrubbedAt, scrubPolls)
	if isScrubDue {
		m.inventory.scrubbedAt = time.Now()
	}
	for _, listed := range slices.Backward(current.Runs) {
		if isScrubDue {
			m.suspects.Store(listed.versionRange, true)
		}
		if !m.inventory.isComplete[listed.versionRange] && len(m.jobs) < maxJobCount {
			m.startJob(listed.versionRange, func() error { return m.repairRun(ctx, listed) })
		}
	}
}

// startVerifications runs on every node, since only its own lookups may have met the damage.
func (m *maintainer) startVerifications(ctx context.Context, current *manifest) {
	for _, listed := range current.Runs {
		if _, isSuspect := m.suspects.Load(listed.versionRange); isSuspect && m.inventory.isComplete[listed.versionRange] && len(m.jobs) < maxJobCount {
			m.startJob(listed.versionRange, func() error {
				if isDamaged, err := m.verifyRun(ctx, listed); err != nil || !isDamaged {
					return err
				}
				return m.repairRun(ctx, listed)
			})
		}
	}
}

func (m *maintainer) repairRun(ctx context.Context, listed run) error {
	// A node that is behind would rebuild what another has merged and removed.
	if m.options.IsShared {
		if err := m.options.Replica.WaitUntilCurrent(ctx); err != nil {
			return err
		}
	}
	if current, err := m.readManifest(); err != nil || !slices.Contains(current.Runs, listed) {
		return err
	}
	defer m.suspects.Delete(listed.versionRange)
	return m.rebuildRun(ctx, listed)
}

func (m *maintainer) startRemovals(ctx context.Context, current *manifest) {
	state, obsoleteAt := &m.inventory, map[versionRange]time.Time{}
	for versions := range state.isComplete {
		// The rebuild of a missing run reuses the runs within it.
		isReusable := slices.ContainsFunc(current.Runs, func(listed run) bool { return listed.overlapsRange(versions) && !state.isComplete[listed.versionRange] })
		if isReusable || !current.isObsolete(versions) {
			continue
		}
		if obsoleteAt[versions] = state.obsoleteAt[versions]; obsoleteAt[versions].IsZero() {
			obsoleteAt[versions] = time.Now()
		} else if m.hasElapsed(obsoleteAt[versions], removalPolls) && len(m.jobs) < maxJobCount {
			m.startJob(versions, func() error { return m.options.Locations[0].removeRun(ctx, versions) })
		}
	}
	state.obsoleteAt = obsoleteAt
}
