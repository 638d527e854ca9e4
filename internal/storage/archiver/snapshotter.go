package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

const (

	// An uploader renews a claim object, so that no other node starts meanwhile.
	claimDirectory     = "snapshot-claims"
	claimRenewalPolls  = 60
	claimLifetimePolls = 5 * claimRenewalPolls
)

// snapshotter archives a snapshot when the newest one is older than the interval, or too many records follow it.
//
// Replicas' tables differ, so only the node that uploaded the previous snapshot
// can reuse its files. It goes first, and the others take over by rank.
type snapshotter struct {
	*session
	throttle pacing.Throttle

	checkDueAt time.Time
	// waitingSince is when a snapshot was first seen to be due and unclaimed, or zero.
	waitingSince time.Time
	// claimSeenAt holds when each present claim was first listed.
	claimSeenAt map[string]time.Time
	// expiryDueAt is zero unless old snapshots wait for their deletion.
	expiryDueAt    time.Time
	lastCheck      statementCheck
	replay         replayMeter
	minReplayBytes int64
	// interrupted is nil unless an earlier session has left an upload.
	interrupted *pendingUpload
}

func newSnapshotter(ctx context.Context, s *session) *snapshotter {
	interrupted := s.readPendingUpload()
	if interrupted == nil {
		// A failure costs only space, and the next upload reports it.
		_ = s.options.FS.RemoveAll(s.getStagedPath(""))
	}
	return &snapshotter{session: s, minReplayBytes: minReplayBytes, interrupted: interrupted, throttle: s.options.NewThrottle(ctx, TransferSnapshot)}
}

func (s *session) getStagedPath(name string) string {
	return s.options.FS.PathJoin(s.options.DataDirectory, datadir.ArchiveStagingDirectoryName, name)
}

func (s *snapshotter) archiveSnapshotIfDue(ctx context.Context) (hasMore bool, err error) {
	if !s.expiryDueAt.IsZero() && !time.Now().Before(s.expiryDueAt) {
		// A bucket may forbid deletions, which must not stop later snapshots.
		err := s.archive.ExpireSnapshots(ctx, s.options.SnapshotCount, s.options.SnapshotInterval)
		if s.expiryDueAt = (time.Time{}); err != nil {
			s.expiryDueAt = time.Now().Add(s.getDelay(maxRetryPolls))
		}
		s.recordResult("expire snapshots", err)
	}
	if s.interrupted != nil {
		return false, s.resumeUpload(ctx)
	}
	if err := s.measureReplay(ctx); err != nil {
		return false, err
	}
	signedVersion := s.GetCheckpointVersion()
	if time.Now().Before(s.checkDueAt) || len(s.listDamagedSnapshots()) == 0 && !s.needsSignatureNow() && !s.isSnapshotDue(signedVersion) {
		return false, nil
	}
	previous, err := s.readNewestSnapshot(ctx)
	if err != nil {
		s.endSnapshotWait(ctx)
		return false, err
	}
	if !s.needsReplacement(previous) {
		if s.deleteDamagedSnapshots(ctx, previous); !s.isSnapshotDue(signedVersion) {
			s.endSnapshotWait(ctx)
			s.checkDueAt = time.Now().Add(min(s.getDelay(takeoverPolls), s.options.SnapshotInterval))
			return false, nil
		}
	}
	isUploader, err := s.isUploader(ctx, previous)
	if isUploader {
		err = errors.Join(s.uploadSnapshot(ctx, previous, signedVersion), s.removeStagedFiles(ctx))
	}
	if err == nil {
		s.checkDueAt = time.Now().Add(min(s.getDelay(takeoverPolls), s.options.SnapshotInterval))
	}
	return isUploader && s.GetStatus().SnapshotVersion > previous.GetVersion(), err
}

func (s *snapshotter) endSnapshotWait(ctx context.Context) {
	s.waitingSince = time.Time{}
	s.endWait(ctx, &s.progress.SnapshotWait)
}

func (s *snapshotter) isSnapshotDue(signedVersion ledger.Version) bool {
	return s.isRegularSnapshotDue(signedVersion) || s.isInterimSnapshotDue(signedVersion)
}

