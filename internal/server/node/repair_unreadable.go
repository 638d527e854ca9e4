package node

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
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// unreadableTimeout is how long a file must stay unreadable before it is replaced. It exceeds
// the time in which a leader notices that it has lost its majority with this replica.
const unreadableTimeout = 4 * time.Second

// handleUnreadableFile follows a failed read. The error may be transient, and may have hit every node, so it
// changes no file and writes no marker until the file stays unreadable while a peer, or the only voter's other files, have all that it holds.
func (s *supervisor) handleUnreadableFile(ctx context.Context, cause error) error {
	path := iofault.FindUnreadablePath(cause)
	kind, keptDirectory := s.classifyUnreadableFile(path, cause)
	directoryKind := classifyDamagedDirectory(s.getTopLevelName(path))
	hasDamagedMetadata := directoryKind != "" && iofault.HasDamagedMetadata(s.fileSystem, path)
	if kind == "" && !hasDamagedMetadata {
		if s.hasDamagedInode(s.getTopLevelName(path)) {
			return s.waitUntilReadable(ctx, cause)
		}
		return s.newIOError(cause)
	}
	s.logger.Error("a file is unreadable", "path", path, "cause", cause)
	s.setUnavailableReason("waiting until a file is readable, or a peer can replace it: %v", cause)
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
	s.repairs.metrics.damageFound.WithLabelValues(kind).Inc()
	if kind == kindStore {
		defer s.assumeStoreDamage(cause)()
		return s.repairFiles(ctx, fmt.Errorf("%w: %s", repair.ErrRebuildDue, cause.Error()))
	}
	return s.replaceUnreadableFile(ctx, cause, path, kind, keptDirectory)
}

// assumeStoreDamage treats an undamaged store as damaged, without a marker, until the returned function is called.
func (s *supervisor) assumeStoreDamage(cause error) (endAssumption func()) {
	assumed := repair.DecideDamage(repair.State{}, s.classifyFault(cause))
	replaceDamage := func(expected, next *repair.Damage) {
		s.repairs.updateState(func(state *repair.State) {
			if state.Damage == expected {
				state.Damage = next
			}
		})
	}
	replaceDamage(nil, assumed)
	return func() { replaceDamage(assumed, nil) }
}

// waitUntilReadable answers rejoin probes while the file of cause, which no peer can replace, is unreadable.
func (s *supervisor) waitUntilReadable(ctx context.Context, cause error) error {
	path := iofault.FindUnreadablePath(cause)
	s.logger.Error("a file is unreadable", "path", path, "cause", cause)
	s.setUnavailableReason("waiting until a file is readable: %s; if that lasts, repair the file system or replace the disk", path)
	return s.runWithResponder(ctx, func(ctx context.Context) {
		for timing.SleepContext(ctx, max(s.reopenBackoff.getNextDelay(maxRepairDelay), pollInterval)) {
			if !iofault.IsUnreadable(s.fileSystem, path) {
				return
			}
		}
	})
}

func (s *supervisor) replaceUnreadableFile(ctx context.Context, cause error, path, kind, keptDirectory string) error {
	s.logger.Error("replacing the unreadable blocks of a file", "path", path, "original_directory", keptDirectory)
	err := iofault.ReplaceUnreadableBlocks(s.fileSystem, path, keptDirectory)
	if kind == kindWAL && (iofault.Classify(err) == iofault.Unreadable || errors.Is(err, syscall.EISDIR)) {
		// A file with a damaged inode can be neither opened nor renamed, unlike its directory. A directory
		// that cannot be listed has no blocks to copy. The node rejoins as a lost disk.
		s.logger.Error("moving the write-ahead log aside", "error", err)
		err = iofault.MoveUnreadableDirectory(s.fileSystem, s.getDataPath(datadir.WALDirectoryName), keptDirectory)
	}
	if iofault.Classify(err) == iofault.Full {
		return s.handleFailure(ctx, err)
	} else if err != nil {
		return s.newIOError(errors.Join(cause, err))
	}
	return nil
}

// classifyUnreadableFile returns no kind for a file that no peer can replace.
func (s *supervisor) classifyUnreadableFile(path string, cause error) (kind, keptDirectory string) {
	ledgerPath, logPath := s.getDataPath(datadir.LedgerDirectoryName), s.getDataPath(datadir.WALDirectoryName)
	switch name := s.getTopLevelName(path); {
	case name == datadir.WALDirectoryName:
		return kindWAL, logPath + datadir.DamagedSuffix
	case name == datadir.LedgerDirectoryName, path == ledgerPath+ledger.PrunedMarkerSuffix, path == ledgerPath+ledger.IncompleteMarkerSuffix:
		return kindChunk, ledgerPath + datadir.DamagedSuffix
	case errors.Is(cause, store.ErrDamaged), name == datadir.StoreDirectoryName, name == datadir.SnapshotsDirectoryName:
		return kindStore, ""
	}
	return "", ""
}

