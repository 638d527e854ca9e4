package chunkstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/ledger"
)

// A rebuilt node starts its ledger at a recent chunk, and then prepends the deferred chunks, newest first, so that
// local files authenticate each one. The file "<directory>.incomplete" exists until the first chunk is there, or until
// EndDeferral. It takes precedence over "<directory>.pruned", which meanwhile lets an earlier release open the ledger.

// deferredTag follows the header in such a "<directory>.pruned", so that the loss of the other marker prunes nothing. Earlier releases ignore it.
const deferredTag = "deferred v1\n"

// MaxRangeBytes bounds ReadChunkRange. No read of a chunk is larger.
const MaxRangeBytes = 2 * ledger.MaxRecordBytes

// ChunkRange is some bytes of a sealed chunk of SizeBytes.
type ChunkRange struct {
	Name      ledger.ChunkName
	SizeBytes int64
	Content   []byte
}

// IsNew reports whether the ledger holds only what Open writes into an empty directory.
func (s *Store) IsNew() bool {
	return s.GetLastID().Version <= max(s.genesis.GetFirstAvailableVersion()-1, ledger.GenesisID.Version)
}

// DeferChunksBefore continues the ledger at the chunk with header start, which is past its end. The present files are
// detached. isArchived says that a peer has found the earlier versions in the archive. No other call may be in
// progress, and after an error the caller closes the Store.
func (s *Store) DeferChunksBefore(start *ledger.ChunkHeader, isArchived bool) error {
	if last := s.GetLastID().Version; start.Tree.GetSize() <= last {
		return fmt.Errorf("defer the versions before %d: the ledger already ends at version %d", start.GetFirstVersion(), last)
	}
	if err := s.detachDamagedFiles(start.GetFirstVersion()); err != nil {
		return err
	}
	isNew := s.IsNew()
	if err := s.Close(); err != nil {
		return err
	}
	// Open starts an incomplete ledger at its oldest file, so the marker has no effect until the last file is gone.
	if isNew {
		if err := errors.Join(s.fs.Remove(s.getChunkPath(s.unsealed[0].getOpenName())), durable.SyncDirectory(s.fs, s.directory)); err != nil {
			return err
		}
	}
	if err := durable.ReplaceFile(s.fs, s.directory+ledger.IncompleteMarkerSuffix, s.EncodeChunkHeader(start)); err != nil {
		return fmt.Errorf("record that the versions before %d are deferred: %w", start.GetFirstVersion(), err)
	}
	sealed, unsealed, err := listChunks(s.fs, s.directory)
	if s.setStart(*start); err == nil {
		_, err = s.detachChunks(append(sealed, unsealed...))
	}
	if err == nil && isArchived {
		err = s.writeStart(start, true)
	}
	if err != nil {
		return err
	}
	s.unsealed, s.terminalErr = nil, nil
	return s.recoverLedger()
}

// EndDeferral makes the deferred versions pruned ones. The caller has verified the archived copy of each that a peer holds.
func (s *Store) EndDeferral() error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	start, err := s.ReadChunkHeader(s.GetFirstLocalVersion())
	if err == nil {
		err = s.writeStart(&start, false)
	}
	if err == nil {
		err = s.removeIncompleteMarker()
	}
	if err == nil {
		s.isIncomplete.Store(false)
	}
	return err
}

// IsIncomplete reports whether chunks are deferred. It takes no lock.
func (s *Store) IsIncomplete() bool {
	return s.isIncomplete.Load()
}

// GetLastDeferredVersion returns the version through which PrependChunk must still add chunks, or 0.
func (s *Store) GetLastDeferredVersion() ledger.Version {
	if first := s.GetFirstLocalVersion(); s.IsIncomplete() && first > s.genesis.GetFirstAvailableVersion() {
		return first - 1
	}
	return 0
}

// PrependChunk authenticates and installs the chunk that ends at GetLastDeferredVersion.
// A rejected copy changes nothing, and its error wraps ErrInvalidCopy.
func (s *Store) PrependChunk(name ledger.ChunkName, source io.Reader) error {
	return s.prependChunk(name, source, false, false)
}

// PrependChunkBeforeGap is PrependChunk for a chunk that precedes lost ones. Any deferred versions after it become a run of missing
// files. If a later chunk prevents its authentication, a well-formed copy is installed, as in ReplaceChunk; each read authenticates
// its own block. With isDamaged, so is any copy with a valid header.
func (s *Store) PrependChunkBeforeGap(name ledger.ChunkName, source io.Reader, isDamaged bool) error {
	return s.prependChunk(name, source, true, isDamaged)
}

// MarkDeferredChunksMissing ends the deferral, and makes the deferred versions a run of missing files.
func (s *Store) MarkDeferredChunksMissing() error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	if s.GetLastDeferredVersion() == 0 {
		return nil
	}
	return s.prependRange(s.genesis.GetFirstChunkHeader(), s.GetLastDeferredVersion())
}