func (s *snapshotter) isRegularSnapshotDue(signedVersion ledger.Version) bool {
	available := s.options.Genesis.GetLastSnapshotVersion(signedVersion)
	// A snapshot before the required version would be as unusable as the archived one.
	isUnusable := s.lacksSignature() || s.lacksRequiredSnapshot() && available >= s.getMinSnapshotVersion() || s.precedesLostRecords()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return available > s.snapshotVersion && (isUnusable || time.Since(s.snapshotAt) >= s.options.SnapshotInterval)
}

// needsSignatureNow reports whether the newest snapshot is unsigned, and a replay might not replace it.
func (s *snapshotter) needsSignatureNow() bool {
	return (s.options.Genesis.Parent != nil || s.getMinSnapshotVersion() != 0) && s.lacksSignature()
}

func (s *snapshotter) listDamagedSnapshots() []ledger.Version {
	return slices.Concat(s.listAlarms(alarmSnapshotMissing), s.listAlarms(alarmSnapshotContent), s.listAlarms(alarmSnapshotState))
}

// needsReplacement reports whether the newest archived snapshot is damaged, or a newer one has disappeared.
func (s *snapshotter) needsReplacement(newest archive.Snapshot) bool {
	return s.needsSignatureNow() || slices.ContainsFunc(s.listDamagedSnapshots(), func(version ledger.Version) bool { return version >= newest.GetVersion() })
}

// deleteDamagedSnapshots deletes the damaged descriptions before newest, whose state a
// restore can compute from the archived records. After a failure their alarms remain.
func (s *snapshotter) deleteDamagedSnapshots(ctx context.Context, newest archive.Snapshot) {
	for _, version := range s.listDamagedSnapshots() {
		if _, err := s.checkLocation(ctx); err != nil || !s.isKnownWhole() {
			return
		}
		if version < newest.GetVersion() && s.archive.Bucket.DeleteObject(ctx, s.archive.GetSnapshotName(version)) == nil {
			s.clearSnapshotAlarms(version)
		}
	}
}

func (s *snapshotter) clearSnapshotAlarms(version ledger.Version) {
	for _, kind := range []alarmKind{alarmSnapshotMissing, alarmSnapshotContent, alarmSnapshotState} {
		_ = s.updateAlarm(alarmKey{kind, version}, nil)
	}
}

// readNewestSnapshot returns the zero Snapshot if there is none, and only the version of a damaged description.
func (s *snapshotter) readNewestSnapshot(ctx context.Context) (newest archive.Snapshot, err error) {
	versions, err := s.archive.ListSnapshots(ctx)
	if len(versions) > 0 {
		version := versions[len(versions)-1]
		if newest, err = s.archive.ReadSnapshot(ctx, version); err != nil {
			newest.Manifest.TransactionID.Version = version
			return newest, s.updateAlarm(alarmKey{alarmSnapshotMissing, version}, err)
		}
	}
	if err != nil {
		return archive.Snapshot{}, err
	}
	s.observeSnapshot(newest)
	// Every replica has the same manifest, for as long as it retains it.
	if own, err := s.getLocalSnapshots().ReadManifest(newest.GetVersion()); err == nil && own != newest.Manifest {
		return newest, s.updateAlarm(alarmKey{kind: alarmSnapshot}, fmt.Errorf("%w: the manifest in object %q differs from this node's",
			archive.ErrDamaged, s.archive.GetSnapshotName(newest.GetVersion())))
	}
	return newest, s.updateAlarm(alarmKey{kind: alarmSnapshot}, nil)
}

// observeSnapshot records the newest archived snapshot. Only the first one that a
// process sees is dated by its uploader's clock; a later one has just appeared.
func (a *Archiver) observeSnapshot(newest archive.Snapshot) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.newestSnapshot = archive.Snapshot{Manifest: newest.Manifest, Statement: newest.Statement}
	a.snapshotBytes = 0
	for _, file := range newest.Files {
		a.snapshotBytes += file.SizeBytes
	}
	if version := newest.GetVersion(); a.snapshotVersion != 0 && version > a.snapshotVersion {
		a.snapshotVersion, a.snapshotAt = version, time.Now()
	} else if version != a.snapshotVersion {
		a.snapshotVersion, a.snapshotAt = version, timing.ConvertToMonotonic(newest.CreatedAt, time.Now())
	}
}

