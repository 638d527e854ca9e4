package archiver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

// errNotCurrent ends a step whose view of the ledger or of the archive is outdated. The next poll repeats the step.
var errNotCurrent = errors.New("the ledger or the archive has advanced")

// archiveEnd is the end of the archived records, as checkLocation found it.
type archiveEnd struct {
	hasDescription bool
	// descriptionFailure is why the next inspection replaces the description, or nil.
	descriptionFailure error
	// matchedVersion is the highest version at which the archive had this node's root or record.
	matchedVersion ledger.Version
	// sealedVersion precedes the first record that the increments must supply.
	sealedVersion ledger.Version
	// increments are those after sealedVersion, and chain those of them that follow it without a gap.
	increments, chain []archive.Increment
}

func (e *archiveEnd) getLastVersion() ledger.Version {
	if len(e.chain) == 0 {
		return e.sealedVersion
	}
	return e.chain[len(e.chain)-1].LastVersion
}

// checkLocation precedes each upload and each deletion. It fails, and raises an
// alarm, unless the archive ends with a part of this node's history.
func (s *session) checkLocation(ctx context.Context) (end archiveEnd, err error) {
	s.locationMutex.Lock()
	defer s.locationMutex.Unlock()
	// A listing can miss both a merged increment and its replacement.
	for range archive.MaxListingAttempts {
		if end, err = s.findEnd(ctx); err != nil || end.getLastVersion() >= s.lag.getArchivedVersion() {
			break
		}
	}
	// The description has no checksum, so only records of this ledger show that another trust.json is damage.
	if err == nil && errors.Is(end.descriptionFailure, archive.ErrOtherHistory) && end.matchedVersion < s.options.Genesis.GetID().Version {
		err = end.descriptionFailure
	}
	_ = s.updateAlarm(alarmKey{kind: alarmLocation}, err)
	if err == nil || archive.IsContentError(err) {
		s.hasOtherHistory.Store(errors.Is(err, archive.ErrOtherHistory))
	}
	if ctx.Err() == nil {
		s.recordReachability(err == nil || archive.IsContentError(err) || errors.Is(err, errNotCurrent))
	}
	if err == nil {
		s.recordEnd(&end)
	} else if archive.IsContentError(err) {
		s.lag.setArchivedVersion(0, time.Now())
		s.updateProgress(func(p *progress) { p.IsWhole, p.ListedVersion = false, 0 })
	}
	return end, err
}

func (a *Archiver) recordReachability(isReachable bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isReachable {
		a.unreachableSince = time.Time{}
	} else if a.unreachableSince.IsZero() {
		a.unreachableSince = time.Now()
	}
}

func (s *session) recordEnd(end *archiveEnd) {
	now := time.Now()
	s.checkedAt.Store(&now)
	if end.sealedVersion > ledger.Version(s.sealedVersion.Swap(uint64(end.sealedVersion))) {
		s.role.observeUpload(end.sealedVersion)
		s.role.incrementCount.Store(0)
	}
	if end.getLastVersion() > s.lag.getArchivedVersion() {
		s.role.observeUpload(end.getLastVersion())
		s.role.observeAdvance(end)
	}
	s.lag.setArchivedVersion(end.getLastVersion(), now)
	s.updateProgress(func(p *progress) { p.IsInitialized = p.IsInitialized || end.hasDescription })
}

// getSealedVersion returns the end of the last chunk that this session has seen in the archive.
func (s *session) getSealedVersion() ledger.Version {
	return ledger.Version(s.sealedVersion.Load())
}

// prepareUpload is checkLocation and writeTrust.
func (s *session) prepareUpload(ctx context.Context) error {
	end, err := s.checkLocation(ctx)
	if err != nil {
		return err
	}
	return s.writeTrust(ctx, &end)
}

// writeTrust stores the description and the handovers, which a reader needs before any record.
func (s *session) writeTrust(ctx context.Context, end *archiveEnd) error {
	if s.GetClusterVersion() >= ledger.ClusterVersion2 {
		s.archive.EnableChunkRanges(s.options.Genesis.ChunkSizeBytes)
	}
	if !end.hasDescription {
		if err := s.archive.Initialize(ctx, s.options.Genesis); err != nil {
			return err
		}
		end.hasDescription = true
		s.updateProgress(func(p *progress) { p.IsInitialized = true })
	}
	chain := s.GetChain()
	if err := s.archive.WriteHandovers(ctx, chain, int(s.handoverCount.Load())); err != nil {
		return err
	}
	s.handoverCount.Store(int64(len(chain)))
	return nil
}

