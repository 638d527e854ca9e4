package supervisor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// handleFailedWrite ends the process, unless the operation failed on unreadable metadata before it wrote anything.
func (s *Supervisor) handleFailedWrite(ctx context.Context, cause error) error {
	if failedLookup := iofault.FindFailedLookup(s.Disk.FS, cause); failedLookup != nil {
		failedRead := fmt.Errorf("%s: %w", cause.Error(), failedLookup)
		if expiry, isExpiry := errors.AsType[*snapshot.ExpiryError](cause); isExpiry {
			failedRead = &snapshot.ExpiryError{Names: expiry.Names, Err: failedRead}
		}
		return s.handleUnreadableFile(ctx, failedRead)
	}
	return s.newIOError(cause)
}

// getTopLevelName returns the name of the entry of the data directory that is or contains path.
func (s *Supervisor) getTopLevelName(path string) string {
	relativePath, _ := filepath.Rel(s.Disk.Path, path) // After an error, the name is empty.
	name, _, _ := strings.Cut(relativePath, string(filepath.Separator))
	return name
}

// classifyDamagedDirectory returns no kind unless the owner of the top-level directory repairs single missing files.
func classifyDamagedDirectory(name string) (kind string) {
	switch {
	case name == datadir.LedgerDirectoryName, name == datadir.LedgerDirectoryName+datadir.DetachedSuffix, name == datadir.LedgerDirectoryName+datadir.DamagedSuffix:
		return health.KindChunk
	case name == datadir.SnapshotsDirectoryName, name == datadir.CatchUpDirectoryName, strings.HasSuffix(name, snapshot.TemporarySuffix):
		return health.KindSnapshot
	}
	return ""
}

// hasDamagedInode reports an entry that cannot be renamed, and thus not be replaced within the data directory.
func (s *Supervisor) hasDamagedInode(topLevelName string) bool {
	_, err := s.Disk.FS.Stat(s.Disk.GetPath(topLevelName))
	return iofault.Classify(err) == iofault.Unreadable
}

// mayBeTransient reports whether an error of damaged is no proof of corruption.
func mayBeTransient(damaged map[string]error) bool {
	for _, damage := range damaged {
		if !iofault.IsCorruptionError(damage) {
			return true
		}
	}
	return false
}

// omitExpiredEntries returns damaged without the entries that this node has only failed to remove: its pruned
// chunks, and the snapshot files of an ExpiryError in cause. Giving those up needs no peer.
func (s *Supervisor) omitExpiredEntries(damaged map[string]error, cause error) map[string]error {
	directory := s.Disk.GetPath(datadir.LedgerDirectoryName)
	prunedVersion := chunkstore.ReadPrunedVersion(s.Disk.FS, directory, s.Config.Genesis)
	expiry, isExpiry := errors.AsType[*snapshot.ExpiryError](cause)
	required := maps.Clone(damaged)
	maps.DeleteFunc(required, func(path string, _ error) bool {
		name, _ := ledger.ParseChunkName(filepath.Base(path))
		return filepath.Dir(path) == directory && name.IsSealed() && name.LastVersion <= prunedVersion ||
			isExpiry && slices.Contains(expiry.Names, s.getSnapshotEntryName(path))
	})
	return required
}

// getSnapshotEntryName returns the name of the entry of the snapshots directory that is or contains path.
func (s *Supervisor) getSnapshotEntryName(path string) string {
	relativePath, _ := filepath.Rel(s.Disk.GetPath(datadir.SnapshotsDirectoryName), path)
	name, _, _ := strings.Cut(relativePath, string(filepath.Separator))
	return name
}

// listUnreadableChunks returns the entries of damaged that may be intact, and false unless all of those are sealed chunks.
func listUnreadableChunks(damaged map[string]error) (names []ledger.ChunkName, areAllSealed bool) {
	for path, damage := range damaged {
		if iofault.IsCorruptionError(damage) {
			continue
		}
		name, _ := ledger.ParseChunkName(filepath.Base(path))
		if !name.IsSealed() {
			return nil, false
		}
		names = append(names, name)
	}
	return names, true
}

// checkChunkCopies permits the replacement of chunks that may be intact. Their originals keep their space.
func (s *Supervisor) checkChunkCopies(ctx context.Context, names []ledger.ChunkName) error {
	if len(names) == 0 {
		return nil
	}
	freeBytes, resumeBytes, err := s.Disk.GetSpace()
	if err != nil {
		return err
	}
	if requiredBytes := resumeBytes + uint64(len(names))*uint64(s.Config.Genesis.ChunkSizeBytes); freeBytes < requiredBytes {
		return fmt.Errorf("the copies need %d free bytes, and the disk has %d", requiredBytes, freeBytes)
	}
	for _, name := range names {
		if !catchup.HasVerifiedChunk(ctx, s.Peers.ListSources(0), name) && (s.Archive == nil || !s.Archive.HasVerifiedChunk(ctx, name)) {
			return fmt.Errorf("no peer has verified a copy of chunk %s, and no archived copy is verified", name)
		}
	}
	return nil
}

