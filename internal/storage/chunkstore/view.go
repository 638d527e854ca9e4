package chunkstore

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/ledger"
)

// chunkView gives random access to the records that one chunk held at an
// instant. It is used without locks, and the caller closes file.
type chunkView struct {
	store *Store
	name  ledger.ChunkName
	file  chunkFile
	// sizeBytes is the size of a sealed chunk.
	sizeBytes   int64
	lastVersion ledger.Version
	// framesEnd is the offset after the last frame.
	framesEnd int64
	// blocks is the index of an unsealed chunk.
	blocks []ledger.BlockEntry
	// summary is nil until it is loaded. That of an unsealed chunk is authentic, and ends at lastVersion.
	summary *chunkSummary
	// authenticatedSize is the size of the longest prefix of summary.end that is known to be authentic.
	authenticatedSize ledger.Version
	// page holds the index entries from pageStart.
	page      []byte
	pageStart int
	// endRoot is the unauthenticated root in the trailer of a local sealed chunk.
	endRoot ledger.Hash
}

// openView opens the chunk that holds, or would next hold, version, which is at least 1.
func (s *Store) openView(version ledger.Version) (*chunkView, error) {
	view, err := s.openLocalView(version)
	if errors.Is(err, errPruned) {
		return s.openArchivedView(version)
	}
	return view, err
}

func (s *Store) openLocalView(version ledger.Version) (*chunkView, error) {
	s.renameMutex.RLock()
	defer s.renameMutex.RUnlock()
	view, err := s.locateChunk(version)
	if err == nil && !view.name.IsSealed() {
		// The view includes the records in the buffer.
		err = s.WriteBuffered()
	}
	if err != nil {
		return nil, err
	}
	return view, s.openViewFile(view)
}

func (s *Store) locateChunk(version ledger.Version) (*chunkView, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if version < s.start.GetFirstVersion() {
		return nil, errPruned
	}
	if name, isSealed := s.findSealedChunkLocked(version); isSealed {
		return s.newView(name), nil
	}
	index := len(s.unsealed) - 1
	for s.unsealed[index].getOpenName().FirstVersion > version {
		index--
	}
	chunk := s.unsealed[index]
	view := s.newView(chunk.getOpenName())
	view.lastVersion, view.framesEnd = chunk.builder.GetLastID().Version, chunk.builder.GetSize()
	view.blocks = chunk.builder.GetBlocks()
	view.summary = &chunkSummary{header: *chunk.builder.GetHeader(), end: chunk.builder.GetNextHeader().Tree}
	return view, nil
}

func (s *Store) newView(name ledger.ChunkName) *chunkView {
	return &chunkView{store: s, name: name, lastVersion: name.LastVersion}
}

func (s *Store) openChunk(name ledger.ChunkName) (vfs.File, error) {
	// Readers have their own buffers. The kernel's readahead, of up to several MiB, would delay WAL syncs.
	file, err := s.fs.Open(s.getChunkPath(name), vfs.RandomReadsOption)
	if err != nil {
		return nil, wrapChunkError(name, 0, err)
	}
	return file, nil
}

func (s *Store) openViewFile(view *chunkView) error {
	file, err := s.openChunk(view.name)
	if view.file = file; err != nil || !view.name.IsSealed() {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		view.sizeBytes = info.Size()
		err = view.readTrailer()
	} else {
		err = wrapChunkError(view.name, 0, err)
	}
	if err != nil {
		closeReadOnly(file)
	}
	return err
}