func (s *session) findEnd(ctx context.Context) (end archiveEnd, err error) {
	lastPruned, known := s.Chunks.GetFirstLocalVersion()-1, s.getProgress()
	lastLocal := s.Chunks.GetLastID().Version
	// An increment is deleted after its chunk appears, so the increments are listed first.
	if end.increments, err = s.archive.ListIncrements(ctx, s.lastChunk.LastVersion); err != nil {
		return end, err
	}
	check := archive.HistoryCheck{Archive: s.archive, Genesis: s.options.Genesis, CompareRoot: func(stored ledger.Checkpoint) error { return s.compareRoot(ctx, stored) }}
	limit := ledger.Version(math.MaxUint64)
	if s.WaitUntilCurrent == nil {
		open, err := s.Chunks.ReadChunkHeader(s.Chunks.GetLastID().Version)
		if err != nil {
			return end, err
		}
		limit = open.GetFirstVersion()
	}
	last, err := check.CompareEnd(ctx, max(s.lastChunk.FirstVersion, s.findChunkHint(known)), limit)
	if err != nil {
		return end, err
	}
	end.hasDescription, end.sealedVersion = check.HasDescription, max(last.LastVersion, lastPruned, ledger.Version(s.skippedVersion.Load()))
	end.descriptionFailure = check.DescriptionFailure
	if check.MatchedVersion <= lastLocal && !s.Chunks.IsRootPruned(check.MatchedVersion) {
		end.matchedVersion = check.MatchedVersion
	}
	hasLostEnd, err := s.hasLostEnd(ctx, s.lastChunk, last)
	if err != nil {
		return end, err
	} else if hasLostEnd {
		s.recordLostEnd(known.ArchivedVersion)
	}
	hasShrunk := last.LastVersion < s.lastChunk.LastVersion
	if s.lastChunk = last; hasShrunk {
		return s.findEnd(ctx)
	}
	switch isEmpty := !check.HasDescription && !last.IsSealed() && len(end.increments) == 0; {
	case last.LastVersion < lastPruned && lastPruned >= s.getFirstRequiredVersion() && s.Chunks.IsIncomplete():
		return end, fmt.Errorf("%w or new: the location lacks versions %d to %d, which this node has not yet copied from its peers", archive.ErrDamaged, last.LastVersion+1, lastPruned)
	case last.LastVersion < lastPruned && lastPruned >= s.getFirstRequiredVersion():
		// Nothing local can show that those chunks are this ledger's.
		return end, fmt.Errorf("%w: the location lacks the pruned part of this ledger, versions %d to %d; mount the archive, or copy it to this location",
			archive.ErrDamaged, last.LastVersion+1, lastPruned)
	case isEmpty && (known.IsInitialized || known.ArchivedVersion > 0):
		// An unmounted directory looks like a new one.
		return end, fmt.Errorf("%w: the location lacks what this node archived; mount the archive, or stop the node and delete %s to start again",
			archive.ErrDamaged, s.getProgressPath())
	}
	if end.sealedVersion < known.ArchivedVersion {
		s.recordLostEnd(end.sealedVersion)
	}
	for name, damage := range check.DamagedChunks {
		if name.LastVersion >= s.getFirstRequiredVersion() && name.LastVersion <= s.Chunks.GetLastSealedVersion() {
			_ = s.updateAlarm(s.getChunkAlarmKey(name.LastVersion), damage)
		}
	}
	end.increments = slices.DeleteFunc(end.increments, func(stored archive.Increment) bool { return stored.LastVersion <= end.sealedVersion })
	for ; len(end.increments) > 0; end.increments = end.increments[:len(end.increments)-1] {
		err := archive.MarkMissingAsDamage(s.compareIncrementEnd(ctx, end.increments[len(end.increments)-1]))
		if !errors.Is(err, archive.ErrDamaged) && !errors.Is(err, archive.ErrAcceptedLoss) {
			end.chain = archive.SelectChain(end.increments, end.sealedVersion+1)
			if compared := end.increments[len(end.increments)-1].LastVersion; err == nil && compared <= lastLocal {
				end.matchedVersion = max(end.matchedVersion, compared)
			}
			return end, err
		}
	}
	return end, nil
}

