package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/cluster"
	"hubbard.example/ledgerkv/internal/objectstore"
	"hubbard.example/ledgerkv/internal/snapshot"
	"hubbard.example/ledgerkv/internal/store"
	"hubbard.example/ledgerkv/internal/timing"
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
	newestPoint := signedVersion - signedVersion%s.options.Genesis.SnapshotInterval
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
	versions, err := s.archive.ListSnapshots(ctx)
	if err == nil && len(versions) > 0 {
		newest, err = s.archive.ReadSnapshot(ctx, versions[len(versions)-1])
	}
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
	staged, err := s.stageSnapshot(signedVersion)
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

	reusable := map[string]SnapshotFile{}
	if previous.NodeID == staged.NodeID {
		for _, file := range previous.Files {
			reusable[path.Base(file.Name)] = file
		}
	}
	for index := range staged.Files {
		file := &staged.Files[index]
		file.Generation = previous.GetVersion()
		// One failed request must not discard hours of work.
		if err := retryRequest(ctx, func() error { return s.archiveFile(ctx, file, reusable[path.Base(file.Name)]) }); err != nil {
			_ = s.updateAlarm(alarmKey{kind: alarmSnapshotFile}, err)
			return fmt.Errorf("snapshot of version %d: file %s: %w", staged.GetVersion(), file.Name, err)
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

// stageSnapshot links the files of the newest snapshot point through lastVersion.
// It returns the zero Snapshot if no retained base leads to one.
func (s *snapshotter) stageSnapshot(lastVersion ledger.Version) (Snapshot, error) {
	pin := s.Store.PinSnapshots()
	defer pin.Release()
	listing, err := pin.ListFiles()
	if err != nil {
		return Snapshot{}, err
	}
	local := s.getLocalSnapshots()
	staged := Snapshot{FormatVersion: formatVersion, NodeID: s.options.Signer.GetNodeID(), CreatedAt: time.Now().UTC()}
	var files []store.File
	for _, delta := range slices.Backward(listing.Deltas) {
		version := delta.Position.LastID.Version
		if version -= version % s.options.Genesis.SnapshotInterval; version == 0 || version > lastVersion {
			continue
		}
		index := slices.IndexFunc(listing.Manifests, func(file store.File) bool { return file.Name == snapshot.FormatManifestName(version) })
		if index < 0 {
			return Snapshot{}, nil
		}
		if staged.Manifest, err = local.ReadManifest(version); err != nil {
			return Snapshot{}, err
		}
		var isComplete bool
		if files, isComplete = selectFiles(listing, staged.Manifest.LogIndex); !isComplete {
			return Snapshot{}, nil
		}
		files = append(files, listing.Manifests[index])
		break
	}
	for _, file := range files {
		stagedPath := s.getStagedPath(file.Name)
		info, err := s.options.FS.Stat(local.GetPath(file.Name))
		if err != nil {
			return Snapshot{}, err
		}
		if err := errors.Join(s.options.FS.MkdirAll(s.options.FS.PathDir(stagedPath), directoryMode), vfs.LinkOrCopy(s.options.FS, local.GetPath(file.Name), stagedPath)); err != nil {
			return Snapshot{}, err
		}
		staged.Files = append(staged.Files, SnapshotFile{Name: file.Name, SizeBytes: info.Size(), ModifiedAt: info.ModTime().UnixNano()})
	}
	return staged, nil
}

// selectFiles returns the newest base through lastIndex, and the deltas from there to lastIndex.
func selectFiles(listing store.Listing, lastIndex cluster.LogIndex) (files []store.File, isComplete bool) {
	index := cluster.GenesisPosition.Index
	for _, base := range listing.Bases {
		if base.Index <= lastIndex {
			files, index = slices.Clone(base.Files), base.Index
		}
	}
	for _, delta := range listing.Deltas {
		if delta.PreviousIndex == index && index < lastIndex {
			files, index = append(files, delta.File), delta.Position.Log.Index
		}
	}
	return files, index == lastIndex
}

// archiveFile completes file, and uploads it unless it is previous or an interrupted attempt left it.
func (s *snapshotter) archiveFile(ctx context.Context, file *SnapshotFile, previous SnapshotFile) error {
	// Only tables and deltas are never rewritten under one name.
	isImmutable := strings.HasSuffix(file.Name, ".sst") || strings.HasSuffix(file.Name, snapshot.DeltaSuffix)
	if isImmutable && previous.Name != "" && previous.SizeBytes == file.SizeBytes && previous.ModifiedAt == file.ModifiedAt {
		if sizeBytes, err := s.archive.bucket.GetObjectSize(ctx, s.archive.getSnapshotFileName(previous)); err == nil && sizeBytes == file.SizeBytes {
			file.SHA256, file.Generation = previous.SHA256, previous.Generation
			return nil
		}
	}
	stagedPath := s.getStagedPath(file.Name)
	if err := store.VerifyTable(store.Options{FS: s.options.FS}, stagedPath, store.Throttle(s.throttle)); err != nil {
		return err
	}
	content, err := s.options.FS.Open(stagedPath)
	if err != nil {
		return err
	}
	defer func() { _ = content.Close() }() // The file is only read.
	// The verification has paid for reading the file into the page cache.
	digest := objectstore.NewDigestWriter()
	if _, err := io.Copy(digest, io.NewSectionReader(content, 0, file.SizeBytes)); err != nil {
		return err
	}
	file.SHA256 = digest.GetDigest().SHA256
	name := s.archive.getSnapshotFileName(*file)
	if _, err = s.archive.bucket.GetObjectSize(ctx, name); errors.Is(err, objectstore.ErrNotFound) {
		err = s.archive.bucket.CreateObject(ctx, name, io.TeeReader(io.NewSectionReader(content, 0, file.SizeBytes), s.throttle), file.getDigest())
	}
	if ignoreExists(err) != nil {
		return err
	}
	return s.archive.copyVerifiedObject(ctx, name, file.getDigest(), s.throttle)
}
