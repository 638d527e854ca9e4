package chunkstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/ledger"
)

// A rebuilt node without an archive starts its ledger at a recent chunk, and then prepends the
// deferred chunks, newest first, so that local files authenticate each one. Until the last is
// there, the file "<directory>.incomplete" exists, and the Archive is the node's peers.
// Without that file, the deferred chunks count as missing, which repair also corrects.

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

// DeferChunksBefore continues a ledger for which IsNew holds at the chunk with header
// start. No other call may be in progress, and after an error the caller closes the Store.
func (s *Store) DeferChunksBefore(start *ledger.ChunkHeader) error {
	if last := s.GetLastID().Version; !s.IsNew() || start.Tree.GetSize() <= last {
		return fmt.Errorf("defer the versions before %d: the ledger already ends at version %d", start.GetFirstVersion(), last)
	}
	if err := s.Close(); err != nil {
		return err
	}
	// Open starts an incomplete ledger at its oldest file.
	if err := errors.Join(s.fs.Remove(s.getChunkPath(s.unsealed[0].getOpenName())), durable.SyncDirectory(s.fs, s.directory)); err != nil {
		return err
	}
	if err := durable.ReplaceFile(s.fs, s.directory+ledger.IncompleteMarkerSuffix, s.EncodeChunkHeader(start)); err != nil {
		return fmt.Errorf("record that the versions before %d are deferred: %w", start.GetFirstVersion(), err)
	}
	s.unsealed, s.terminalErr = nil, nil
	return s.recoverLedger()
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
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	if last := s.GetLastDeferredVersion(); name.LastVersion != last || name.FirstVersion > last || name.FirstVersion < s.genesis.GetFirstAvailableVersion() {
		return fmt.Errorf("%w: chunk %s does not end the deferred versions, which end at %d", ErrInvalidCopy, name, last)
	}
	path, err := s.writeSiblingFile(stagingSuffix, name.String(), io.LimitReader(source, s.getMaxChunkBytes(name.FirstVersion)))
	if err != nil {
		return err
	}
	start, err := s.authenticateStagedChunk(path, name)
	if err != nil {
		return errors.Join(fmt.Errorf("verify copy of chunk %s: %w", name, err), s.fs.Remove(path))
	}
	if err := errors.Join(s.renameFile(path, s.getChunkPath(name)), durable.SyncDirectory(s.fs, s.directory)); err != nil {
		return err
	}
	s.summaries.Remove(name)
	if name.FirstVersion == s.genesis.GetFirstAvailableVersion() {
		err = s.removeIncompleteMarker()
		defer s.isIncomplete.Store(false)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.start, s.sealedFirsts = start, slices.Insert(s.sealedFirsts, 0, name.FirstVersion)
	return err
}

// authenticateStagedChunk returns the header of the chunk at path, and evicts the file from the page cache.
func (s *Store) authenticateStagedChunk(path string, name ledger.ChunkName) (ledger.ChunkHeader, error) {
	file, err := s.fs.Open(path)
	if err != nil {
		return ledger.ChunkHeader{}, err
	}
	defer closeReadOnly(file)
	defer host.EvictPages(file.Fd(), 0, 0)
	builder, _, err := s.replayCopy(name, file)
	if err != nil {
		return ledger.ChunkHeader{}, err
	}
	return *builder.GetHeader(), s.authenticateChunk(builder, newCopyError)
}

// The removal is not synced: Open repeats it.
func (s *Store) removeIncompleteMarker() error {
	return s.fs.RemoveAll(s.directory + ledger.IncompleteMarkerSuffix)
}

// recoverDeferredStart follows recoverStart. names starts with the oldest chunk.
func (s *Store) recoverDeferredStart(names []ledger.ChunkName) error {
	path, firstAvailable := s.directory+ledger.IncompleteMarkerSuffix, s.genesis.GetFirstAvailableVersion()
	if _, err := s.fs.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	start, isValid, err := s.readStartMarker(path)
	if err == nil && len(names) > 0 && (!isValid || names[0].FirstVersion < start.GetFirstVersion()) {
		start, err = s.readChunkHeader(names[0])
		isValid, err = err == nil, ignoreDamage(err)
	}
	if err != nil {
		return err
	}
	s.isIncomplete.Store(isValid && s.start.GetFirstVersion() == firstAvailable && start.GetFirstVersion() > firstAvailable)
	if !s.IsIncomplete() {
		return s.removeIncompleteMarker()
	}
	s.start = start
	return nil
}

// ReadChunkRange reads up to sizeBytes from offset in the sealed chunk that holds version, for
// a peer that authenticates them. It refuses a deferred version, so that no request is passed on.
func (s *Store) ReadChunkRange(version ledger.Version, offset, sizeBytes int64) (ChunkRange, error) {
	if offset < 0 || sizeBytes < 0 || sizeBytes > MaxRangeBytes {
		return ChunkRange{}, fmt.Errorf("read %d bytes of a chunk from offset %d: expected 0 to %d bytes and no negative offset", sizeBytes, offset, MaxRangeBytes)
	}
	if _, isSealed := s.FindSealedChunk(version); version <= s.GetLastDeferredVersion() || !isSealed && version >= s.GetFirstLocalVersion() {
		return ChunkRange{}, fmt.Errorf("sealed chunk with version %d is %w", version, ErrNotFound)
	}
	view, err := s.openView(version)
	if err != nil {
		return ChunkRange{}, err
	}
	defer closeReadOnly(view.file)
	content, err := view.readSection(min(offset, view.sizeBytes), int(max(min(sizeBytes, view.sizeBytes-offset), 0)))
	return ChunkRange{Name: view.name, SizeBytes: view.sizeBytes, Content: content}, err
}
