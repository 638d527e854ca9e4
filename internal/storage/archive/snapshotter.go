package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// stagingDirectoryName holds hard links to the files that wait for their
	// upload, which can take hours; a pin would retain every later delta too.
	stagingDirectoryName = "archive.tmp"

	// An uploader renews a claim object, so that no other node starts meanwhile.
	claimDirectory     = "snapshot-claims"
	claimRenewalPolls  = 60
	claimLifetimePolls = 5 * claimRenewalPolls
)

// snapshotter archives a snapshot when the newest one is older than the interval.
//
// Replicas' tables differ, so only the node that uploaded the previous snapshot
// can reuse its files. It goes first, and the others take over by rank.
type snapshotter struct {
	*session
	throttle Throttle

	checkDueAt time.Time
	// waitingSince is when a snapshot was first seen to be due and unclaimed, or zero.
	waitingSince time.Time
	// expiryDueAt is zero unless old snapshots wait for their deletion.
	expiryDueAt time.Time
}

func newSnapshotter(ctx context.Context, s *session) *snapshotter {
	// A failure costs only space, and the next upload reports it.
	_ = s.options.FS.RemoveAll(s.getStagedPath(""))
	return &snapshotter{session: s, throttle: s.options.NewThrottle(ctx, TransferSnapshot)}
}

func (s *session) getStagedPath(name string) string {
	return s.options.FS.PathJoin(s.options.DataDirectory, stagingDirectoryName, name)
}

func (s *snapshotter) archiveSnapshotIfDue(ctx context.Context) (hasMore bool, err error) {
	if !s.expiryDueAt.IsZero() && !time.Now().Before(s.expiryDueAt) {
		// A bucket may forbid deletions, which must not stop later snapshots.
		err := s.archive.expireSnapshots(ctx, s.options.SnapshotCount)
		if s.expiryDueAt = (time.Time{}); err != nil {
			s.expiryDueAt = time.Now().Add(s.getDelay(maxRetryPolls))
		}
		s.recordResult("expire snapshots", err)
	}
	signedVersion := s.GetCheckpointVersion()
	newestPoint := s.options.Genesis.GetLastSnapshotVersion(signedVersion)
	if time.Now().Before(s.checkDueAt) || newestPoint <= s.GetStatus().SnapshotVersion {
		return false, nil
	}
	previous, err := s.readNewestSnapshot(ctx)
	if err != nil {
		s.waitingSince = time.Time{}
		return false, err
	}
	// The minimum discounts the clock of a node that runs ahead.
	if remaining := min(time.Until(previous.CreatedAt.Add(s.options.SnapshotInterval)), s.options.SnapshotInterval); remaining > 0 {
		s.waitingSince, s.checkDueAt = time.Time{}, time.Now().Add(remaining)
		return false, nil
	}
	isUploader, err := s.isUploader(ctx, previous)
	if isUploader {
		err = errors.Join(s.uploadSnapshot(ctx, previous, signedVersion), s.options.FS.RemoveAll(s.getStagedPath("")))
	}
	if err == nil {
		s.checkDueAt = time.Now().Add(min(s.getDelay(claimRenewalPolls), s.options.SnapshotInterval))
	}
	return isUploader && s.GetStatus().SnapshotVersion > previous.GetVersion(), err
}

// readNewestSnapshot returns the zero Snapshot if there is none.
func (s *snapshotter) readNewestSnapshot(ctx context.Context) (newest Snapshot, err error) {
	newest, err = s.archive.ReadNewestSnapshot(ctx)
	if err != nil {
		return Snapshot{}, err
	}
	s.setNewestSnapshot(newest)
	// Every replica has the same manifest, for as long as it retains it.
	if own, err := s.getLocalSnapshots().ReadManifest(newest.GetVersion()); err == nil && own != newest.Manifest {
		return newest, s.updateAlarm(alarmKey{kind: alarmSnapshot}, fmt.Errorf("%w: the manifest in object %q differs from this node's",
			ErrDamaged, s.archive.getSnapshotName(newest.GetVersion())))
	}
	return newest, s.updateAlarm(alarmKey{kind: alarmSnapshot}, nil)
}

func (s *snapshotter) setNewestSnapshot(newest Snapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	newest.Files = nil
	s.newestSnapshot = newest
}