func (s *snapshotter) getLocalSnapshots() *snapshot.Directory {
	return snapshot.NewDirectory(s.options.FS, s.options.FS.PathJoin(s.options.DataDirectory, datadir.SnapshotsDirectoryName))
}

func (s *snapshotter) getClaimName(at time.Time) string {
	return s.archive.GetObjectName(claimDirectory, fmt.Sprintf("%020d%s", at.UnixMicro(), formatClaimSuffix(s.options.Signer.GetNodeID())))
}

func formatClaimSuffix(id ledger.NodeID) string {
	return fmt.Sprintf(".node-%d", id)
}

func (s *snapshotter) isUploader(ctx context.Context, previous archive.Snapshot) (bool, error) {
	ownID, lifetime := s.options.Signer.GetNodeID(), s.getDelay(claimLifetimePolls)
	oldestLiveName := s.getClaimName(time.Now().Add(-lifetime))
	seenAt, isClaimed, isAbandoned := map[string]time.Time{}, false, false
	for claim, err := range objectstore.IterateObjects(ctx, s.archive.Bucket, s.archive.GetObjectName(claimDirectory), oldestLiveName) {
		if err != nil {
			return false, err
		}
		// A claim with a future time also expires, one lifetime after it was first seen.
		seenAt[claim.Name] = cmp.Or(s.claimSeenAt[claim.Name], time.Now())
		if path.Ext(claim.Name) != path.Ext(oldestLiveName) && time.Since(seenAt[claim.Name]) < lifetime {
			isLive := slices.ContainsFunc(s.ListLiveMembers(), func(id ledger.NodeID) bool { return path.Ext(claim.Name) == formatClaimSuffix(id) })
			isClaimed, isAbandoned = isClaimed || isLive, isAbandoned || !isLive
		}
	}
	if s.claimSeenAt = seenAt; isClaimed {
		s.endSnapshotWait(ctx)
		return false, nil
	}
	if s.waitingSince.IsZero() {
		s.waitingSince = s.resumeWait(&s.progress.SnapshotWait, previous.GetVersion())
	}
	rank := s.getRank()
	if previous.NodeID == ownID {
		rank = 0
	} else if slices.Contains(s.ListLiveMembers(), previous.NodeID) {
		rank++
	}
	if isAbandoned {
		rank++ // The claimant may only be restarting, and then continues its upload.
	}
	delayPerRank := min(lifetime, s.options.SnapshotInterval+s.getDelay(takeoverPolls))
	if s.needsReplacement(previous) || s.precedesLostRecords() || s.lacksRequiredSnapshot() {
		delayPerRank = s.getDelay(takeoverPolls) // The other nodes may not know of the damage.
	}
	return time.Since(s.waitingSince) >= time.Duration(rank)*delayPerRank, nil
}

// renewClaim runs until ctx ends. A failure at worst lets a second node upload too.
func (s *snapshotter) renewClaim(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = timing.SleepContext(ctx, s.getDelay(claimRenewalPolls)) {
		name := s.getClaimName(time.Now())
		if objectstore.CreateSmallObject(ctx, s.archive.Bucket, name, nil) == nil {
			s.deleteClaimsExcept(ctx, name)
		}
	}
}

func (s *snapshotter) deleteClaimsExcept(ctx context.Context, name string) {
	for claim, err := range objectstore.IterateObjects(ctx, s.archive.Bucket, s.archive.GetObjectName(claimDirectory), "") {
		if err != nil || claim.Name != name && s.archive.Bucket.DeleteObject(ctx, claim.Name) != nil {
			return
		}
	}
}