// checkSnapshotCopies permits the loss of the deltas and bases at or below the entries of damaged that may be intact.
func (s *Supervisor) checkSnapshotCopies(ctx context.Context, damaged map[string]error) error {
	var names []string
	for path, damage := range damaged {
		name := s.getSnapshotEntryName(path)
		if (name == "." || snapshot.IsBaseOrDeltaName(name)) && !iofault.IsCorruptionError(damage) {
			names = append(names, name)
		}
	}
	// The tables of a base differ between replicas, so one unreadable table requires the whole base.
	if len(names) == 0 || s.newReplacementCheck().HasSnapshotFiles(ctx, names) {
		return nil
	}
	return fmt.Errorf("no peer has verified its copies of %d unreadable entries, such as %q", len(names), names[0])
}

// waitUntilMetadataAnswers returns once each entry of directory is readable, corrupt or a sealed chunk, or ctx ends.
func (s *Supervisor) waitUntilMetadataAnswers(ctx context.Context, directory string) {
	s.Replicas.SetUnavailableReason("waiting until a file is readable: an inode or the listing of %s fails; if that lasts, replace the disk", directory)
	for timing.SleepContext(ctx, max(s.reopenBackoff.GetNextDelay(repair.MaxRetryDelay), repair.PollInterval)) {
		if _, areAllSealed := listUnreadableChunks(iofault.FindDamagedEntries(s.Disk.FS, directory)); areAllSealed {
			return
		}
	}
}

// handleDamagedMetadata turns the entries that stay inaccessible in the top-level directory of path into missing files.
func (s *Supervisor) handleDamagedMetadata(ctx context.Context, cause error, path, kind string) error {
	directory := s.Disk.GetPath(s.getTopLevelName(path))
	var mustReplace bool
	var err error
	if responderErr := s.runWithResponder(ctx, func(ctx context.Context) {
		damaged := iofault.FindDamagedEntries(s.Disk.FS, directory)
		required := s.omitExpiredEntries(damaged, cause)
		areAllPruned := len(damaged) > 0 && len(required) == 0
		// Only the ledger holds data that the store and the WAL lack. EIO may be an outage of every node.
		needsSource := kind == health.KindChunk && !areAllPruned || mayBeTransient(required)
		var unreadableChunks []ledger.ChunkName
		if kind == health.KindChunk {
			var areAllSealed bool
			if unreadableChunks, areAllSealed = listUnreadableChunks(required); !areAllSealed {
				s.waitUntilMetadataAnswers(ctx, directory) // The chunks may be intact, and the last copies.
				return
			}
		}
		if !s.waitForReplacementSource(ctx, path, kind, false) {
			return
		}
		// After each refusal the replica reopens, because a peer with the same fault may need its other files.
		if needsSource && (!s.hasReplacementSource(ctx, kind) || !s.hasChunkSource(ctx, path)) {
			s.Logger.Warn("keeping a directory with unreadable files", "directory", directory, "error", "no peer can supply a copy")
			return
		}
		if err := errors.Join(s.checkChunkCopies(ctx, unreadableChunks), s.checkSnapshotCopies(ctx, required)); err != nil {
			s.Logger.Warn("keeping a directory with unreadable files", "directory", directory, "error", err)
			return
		}
		s.Logger.Error("replacing a directory with damaged metadata", "directory", directory, "damaged_entry_count", len(damaged))
		mustReplace, err = true, iofault.ReplaceDamagedDirectory(s.Disk.FS, directory, damaged)
	}); responderErr != nil || !mustReplace {
		return responderErr
	}
	if err == nil && strings.HasSuffix(directory, snapshot.TemporarySuffix) {
		err = s.Disk.FS.RemoveAll(directory) // The work must not resume with a part of its files.
	}
	switch class := iofault.Classify(err); {
	case err == nil:
		s.Health.Metrics.DamageFound.WithLabelValues(kind).Inc()
	case class == iofault.Full:
		return s.handleFailure(ctx, err)
	case class == iofault.WriteFailed, class == iofault.Other:
		return s.newIOError(errors.Join(cause, err))
	}
	s.delayReopening(ctx, errors.Join(cause, err))
	return nil
}
