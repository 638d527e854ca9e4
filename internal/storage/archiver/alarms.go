package archiver

import (
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

// alarmKind says which check raised an alarm, and repeats until it passes.
type alarmKind int

const (
	// alarmConflict is a local chunk that differs from its object. Pruning stops before it.
	alarmConflict alarmKind = iota
	// alarmPruned is a pruned chunk or gap that the archive cannot supply. Its key is the last version.
	alarmPruned
	// alarmDetached is a detached chunk that differs from its object.
	alarmDetached
	// alarmSnapshot is an archived snapshot whose manifest differs from this node's.
	alarmSnapshot
	// alarmSnapshotFile is an object that differs from the file of the snapshot being uploaded.
	alarmSnapshotFile
	// alarmLocation is a location with another history, or without this node's. Nothing is added to it.
	alarmLocation
	// alarmGap is the first defect in the sequence of the chunk names.
	alarmGap
	// alarmHandover is a handover that differs.
	alarmHandover
	// alarmIncrement is a damaged increment that cannot be deleted.
	alarmIncrement
	// alarmSnapshotMissing is a snapshot that lacks its description or a file.
	alarmSnapshotMissing
	// alarmSnapshotContent is a snapshot with a file that differs.
	alarmSnapshotContent
	// alarmSnapshotState is a snapshot whose files do not hold the signed state.
	alarmSnapshotState
	// alarmSnapshotRequired is an archive that lacks its first records, and has no usable snapshot after them.
	alarmSnapshotRequired
	// alarmListing is a bucket whose listings need a correction that slows down with its age. Nothing is pruned.
	alarmListing
)

// lacksRecordsLocked reports whether an alarm shows that the archive cannot supply every record.
// Snapshots do not count: they derive from the records, and a node with a full disk cannot replace one.
func (a *Archiver) lacksRecordsLocked() bool {
	for key := range a.alarms {
		if key.kind == alarmLocation || key.kind == alarmGap || key.kind == alarmPruned || key.kind == alarmHandover {
			return true
		}
	}
	return false
}

type alarmKey struct {
	kind    alarmKind
	version ledger.Version
}

// updateAlarm takes the result of a check: an alarm cause raises the alarm, and nil
// clears it. Any other error decides nothing, and is returned.
func (a *Archiver) updateAlarm(key alarmKey, result error) error {
	if result != nil && !archive.IsContentError(result) {
		return result
	}
	a.mutex.Lock()
	_, wasRaised := a.alarms[key]
	isFull := !wasRaised && len(a.listAlarmsLocked(key.kind)) >= maxAlarmCount
	if result == nil {
		delete(a.alarms, key)
	} else if !isFull {
		a.alarms[key] = result.Error()
	}
	a.mutex.Unlock()
	switch {
	case result != nil && isFull:
		return fmt.Errorf("%d alarms are unresolved: %w", maxAlarmCount, result)
	case result != nil && !wasRaised:
		a.options.Logger.Error("archive alarm", "version", key.version, "error", result)
	case result == nil && wasRaised:
		a.options.Logger.Info("archive alarm cleared", "version", key.version)
	}
	return nil
}

func (a *Archiver) hasAlarm(key alarmKey) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	_, isRaised := a.alarms[key]
	return isRaised
}

func (a *Archiver) listAlarms(kind alarmKind) []ledger.Version {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.listAlarmsLocked(kind)
}

func (a *Archiver) listAlarmsLocked(kind alarmKind) (versions []ledger.Version) {
	for key := range a.alarms {
		if key.kind == kind {
			versions = append(versions, key.version)
		}
	}
	return versions
}

// limitToAlarmsLocked lowers a position to before the first alarm, so that a restart raises that alarm again.
func (a *Archiver) limitToAlarmsLocked(kind alarmKind, position ledger.Version) ledger.Version {
	for _, version := range a.listAlarmsLocked(kind) {
		position = min(position, version-1)
	}
	return position
}

// recheckAlarms repeats check for each alarm of kind, if *dueAt has passed.
func (a *Archiver) recheckAlarms(kind alarmKind, dueAt *time.Time, check func(ledger.Version) error) error {
	if time.Now().Before(*dueAt) {
		return nil
	}
	for _, version := range a.listAlarms(kind) {
		if err := a.updateAlarm(alarmKey{kind, version}, check(version)); err != nil {
			return err
		}
	}
	*dueAt = time.Now().Add(a.getDelay(alarmRetryPolls))
	return nil
}