func (s *snapshotter) getLocalSnapshots() *snapshot.Directory {
	return snapshot.NewDirectory(s.options.FS, s.options.FS.PathJoin(s.options.DataDirectory, store.SnapshotsDirectoryName))
}

func (s *snapshotter) getClaimName(at time.Time) string {
	return s.archive.getName(claimDirectory, fmt.Sprintf("%020d.node-%d", at.UnixMicro(), s.options.Signer.GetNodeID()))
}

func (s *snapshotter) isUploader(ctx context.Context, previous Snapshot) (bool, error) {
	ownID, lifetime := s.options.Signer.GetNodeID(), s.getDelay(claimLifetimePolls)
	oldestLiveName := s.getClaimName(time.Now().Add(-lifetime))
	for claim, err := range objectstore.IterateObjects(ctx, s.archive.bucket, s.archive.getName(claimDirectory), oldestLiveName) {
		if err != nil || path.Ext(claim.Name) != path.Ext(oldestLiveName) {
			s.waitingSince = time.Time{}
			return false, err
		}
	}
	if s.waitingSince.IsZero() {
		s.waitingSince = time.Now()
	}
	rank := s.getRank()
	if previous.NodeID == ownID {
		rank = 0
	} else if slices.Contains(s.ListLiveMembers(), previous.NodeID) {
		rank++
	}
	return time.Since(s.waitingSince) >= time.Duration(rank)*min(lifetime, s.options.SnapshotInterval+s.getDelay(takeoverPolls)), nil
}

// renewClaim runs until ctx ends. A failure at worst lets a second node upload too.
func (s *snapshotter) renewClaim(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = timing.SleepContext(ctx, s.getDelay(claimRenewalPolls)) {
		name := s.getClaimName(time.Now())
		if objectstore.CreateSmallObject(ctx, s.archive.bucket, name, nil) == nil {
			s.deleteClaimsBefore(ctx, name)
		}
	}
}

func (s *snapshotter) deleteClaimsBefore(ctx context.Context, name string) {
	for claim, err := range objectstore.IterateObjects(ctx, s.archive.bucket, s.archive.getName(claimDirectory), "") {
		if err != nil || claim.Name >= name || s.archive.bucket.DeleteObject(ctx, claim.Name) != nil {
			return
		}
	}
}

func (s *snapshotter) uploadSnapshot(ctx context.Context, previous Snapshot, signedVersion ledger.Version) error {
	staged, err := Staging{
		FS: s.options.FS, DataDirectory: s.options.DataDirectory, Directory: s.getStagedPath(""), Genesis: s.options.Genesis, NodeID: s.options.Signer.GetNodeID(),
	}.StageSnapshot(s.Store, signedVersion)
	if err != nil || staged.GetVersion() <= previous.GetVersion() {
		return err
	}
	if err := s.prepareArchive(ctx); err != nil {
		return err
	}
	claimContext, stopClaim := context.WithCancel(ctx)
	var claimer sync.WaitGroup
	claimer.Go(func() { s.renewClaim(claimContext) })
	defer func() {
		stopClaim()
		claimer.Wait()
		s.deleteClaimsBefore(ctx, s.getClaimName(time.Now()))
	}()

	upload := s.archive.NewSnapshotUpload(previous, staged.NodeID)
	for index := range staged.Files {
		file := &staged.Files[index]
		if !upload.ReuseFile(ctx, file) {
			if err := upload.UploadFile(ctx, file, s.options.FS, s.getStagedPath(file.Name), s.throttle); err != nil {
				_ = s.updateAlarm(alarmKey{kind: alarmSnapshotFile}, err)
				return fmt.Errorf("snapshot of version %d: file %s: %w", staged.GetVersion(), file.Name, err)
			}
		}
		if err := s.options.FS.Remove(s.getStagedPath(file.Name)); err != nil {
			return err
		}
	}
	if newest, err := s.readNewestSnapshot(ctx); err != nil || newest.GetVersion() != previous.GetVersion() {
		return err
	}
	if err := s.archive.createJSON(ctx, s.archive.getSnapshotName(staged.GetVersion()), staged); err != nil {
		return ignoreExists(err)
	}
	s.options.Logger.Info("archived a snapshot", "version", staged.GetVersion(), "file_count", len(staged.Files))
	s.setNewestSnapshot(staged)
	s.waitingSince, s.expiryDueAt = time.Time{}, time.Now()
	return s.updateAlarm(alarmKey{kind: alarmSnapshotFile}, nil)
}