// readTrailer locates the index. The index is addressed from the end of the
// file, so the trailer is verified first, to detect a changed file size.
func (v *chunkView) readTrailer() error {
	v.framesEnd = v.sizeBytes - ledger.GetChunkFooterSize(v.name.FirstVersion, v.name.LastVersion)
	if v.framesEnd <= 0 || v.framesEnd >= v.sizeBytes {
		return v.reportError(v.sizeBytes, fmt.Errorf("%w: file is smaller than its footer", ledger.ErrTruncated))
	}
	offset := v.sizeBytes - int64(ledger.ChunkTrailerBytes)
	encoding, err := v.readSection(offset, ledger.ChunkTrailerBytes)
	if err != nil {
		return err
	}
	end, err := ledger.ParseChunkTrailer(encoding)
	if err == nil && end.Version != v.name.LastVersion {
		err = fmt.Errorf("%w: last version in the trailer is %d, expected %d", ledger.ErrCorrupt, end.Version, v.name.LastVersion)
	}
	if err != nil {
		return v.reportError(offset, err)
	}
	v.endRoot = end.Root
	return nil
}

func (v *chunkView) readSection(offset int64, sizeBytes int) ([]byte, error) {
	section := make([]byte, sizeBytes)
	count, err := v.file.ReadAt(section, offset)
	if count == sizeBytes {
		return section, nil
	}
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: section has %d of %d bytes", ledger.ErrTruncated, count, sizeBytes)
	}
	return nil, v.reportError(offset, err)
}

// readHeader does not authenticate the header.
func (v *chunkView) readHeader() (ledger.ChunkHeader, error) {
	// Reading up to the largest header lets a newer or foreign header be named as such.
	encoding, err := io.ReadAll(io.NewSectionReader(v.file, 0, int64(ledger.MaxChunkHeaderBytes)))
	if err != nil {
		return ledger.ChunkHeader{}, v.reportError(0, err)
	}
	header, err := v.store.genesis.ParseChunkHeader(encoding, v.name.FirstVersion)
	if err != nil {
		return ledger.ChunkHeader{}, v.reportError(0, err)
	}
	return header, nil
}

// reportError returns the error of a failed read at offset. Damage to a local
// chunk is a *DamageError. Damage to a pruned one goes to the Archive instead.
func (v *chunkView) reportError(offset int64, cause error) error {
	err := wrapChunkError(v.name, offset, cause)
	if !isDamage(err) {
		return err
	}
	v.store.verifiedStamps.Delete(v.name)
	if v.store.summaries.Remove(v.name); !v.name.IsSealed() {
		v.store.recordUnsealedDamage(v.name, offset)
	}
	if file, isArchived := v.file.(archivedFile); isArchived {
		file.archive.ReportDamage(v.name, err)
		return newArchiveError(err)
	}
	return err
}

// getBlockFirstVersion returns the first version of the block that holds version.
func getBlockFirstVersion(version ledger.Version) ledger.Version {
	return version - (version-1)%ledger.BlockVersions
}

func getBlockLastVersion(version ledger.Version) ledger.Version {
	return getBlockFirstVersion(version) + ledger.BlockVersions - 1
}

// ReadChunkHeader returns the authenticated header of the local chunk that holds
// version or, if that is pruned, of the first local chunk.
func (s *Store) ReadChunkHeader(version ledger.Version) (ledger.ChunkHeader, error) {
	view, err := s.openLocalView(max(version, s.GetFirstLocalVersion()))
	if err != nil {
		return ledger.ChunkHeader{}, err
	}
	defer closeReadOnly(view.file)
	return view.authenticateHeader()
}

func (v *chunkView) authenticateHeader() (ledger.ChunkHeader, error) {
	if err := v.authenticateIndex(v.name.FirstVersion); err != nil {
		return ledger.ChunkHeader{}, err
	}
	if !v.name.IsSealed() {
		return v.summary.header, nil
	}
	return v.summary.header, v.store.checkPreviousRecord(&v.summary.header, v.reportError)
}

func (s *Store) readChunkHeader(name ledger.ChunkName) (header ledger.ChunkHeader, err error) {
	view := s.newView(name)
	if view.file, err = s.openChunk(name); err != nil {
		return ledger.ChunkHeader{}, err
	}
	defer closeReadOnly(view.file)
	return view.readHeader()
}

func (v *chunkView) getBlockCount() int {
	return ledger.GetBlockIndex(v.name.FirstVersion, v.lastVersion) + 1
}
