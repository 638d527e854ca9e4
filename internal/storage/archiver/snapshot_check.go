package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

// ErrFutureLossAccepted starts the alarm for an accepted loss that also exempts each new record from every check.
var ErrFutureLossAccepted = errors.New("accept_loss_through exceeds the last version of the ledger")

// snapshotChecker establishes that a restore can start from the newest snapshot.
type snapshotChecker struct {
	*snapshotter
	// rejected is the snapshot of alarmSnapshotState.
	rejected archive.Snapshot
}

func newSnapshotChecker(ctx context.Context, s *session) *snapshotChecker {
	return &snapshotChecker{snapshotter: &snapshotter{session: s, throttle: s.options.NewThrottle(ctx, TransferScrub)}}
}

// getMinSnapshotVersion returns the version from which the archive must have a snapshot, or 0 if a replay from version 1 gives the state.
func (a *Archiver) getMinSnapshotVersion() ledger.Version {
	if first := a.getFirstRequiredVersion(); first > ledger.GenesisID.Version || a.options.Genesis.GetCopiedParent() != nil {
		return first
	}
	return 0
}

// lacksRequiredSnapshot reports whether a restore needs a snapshot, and cannot use the newest known one.
func (s *snapshotter) lacksRequiredSnapshot() bool {
	minVersion := s.getMinSnapshotVersion()
	return minVersion != 0 && (s.GetStatus().SnapshotVersion < minVersion || s.lacksSignature())
}

// precedesLostRecords reports whether a replay from the newest known snapshot may need a pruned chunk that has an alarm.
func (s *snapshotter) precedesLostRecords() bool {
	firstIntact := slices.Max(append(s.listAlarms(alarmPruned), 0)) + 1
	if len(s.listAlarms(alarmGap)) > 0 {
		firstIntact = s.Chunks.GetFirstLocalVersion()
	}
	return firstIntact > ledger.GenesisID.Version && s.GetStatus().SnapshotVersion < firstIntact
}

// checkRequiredSnapshot is a task of its own, so that its alarm also covers the hours of an upload.
func (c *snapshotChecker) checkRequiredSnapshot(ctx context.Context) (hasMore bool, err error) {
	if accepted, last := c.options.AcceptedLossVersion, c.Chunks.GetLastID().Version; accepted > last {
		err = fmt.Errorf("%w (%d > %d), so no node detects whether the %w; set it to the last lost version", ErrFutureLossAccepted, accepted, last, archive.ErrDamaged)
		return false, c.updateAlarm(alarmKey{kind: alarmSnapshotRequired}, err)
	}
	if c.lacksRequiredSnapshot() {
		_, err = c.readNewestSnapshot(ctx)
	}
	if err == nil && c.lacksRequiredSnapshot() {
		err = fmt.Errorf("%w or incomplete: a restore needs a signed snapshot of version %d or later, and none is archived yet", archive.ErrDamaged, c.getMinSnapshotVersion())
	}
	return false, c.updateAlarm(alarmKey{kind: alarmSnapshotRequired}, err)
}

// checkSnapshotState follows each scrub, which compares the files only with their unsigned description.
func (c *snapshotChecker) checkSnapshotState(ctx context.Context) (hasMore bool, err error) {
	if !c.getProgress().Scrub.NeedsStateCheck {
		return false, nil
	}
	newest, err := c.readNewestSnapshot(ctx)
	isRejected := len(c.listAlarms(alarmSnapshotState)) > 0 && newest.Statement == c.rejected.Statement && slices.Equal(newest.Files, c.rejected.Files)
	if err != nil || isRejected {
		return false, err
	}
	verifier, err := c.getVerifier()
	if err != nil {
		return false, err
	}
	// The snapshotter replaces a snapshot without a valid statement.
	if _, statementErr := newest.OpenStatement(verifier); statementErr == nil {
		if err := c.archive.VerifySnapshotState(ctx, newest, c.options.Genesis, verifier, c.throttle); err != nil {
			return false, c.rejectSnapshot(ctx, newest, err)
		}
	}
	c.updateProgress(func(p *progress) { p.Scrub.NeedsStateCheck = false })
	return false, c.updateAlarm(alarmKey{alarmSnapshotState, newest.GetVersion()}, nil)
}

// rejectSnapshot raises no alarm for a snapshot that was superseded during its check, since its files may have expired.
func (c *snapshotChecker) rejectSnapshot(ctx context.Context, checked archive.Snapshot, cause error) error {
	if !errors.Is(cause, archive.ErrDamaged) {
		return cause
	}
	if newest, err := c.readNewestSnapshot(ctx); err != nil || !slices.Equal(newest.Files, checked.Files) {
		return err
	}
	c.rejected = checked
	return c.updateAlarm(alarmKey{alarmSnapshotState, checked.GetVersion()}, cause)
}