// waitForReplacementSource reports false if the file becomes readable first, or ctx ends.
func (s *supervisor) waitForReplacementSource(ctx context.Context, path, kind string, needsSource bool) bool {
	for startedAt := time.Now(); timing.SleepContext(ctx, max(s.reopenBackoff.getNextDelay(maxRepairDelay), pollInterval)); {
		if name := s.getTopLevelName(path); s.hasDamagedInode(name) {
			s.setUnavailableReason("waiting until a file is readable: the inode of %s is unreadable; repair the file system or replace the disk", s.getDataPath(name))
			continue
		}
		hasSource := time.Since(startedAt) >= unreadableTimeout && (!needsSource || s.hasReplacementSource(ctx, kind) && s.hasChunkSource(ctx, path))
		if isUnreadable := iofault.IsUnreadable(s.fileSystem, path); !isUnreadable || hasSource {
			return isUnreadable
		}
	}
	return false
}

// hasReplacementSource accepts a ready peer, whose leader has every committed entry. For a file
// outside the WAL, a peer's store at readRequiredIndex suffices, because the WAL holds the rest.
func (s *supervisor) hasReplacementSource(ctx context.Context, kind string) bool {
	if (kind == kindStore || kind == kindSnapshot) && s.prefersLocalRebuild() {
		return true // The rebuild verifies its source before it changes a file, and checkSnapshotCopies protects the deltas and bases.
	}
	if slices.ContainsFunc(s.listMemberStatuses(), func(member cluster.MemberStatus) bool {
		return member.ID != s.config.NodeID && member.Connected && s.fetchMemberReadiness(ctx, member.ID, peerStallTimeout)
	}) {
		return true
	}
	if kind == kindWAL {
		return false
	}
	requiredIndex, err := s.readRequiredIndex()
	return err == nil && catchup.HasSource(ctx, s.listPeers(0), s.config.NodeID, requiredIndex)
}

// hasChunkSource is true unless path is a chunk of the ledger whose records no peer can supply.
func (s *supervisor) hasChunkSource(ctx context.Context, path string) bool {
	name, _ := ledger.ParseChunkName(filepath.Base(path))
	return name.FirstVersion == 0 || s.getTopLevelName(path) != datadir.LedgerDirectoryName || s.newReplacementCheck().HasChunkRecords(ctx, name.FirstVersion)
}

// newReplacementCheck uses the bound that is readable, since other damage must not prevent the repair.
func (s *supervisor) newReplacementCheck() catchup.ReplacementCheck {
	requiredIndex, _ := s.readRequiredIndex()
	return catchup.ReplacementCheck{NodeID: s.config.NodeID, Peers: s.listPeers(0), RequiredIndex: requiredIndex}
}

// readRequiredIndex returns a log index after which the WAL holds all that the store may hold.
func (s *supervisor) readRequiredIndex() (cluster.LogIndex, error) {
	committed, err := store.Open(s.getStoreOptions())
	if err == nil {
		return committed.GetDurableIndex(), committed.Close()
	}
	contents, err := snapshot.NewDirectory(s.fileSystem, s.getDataPath(datadir.SnapshotsDirectoryName)).ListContents()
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

func (s *supervisor) newIOError(cause error) error {
	return fmt.Errorf("stopping after an I/O error in %s; check the disk before restarting: %w", s.options.DataDirectory, cause)
}

// hasVolume is false if the volume is gone, and with it the lock.
func (s *supervisor) hasVolume() bool {
	_, err := os.Stat(s.getDataPath(datadir.LockFileName))
	return err == nil
}

func (s *supervisor) delayReopening(ctx context.Context, cause error) {
	s.logger.Error("reopening the data directory", "cause", cause)
	// Other files may be lost too, which only a scrub finds.
	s.repairs.storeScrubDueAt, s.repairs.chunkScrubDueAt = time.Time{}, time.Time{}
	s.setUnavailableReason("reopening its data directory: %v", cause)
	timing.SleepContext(ctx, s.reopenBackoff.getNextDelay(maxRepairDelay))
}