// findChunkHint returns a version near the start of the last chunk that this node knows to be archived.
func (s *session) findChunkHint(known progress) ledger.Version {
	name, _ := s.Chunks.FindSealedChunk(known.ArchivedVersion)
	return name.FirstVersion
}

// confirmVersion reports whether the local ledger holds a version that the
// archive holds. It fails with ErrOtherHistory if the cluster has not committed that version.
func (s *session) confirmVersion(ctx context.Context, version ledger.Version) (isLocal bool, err error) {
	if version > s.Chunks.GetLastID().Version {
		if s.WaitUntilCurrent == nil {
			return false, nil
		}
		if err := s.WaitUntilCurrent(ctx); err != nil {
			s.lag.discardSamples() // This node is behind, and not the archive.
			return false, fmt.Errorf("%w: %s", errNotCurrent, err.Error())
		}
	}
	if last := s.Chunks.GetLastID().Version; version > last {
		return false, fmt.Errorf("%w: the archive reaches version %d, and the cluster only %d", archive.ErrOtherHistory, version, last)
	}
	return true, nil
}

func (s *session) compareRoot(ctx context.Context, stored ledger.Checkpoint) error {
	if isLocal, err := s.confirmVersion(ctx, stored.Version); !isLocal || s.Chunks.IsRootPruned(stored.Version) {
		return err
	}
	root, err := s.Chunks.GetRootHash(stored.Version)
	if s.isAcceptedLoss(stored.Version, err) {
		return archive.ErrAcceptedLoss
	}
	if err == nil && root != stored.Root {
		err = fmt.Errorf("%w: the archive has root %s at version %d, and this node has %s", archive.ErrOtherHistory, stored.Root, stored.Version, root)
	}
	return err
}

// compareIncrementEnd compares the last frame, which is a checkpoint record unless it ends a chunk.
func (s *session) compareIncrementEnd(ctx context.Context, stored archive.Increment) error {
	name := s.archive.GetIncrementName(stored)
	if isLocal, err := s.confirmVersion(ctx, stored.LastVersion); err != nil {
		return fmt.Errorf("object %q: %w", name, err)
	} else if !isLocal {
		return nil
	}
	expected, err := s.Chunks.ReadFrames(stored.LastVersion, 1)
	if s.isAcceptedLoss(stored.LastVersion, err) {
		return archive.ErrAcceptedLoss
	} else if err != nil {
		return err
	}
	if actual, err := s.archive.ReadContentEnd(ctx, name, stored.SizeBytes, len(expected)); err != nil || bytes.Equal(actual, expected) {
		return err
	}
	if _, err := s.archive.ReadIncrement(ctx, s.options.Genesis, stored, stored.LastVersion); err != nil {
		return err
	}
	return fmt.Errorf("object %q: %w: the archive and this node have different records at version %d", name, archive.ErrOtherHistory, stored.LastVersion)
}

// hasLocalRoot reports whether the location now shows a root that replica knows without the archive, and none that differs.
// Such a root commits to every pruned record.
func (a *Archiver) hasLocalRoot(ctx context.Context, replica Replica) bool {
	chunks, hasMatch := replica.Chunks, false
	check := archive.HistoryCheck{Archive: a.archive, Genesis: a.options.Genesis, CompareRoot: func(stored ledger.Checkpoint) error {
		if chunks.IsRootPruned(stored.Version) || stored.Version > chunks.GetLastID().Version {
			return nil
		}
		root, err := chunks.GetRootHash(stored.Version)
		if hasMatch = root == stored.Root; err == nil && !hasMatch {
			return archive.ErrOtherHistory
		}
		return err
	}}
	lastSealed := max(chunks.GetLastSealedVersion(), chunks.GetFirstLocalVersion()-1)
	_, err := check.CompareEnd(ctx, 0, lastSealed+1)
	return err == nil && hasMatch
}