func (s *Store) prependChunk(name ledger.ChunkName, source io.Reader, allowsGap, isDamaged bool) error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	if last := s.GetLastDeferredVersion(); name.LastVersion > last || name.LastVersion < last && !allowsGap ||
		name.FirstVersion > name.LastVersion || name.FirstVersion < s.genesis.GetFirstAvailableVersion() {
		return fmt.Errorf("%w: chunk %s does not end the deferred versions, which end at %d", ErrInvalidCopy, name, last)
	}
	path, err := s.writeSiblingFile(stagingSuffix, name.String(), io.LimitReader(source, s.getMaxChunkBytes(name.FirstVersion)))
	if err != nil {
		return err
	}
	builder, err := s.replayStagedChunk(path, name)
	isAccepted := isDamaged && builder != nil && s.mayInstallMalformedCopy(path, name, err)
	if err == nil {
		err = s.authenticateChunk(builder, newCopyError)
		isAccepted = err == nil || allowsGap && (errors.Is(err, ErrArchiveUnavailable) || isInvalid(err))
	}
	if !isAccepted {
		return errors.Join(fmt.Errorf("verify copy of chunk %s: %w", name, err), s.fs.Remove(path))
	}
	if err := errors.Join(s.renameFile(path, s.getChunkPath(name)), durable.SyncDirectory(s.fs, s.directory)); err != nil {
		return err
	}
	s.summaries.Remove(name)
	return s.prependRange(*builder.GetHeader(), name.LastVersion)
}

// prependRange lists the versions from start through last as one range, and any later deferred ones as another. The caller holds repairMutex.
func (s *Store) prependRange(start ledger.ChunkHeader, last ledger.Version) (err error) {
	firsts := []ledger.Version{start.GetFirstVersion()}
	if last < s.GetLastDeferredVersion() {
		firsts = append(firsts, last+1)
	}
	if start.GetFirstVersion() == s.genesis.GetFirstAvailableVersion() {
		err = s.removeStartMarkers()
		defer s.isIncomplete.Store(false)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setStart(start)
	s.sealedFirsts = slices.Insert(s.sealedFirsts, 0, firsts...)
	return err
}

// replayStagedChunk is replayCopy for the file at path, which it evicts from the page cache.
func (s *Store) replayStagedChunk(path string, name ledger.ChunkName) (*ledger.ChunkBuilder, error) {
	file, err := s.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer closeReadOnly(file)
	defer host.EvictPages(file.Fd(), 0, 0)
	builder, _, err := s.replayCopy(name, file)
	return builder, err
}

// The removal is not synced: Open repeats it.
func (s *Store) removeIncompleteMarker() error {
	return s.fs.RemoveAll(s.directory + ledger.IncompleteMarkerSuffix)
}

// removeStartMarkers is for a deferred ledger that has reached its first chunk.
func (s *Store) removeStartMarkers() error {
	if err := errors.Join(s.fs.RemoveAll(s.directory+ledger.PrunedMarkerSuffix), durable.SyncDirectory(s.fs, s.fs.PathDir(s.directory))); err != nil {
		return err
	}
	return s.removeIncompleteMarker()
}

// recoverDeferredStart follows recoverPrunedStart. names starts with the oldest chunk.
func (s *Store) recoverDeferredStart(names []ledger.ChunkName) error {
	path := s.directory + ledger.IncompleteMarkerSuffix
	if _, err := s.fs.Stat(path); errors.Is(err, fs.ErrNotExist) {
		path = s.directory + ledger.PrunedMarkerSuffix
		if content, err := s.readMarkerFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if !bytes.HasSuffix(content, []byte(deferredTag)) {
			return nil
		}
	}
	start, isValid, err := s.readStartMarker(path)
	if err != nil {
		return err
	} else if !isValid || start.GetFirstVersion() < s.start.GetFirstVersion() {
		start = s.start
	}
	if len(names) > 0 && (!isValid || names[0].FirstVersion < start.GetFirstVersion()) {
		if start, err = s.readChunkHeader(names[0]); isInvalid(err) {
			start = s.start
		} else if err != nil {
			return err
		}
	}
	if s.isIncomplete.Store(start.GetFirstVersion() > s.genesis.GetFirstAvailableVersion()); !s.IsIncomplete() {
		s.setStart(s.genesis.GetFirstChunkHeader())
		return s.removeStartMarkers()
	}
	s.setStart(start)
	return nil
}

// ReadChunkRange reads up to sizeBytes from offset in the sealed chunk that holds version, for
// a peer that authenticates them. It refuses a deferred version, so that no request is passed on.
func (s *Store) ReadChunkRange(version ledger.Version, offset, sizeBytes int64) (ChunkRange, error) {
	if offset < 0 || sizeBytes < 0 || sizeBytes > MaxRangeBytes {
		return ChunkRange{}, fmt.Errorf("read %d bytes of a chunk from offset %d: expected 0 to %d bytes and no negative offset", sizeBytes, offset, MaxRangeBytes)
	}
	view, err := s.openViewForPeer(version)
	if err != nil {
		return ChunkRange{}, err
	}
	defer closeReadOnly(view.file)
	content, err := view.readSection(min(offset, view.sizeBytes), int(max(min(sizeBytes, view.sizeBytes-offset), 0)))
	return ChunkRange{Name: view.name, SizeBytes: view.sizeBytes, Content: content}, err
}

// openViewForPeer opens the sealed chunk that holds version, unless this node would itself have to ask a peer.
func (s *Store) openViewForPeer(version ledger.Version) (*chunkView, error) {
	if _, isSealed := s.FindSealedChunk(version); version <= s.GetLastDeferredVersion() || !isSealed && version >= s.GetFirstLocalVersion() {
		return nil, fmt.Errorf("sealed chunk with version %d is %w", version, ErrNotFound)
	}
	return s.openView(version)
}
