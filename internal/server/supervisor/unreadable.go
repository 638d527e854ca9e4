package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/server/peerset"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// handleUnreadableFile follows a failed read. The error may be transient, and may have hit every node, so it
// changes no file and writes no marker until the file stays unreadable while a peer, or the only voter's other files, have all that it holds.
func (s *Supervisor) handleUnreadableFile(ctx context.Context, cause error) error {
	path := iofault.FindUnreadablePath(cause)
	kind, keptDirectory := s.classifyUnreadableFile(path, cause)
	directoryKind := classifyDamagedDirectory(s.getTopLevelName(path))
	hasDamagedMetadata := directoryKind != "" && iofault.HasDamagedMetadata(s.Disk.FS, path)
	if kind == "" && !hasDamagedMetadata {
		if s.hasDamagedInode(s.getTopLevelName(path)) {
			return s.waitUntilReadable(ctx, cause)
		}
		return s.newIOError(cause)
	}
	s.Logger.Error("a file is unreadable", "path", path, "cause", cause)
	s.Replicas.SetUnavailableReason("waiting until a file is readable, or a peer can replace it: %v", cause)
	if hasDamagedMetadata {
		return s.handleDamagedMetadata(ctx, cause, path, directoryKind)
	}
	var mustReplace bool
	wait := func(ctx context.Context) { mustReplace = s.waitForReplacementSource(ctx, path, kind, true) }
	if err := s.runWithResponder(ctx, wait); err != nil {
		return err
	}
	if !mustReplace {
		return nil
	}
	s.Health.Metrics.DamageFound.WithLabelValues(kind).Inc()
	if kind == health.KindStore {
		defer s.assumeStoreDamage(cause)()
		return s.repairFiles(ctx, fmt.Errorf("%w: %s", repair.ErrRebuildDue, cause.Error()))
	}
	return s.replaceUnreadableFile(ctx, cause, path, kind, keptDirectory)
}

// assumeStoreDamage treats an undamaged store as damaged, without a marker, until the returned function is called.
func (s *Supervisor) assumeStoreDamage(cause error) (endAssumption func()) {
	assumed := repair.DecideDamage(repair.State{}, s.classifyFault(cause))
	replaceDamage := func(expected, next *repair.Damage) {
		s.Health.UpdateState(func(state *repair.State) {
			if state.Damage == expected {
				state.Damage = next
			}
		})
	}
	replaceDamage(nil, assumed)
	return func() { replaceDamage(assumed, nil) }
}

// waitUntilReadable answers rejoin probes while the file of cause, which no peer can replace, is unreadable.
func (s *Supervisor) waitUntilReadable(ctx context.Context, cause error) error {
	path := iofault.FindUnreadablePath(cause)
	s.Logger.Error("a file is unreadable", "path", path, "cause", cause)
	s.Replicas.SetUnavailableReason("waiting until a file is readable: %s; if that lasts, repair the file system or replace the disk", path)
	return s.runWithResponder(ctx, func(ctx context.Context) {
		for timing.SleepContext(ctx, max(s.reopenBackoff.GetNextDelay(repair.MaxRetryDelay), repair.PollInterval)) {
			if !iofault.IsUnreadable(s.Disk.FS, path) {
				return
			}
		}
	})
}

func (s *Supervisor) replaceUnreadableFile(ctx context.Context, cause error, path, kind, keptDirectory string) error {
	s.Logger.Error("replacing the unreadable blocks of a file", "path", path, "original_directory", keptDirectory)
	err := iofault.ReplaceUnreadableBlocks(s.Disk.FS, path, keptDirectory)
	if kind == health.KindWAL && (iofault.Classify(err) == iofault.Unreadable || errors.Is(err, syscall.EISDIR)) {
		// A file with a damaged inode can be neither opened nor renamed, unlike its directory. A directory
		// that cannot be listed has no blocks to copy. The node rejoins as a lost disk.
		s.Logger.Error("moving the write-ahead log aside", "error", err)
		err = iofault.MoveUnreadableDirectory(s.Disk.FS, s.Disk.GetPath(datadir.WALDirectoryName), keptDirectory)
	}
	if iofault.Classify(err) == iofault.Full {
		return s.handleFailure(ctx, err)
	} else if err != nil {
		return s.newIOError(errors.Join(cause, err))
	}
	return nil
}

// classifyUnreadableFile returns no kind for a file that no peer can replace.
func (s *Supervisor) classifyUnreadableFile(path string, cause error) (kind, keptDirectory string) {
	ledgerPath, logPath := s.Disk.GetPath(datadir.LedgerDirectoryName), s.Disk.GetPath(datadir.WALDirectoryName)
	switch name := s.getTopLevelName(path); {
	case name == datadir.WALDirectoryName:
		return health.KindWAL, logPath + datadir.DamagedSuffix
	case name == datadir.LedgerDirectoryName, path == ledgerPath+ledger.PrunedMarkerSuffix, path == ledgerPath+ledger.IncompleteMarkerSuffix,
		path == ledgerPath+datadir.GapMarkerSuffix:
		return health.KindChunk, ledgerPath + datadir.DamagedSuffix
	case errors.Is(cause, store.ErrDamaged), name == datadir.StoreDirectoryName, name == datadir.SnapshotsDirectoryName:
		return health.KindStore, ""
	}
	return "", ""
}