func (s *snapshotter) uploadSnapshot(ctx context.Context, previous archive.Snapshot, signedVersion ledger.Version) error {
	staged, err := Staging{
		FS: s.options.FS, DataDirectory: s.options.DataDirectory, Directory: s.getStagedPath(""), Genesis: s.options.Genesis, NodeID: s.options.Signer.GetNodeID(),
	}.StageSnapshot(s.Store, signedVersion)
	replacesPrevious := staged.GetVersion() != 0 && staged.GetVersion() == previous.GetVersion() && s.needsReplacement(previous)
	if err != nil || staged.GetVersion() <= previous.GetVersion() && !replacesPrevious {
		return err
	}
	staged.IsInterim = !s.isRegularSnapshotDue(signedVersion) && !s.needsReplacement(previous)
	if err := s.prepareUpload(ctx); err != nil {
		return err
	}
	if err := s.savePendingUpload(previous, staged); err != nil {
		return err
	}
	return s.uploadStagedSnapshot(ctx, previous, staged)
}

// CancelSnapshotUpload ends the running upload of a snapshot, if any, which frees its staged files. A later upload takes a newer snapshot.
func (a *Archiver) CancelSnapshotUpload() {
	if cancel := a.cancelSnapshot.Load(); cancel != nil {
		(*cancel)()
	}
}

func (s *snapshotter) uploadStagedSnapshot(ctx context.Context, previous, staged archive.Snapshot) error {
	claimContext, stopClaim := context.WithCancel(ctx)
	var claimer sync.WaitGroup
	claimer.Go(func() { s.renewClaim(claimContext) })
	defer func() {
		stopClaim()
		claimer.Wait()
		s.deleteClaimsExcept(ctx, "")
	}()

	copyContext, cancel := context.WithCancel(ctx)
	defer cancel()
	s.cancelSnapshot.Store(&cancel)
	if err := staged.CopyWhileSigning(copyContext,
		func(ctx context.Context) error { return s.uploadFiles(ctx, previous, &staged) },
		func(ctx context.Context) (string, error) { return s.signSnapshot(ctx, &staged) },
	); err != nil {
		return err
	}
	if newest, err := s.readNewestSnapshot(ctx); err != nil || newest.GetVersion() != previous.GetVersion() {
		return err
	}
	// The files may have taken hours.
	if err := s.prepareUpload(ctx); err != nil && !errors.Is(err, errNotCurrent) {
		return err
	}
	if staged.GetVersion() == previous.GetVersion() {
		if err := s.archive.Bucket.DeleteObject(ctx, s.archive.GetSnapshotName(staged.GetVersion())); err != nil {
			return err
		}
	}
	if err := s.archive.CreateJSON(ctx, s.archive.GetSnapshotName(staged.GetVersion()), staged); err != nil {
		return archive.IgnoreExists(err)
	}
	s.options.Logger.Info("archived a snapshot", "version", staged.GetVersion(), "file_count", len(staged.Files))
	s.observeSnapshot(staged)
	s.updateProgress(func(p *progress) { p.SnapshotVersion = staged.GetVersion() })
	s.clearSnapshotAlarms(staged.GetVersion())
	s.endSnapshotWait(ctx)
	s.expiryDueAt = time.Now()
	return s.updateAlarm(alarmKey{kind: alarmSnapshotFile}, nil)
}

func (s *snapshotter) uploadFiles(ctx context.Context, previous archive.Snapshot, staged *archive.Snapshot) error {
	if slices.Contains(s.listAlarms(alarmSnapshotState), previous.GetVersion()) {
		previous.Files = nil // Its description may name other content than this node's.
	}
	upload := s.archive.NewSnapshotUpload(previous, staged.NodeID)
	upload.ReuseThrottle = s.throttle
	for index := range staged.Files {
		file := &staged.Files[index]
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if isUploaded(*file) {
			continue
		}
		if !upload.ReuseFile(ctx, file) {
			if err := upload.UploadFile(ctx, file, s.options.FS, s.getStagedPath(file.Name), s.throttle); err != nil {
				_ = s.updateAlarm(alarmKey{kind: alarmSnapshotFile}, err)
				return fmt.Errorf("snapshot of version %d: file %s: %w", staged.GetVersion(), file.Name, err)
			}
		}
		if err := s.savePendingUpload(previous, *staged); err != nil {
			return err
		}
		if err := s.options.FS.Remove(s.getStagedPath(file.Name)); err != nil {
			return err
		}
	}
	return nil
}
