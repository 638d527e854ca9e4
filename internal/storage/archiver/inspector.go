package archiver

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

// An idle cluster leaves the inspections to its first member. The others repeat one after idleInspectionPolls.
const idleInspectionPolls = 900

// A start makes maxStartInspections without a pause, so that its cost does not follow the age of the archive. The pass then continues at the usual pace.
const maxStartInspections = 8

// inspector establishes from listings that the archive is whole: that it ends
// with this node's history and lacks no object. It stores again what this node
// still has. The scrubber, which is far slower, checks the content.
type inspector struct {
	*session
	chunks     *attester
	increments *incrementWriter
	snapshots  snapshotInspector

	inspectedAt     time.Time
	inspectionCount int
	// inspectedVersion was the end of the ledger at inspectedAt.
	inspectedVersion ledger.Version
	// verifiedAt holds the time at which each increment of the chain was read.
	verifiedAt map[archive.Increment]time.Time
}

func newInspector(ctx context.Context, s *session) *inspector {
	return &inspector{
		session: s, chunks: newAttester(ctx, s), increments: newIncrementWriter(ctx, s), snapshots: snapshotInspector{session: s},
		verifiedAt: map[archive.Increment]time.Time{},
	}
}

// getFirstRequiredVersion returns the version from which the archive must be whole.
func (a *Archiver) getFirstRequiredVersion() ledger.Version {
	return max(a.options.Genesis.GetFirstAvailableVersion(), a.options.AcceptedLossVersion+1)
}

// isDue does not pause while pruning waits for a listing of every chunk, nor just after a start, because the location may have changed meanwhile.
func (i *inspector) isDue() bool {
	isUrgent := !i.hasListedAll.Load() && (i.inspectionCount < maxStartInspections || !i.getProgress().IsWhole)
	pollCount := idleInspectionPolls
	i.mutex.Lock()
	hasAlarm, lacksRecords, isUnreachable := len(i.alarms) > 0, i.lacksRecordsLocked(), !i.unreachableSince.IsZero()
	i.mutex.Unlock()
	switch {
	case isUnreachable, !lacksRecords && isUrgent:
		return true
	case hasAlarm || i.getRank() == 0 || i.Chunks.GetLastID().Version != i.inspectedVersion:
		pollCount = alarmRetryPolls
	}
	return time.Since(i.inspectedAt) >= i.getDelay(pollCount)
}

func (i *inspector) inspectIfDue(ctx context.Context) (hasMore bool, err error) {
	if !i.isDue() {
		return false, nil
	}
	lastVersion := i.Chunks.GetLastID().Version
	end, err := i.checkLocation(ctx)
	if err == nil {
		err = i.inspectObjects(ctx, &end)
	}
	if err != nil && !archive.IsContentError(err) {
		return false, err
	}
	i.inspectedAt, i.inspectedVersion, i.inspectionCount = time.Now(), lastVersion, i.inspectionCount+1
	return false, nil
}

func (i *inspector) inspectObjects(ctx context.Context, end *archiveEnd) error {
	if end.descriptionFailure != nil {
		destination := archive.Destination{Archive: i.archive, ReportRepair: func(repair string) {
			i.options.Logger.Warn("replacing the damaged description of the archive", "repair", repair)
		}}
		// No record depends on the description, so a location that refuses deletions is still inspected.
		if err := destination.Quarantine(ctx, i.archive.GetObjectName(archive.DescriptionName), end.descriptionFailure); err != nil {
			i.options.Logger.Warn("cannot replace the damaged description of the archive", "error", err)
		} else if err := i.archive.Initialize(ctx, i.options.Genesis); err != nil {
			return err
		}
	}
	if end.hasDescription || end.getLastVersion() >= i.getFirstRequiredVersion() {
		if err := i.writeTrust(ctx, end); err != nil {
			return err
		}
		if err := i.updateAlarm(alarmKey{kind: alarmHandover}, i.archive.CheckHandovers(ctx, i.GetChain())); err != nil {
			return err
		}
	}
	if err := i.checkListings(ctx); err != nil {
		return err
	}
	if err := i.checkDamageReports(ctx); err != nil {
		return err
	}
	if err := i.inspectChunks(ctx, end.sealedVersion); err != nil || i.WaitUntilCurrent == nil {
		return err
	}
	if err := i.snapshots.inspectSnapshots(ctx); err != nil {
		return err
	}
	return i.updateAlarm(alarmKey{kind: alarmIncrement}, i.verifyIncrements(ctx, end.chain))
}

// verifyIncrements reads each increment that lives until an inspection, and again after scrubInterval.
// Its writer may have stopped before it read the object back.
func (i *inspector) verifyIncrements(ctx context.Context, chain []archive.Increment) error {
	maps.DeleteFunc(i.verifiedAt, func(stored archive.Increment, at time.Time) bool {
		return !slices.Contains(chain, stored) || time.Since(at) >= scrubInterval
	})
	for _, stored := range chain {
		if _, isVerified := i.verifiedAt[stored]; isVerified {
			continue
		}
		digest, err := i.increments.computeDigest(stored)
		if err == nil {
			err = i.increments.verifyIncrement(ctx, stored, digest)
		}
		if errors.Is(err, errNotCurrent) {
			_, err = i.checkLocation(ctx)
			return err
		} else if err != nil {
			return err
		}
		i.verifiedAt[stored] = time.Now()
	}
	return nil
}