// waitForReplacementSource reports false if the file becomes readable first, or ctx ends.
func (s *Supervisor) waitForReplacementSource(ctx context.Context, path, kind string, needsSource bool) bool {
	for startedAt := time.Now(); timing.SleepContext(ctx, max(s.reopenBackoff.GetNextDelay(repair.MaxRetryDelay), repair.PollInterval)); {
		if name := s.getTopLevelName(path); s.hasDamagedInode(name) {
			s.Replicas.SetUnavailableReason("waiting until a file is readable: the inode of %s is unreadable; repair the file system or replace the disk", s.Disk.GetPath(name))
			continue
		}
		hasSource := time.Since(startedAt) >= repair.UnreadableTimeout && (!needsSource || s.hasReplacementSource(ctx, kind) && s.hasChunkSource(ctx, path))
		if isUnreadable := iofault.IsUnreadable(s.Disk.FS, path); !isUnreadable || hasSource {
			return isUnreadable
		}
	}
	return false
}

// hasReplacementSource accepts a ready peer, whose leader has every committed entry. For a file
// outside the WAL, a peer's store at readRequiredIndex suffices, because the WAL holds the rest.
func (s *Supervisor) hasReplacementSource(ctx context.Context, kind string) bool {
	if (kind == health.KindStore || kind == health.KindSnapshot) && s.prefersLocalRebuild() {
		return true // The rebuild verifies its source before it changes a file, and checkSnapshotCopies protects the deltas and bases.
	}
	if slices.ContainsFunc(s.Peers.ListStatuses(), func(member cluster.MemberStatus) bool {
		return member.ID != s.Config.NodeID && member.Connected && s.Peers.FetchReadiness(ctx, member.ID, peerset.StallTimeout)
	}) {
		return true
	}
	if kind == health.KindWAL {
		return false
	}
	requiredIndex, err := s.readRequiredIndex()
	return err == nil && catchup.HasSource(ctx, s.Peers.ListSources(0), s.Config.NodeID, requiredIndex)
}

// hasChunkSource is true unless path is a chunk of the ledger whose records no peer can supply.
func (s *Supervisor) hasChunkSource(ctx context.Context, path string) bool {
	name, _ := ledger.ParseChunkName(filepath.Base(path))
	return name.FirstVersion == 0 || s.getTopLevelName(path) != datadir.LedgerDirectoryName || s.newReplacementCheck().HasChunkRecords(ctx, name.FirstVersion)
}

// newReplacementCheck uses the bound that is readable, since other damage must not prevent the repair.
func (s *Supervisor) newReplacementCheck() catchup.ReplacementCheck {
	requiredIndex, _ := s.readRequiredIndex()
	return catchup.ReplacementCheck{NodeID: s.Config.NodeID, Peers: s.Peers.ListSources(0), RequiredIndex: requiredIndex}
}

// readRequiredIndex returns a log index after which the WAL holds all that the store may hold.
func (s *Supervisor) readRequiredIndex() (cluster.LogIndex, error) {
	committed, err := store.Open(s.GetStoreOptions())
	if err == nil {
		return committed.GetDurableIndex(), committed.Close()
	}
	contents, err := snapshot.NewDirectory(s.Disk.FS, s.Disk.GetPath(datadir.SnapshotsDirectoryName)).ListContents()
	if err != nil {
		return 0, err
	}
	bounds, err := s.readLogBounds()
	// The newest delta bounds the flush point, which exceeds the end of the log after an interrupted catch-up.
	if flushIndex := slices.Max(append(contents.Deltas, 0)); flushIndex > bounds.LogEndIndex {
		return flushIndex, err
	}
	return bounds.LogStartIndex, err
}

func (s *Supervisor) newIOError(cause error) error {
	return fmt.Errorf("stopping after an I/O error in %s; check the disk before restarting: %w", s.Disk.Path, cause)
}

// hasVolume is false if the volume is gone, and with it the lock.
func (s *Supervisor) hasVolume() bool {
	_, err := os.Stat(s.Disk.GetPath(datadir.LockFileName))
	return err == nil
}

func (s *Supervisor) delayReopening(ctx context.Context, cause error) {
	s.Logger.Error("reopening the data directory", "cause", cause)
	// Other files may be lost too, which only a scrub finds.
	s.Scrubs.MakePassesDue()
	s.Replicas.SetUnavailableReason("reopening its data directory: %v", cause)
	timing.SleepContext(ctx, s.reopenBackoff.GetNextDelay(repair.MaxRetryDelay))
}
