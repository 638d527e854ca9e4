package chunkstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/durable"
	"hubbard.example/ledgerkv/ledger"
)

// ListSealedChunks returns the local version ranges before the unsealed chunks, in
// order. A run of missing files is listed as one range, which fails verification.
func (s *Store) ListSealedChunks() []ledger.ChunkName {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	names := make([]ledger.ChunkName, len(s.sealedFirsts))
	for index := range names {
		names[index] = s.getSealedNameLocked(index)
	}
	return names
}

func (s *Store) findSealedChunk(first ledger.Version) (ledger.ChunkName, error) {
	name, exists := s.FindSealedChunk(first)
	if !exists || name.FirstVersion != first {
		return ledger.ChunkName{}, fmt.Errorf("sealed chunk with first version %d is %w", first, ErrNotFound)
	}
	return name, nil
}

// OpenChunkFile opens the sealed chunk that starts at first, local or archived,
// without verifying a local one. The caller closes the file.
func (s *Store) OpenChunkFile(first ledger.Version) (io.ReadCloser, error) {
	_, file, err := s.openLocalSealedChunk(first)
	if first == 0 || first >= s.GetFirstLocalVersion() || err == nil {
		return file, err
	}
	view, err := s.openArchivedView(first)
	if err != nil {
		return nil, err
	}
	if view.name.FirstVersion != first {
		return nil, fmt.Errorf("sealed chunk with first version %d is %w", first, ErrNotFound)
	}
	return io.NopCloser(io.NewSectionReader(view.file, 0, view.sizeBytes)), nil
}

func (s *Store) openLocalSealedChunk(first ledger.Version) (ledger.ChunkName, vfs.File, error) {
	s.renameMutex.RLock()
	defer s.renameMutex.RUnlock()
	name, err := s.findSealedChunk(first)
	if err != nil {
		return name, nil, err
	}
	file, err := s.openChunk(name)
	return name, file, err
}

// VerifyChunk reads the whole sealed chunk that starts at first, and returns a
// *DamageError if it is missing, invalid or contradicts its successor's header.
// throttle, unless nil, is called after each read; its error ends the verification.
// A pruned chunk has no local bytes, and passes.
func (s *Store) VerifyChunk(first ledger.Version, throttle func(bytes int) error) error {
	err := s.CopyVerifiedChunk(first, io.Discard, throttle)
	if errors.Is(err, ErrNotFound) && first != 0 && first < s.GetFirstLocalVersion() {
		return nil
	}
	return err
}

// CopyVerifiedChunk is VerifyChunk of a local chunk, and also writes what it reads to output.
func (s *Store) CopyVerifiedChunk(first ledger.Version, output io.Writer, throttle func(bytes int) error) error {
	name, file, err := s.openLocalSealedChunk(first)
	if err != nil {
		return err
	}
	defer closeReadOnly(file)
	builder, _, err := s.replayStream(name, throttledReader{source: io.TeeReader(file, output), throttle: throttle})
	if err != nil {
		return err
	}
	successor, err := s.ReadChunkHeader(name.LastVersion + 1)
	if err != nil || first < s.GetFirstLocalVersion() {
		return ignoreDamage(err)
	}
	if err := checkContinuity(builder.GetNextHeader(), &successor); err != nil {
		return wrapChunkError(name, builder.GetSize(), err)
	}
	return nil
}

// replayChunk reads a whole chunk of the ledger directory; see replayStream.
func (s *Store) replayChunk(name ledger.ChunkName) (*ledger.ChunkBuilder, bool, error) {
	file, err := s.openChunk(name)
	if err != nil {
		return nil, false, err
	}
	defer closeReadOnly(file)
	return s.replayStream(name, file)
}

// replayStream verifies that source is a chunk with the given name. It returns
// the state after the last valid frame, also with an error; that state is nil
// if the header is invalid.
func (s *Store) replayStream(name ledger.ChunkName, source io.Reader) (builder *ledger.ChunkBuilder, hasFooter bool, err error) {
	reader, err := ledger.NewChunkReader(s.genesis, name.FirstVersion, source)
	if err != nil {
		return nil, false, wrapChunkError(name, 0, err)
	}
	for err == nil {
		_, err = reader.ReadFrame()
	}
	builder = reader.GetBuilder()
	switch last := builder.GetLastID().Version; {
	case !errors.Is(err, io.EOF):
	case name.IsSealed() && !reader.HasFooter():
		err = fmt.Errorf("%w: file ends after version %d without a footer", ledger.ErrTruncated, last)
	case name.IsSealed() && last != name.LastVersion:
		err = fmt.Errorf("%w: last version is %d, expected %d", ledger.ErrCorrupt, last, name.LastVersion)
	default:
		return builder, reader.HasFooter(), nil
	}
	return builder, false, wrapChunkError(name, reader.GetOffset(), err)
}

type throttledReader struct {
	source   io.Reader
	throttle func(bytes int) error
}

func (r throttledReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if err == nil && r.throttle != nil {
		err = r.throttle(count)
	}
	return count, err
}

// ReadChunkHeader returns the header of the local chunk that holds version or, if
// that is pruned, of the first local chunk.
func (s *Store) ReadChunkHeader(version ledger.Version) (ledger.ChunkHeader, error) {
	s.renameMutex.RLock()
	defer s.renameMutex.RUnlock()
	view, err := s.locateChunk(max(version, s.GetFirstLocalVersion()))
	if err != nil {
		return ledger.ChunkHeader{}, err
	}
	return s.readChunkHeader(view.name)
}

func (s *Store) readChunkHeader(name ledger.ChunkName) (header ledger.ChunkHeader, err error) {
	view := s.newView(name)
	if view.file, err = s.openChunk(name); err != nil {
		return ledger.ChunkHeader{}, err
	}
	defer closeReadOnly(view.file)
	return view.readHeader()
}

func checkContinuity(end, successor *ledger.ChunkHeader) error {
	if *end != *successor {
		return fmt.Errorf("%w: chunk ends with record %s and root %s, its successor starts after record %s and root %s",
			ledger.ErrCorrupt, end.GetPreviousID(), end.Tree.GetRootHash(), successor.GetPreviousID(), successor.Tree.GetRootHash())
	}
	return nil
}

// ReplaceChunk installs another replica's copy of the sealed chunk that starts
// at first. The copy must be valid and agree with each readable neighbour, of
// which there must be one; in a run of damaged chunks, repair in ascending order.
// A copy may cover the start of a run of missing files; the rest stays listed.
// A rejected copy changes nothing, and its error is not a *DamageError.
func (s *Store) ReplaceChunk(first ledger.Version, source io.Reader) error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	listedName, err := s.findSealedChunk(first)
	if err != nil {
		return err
	}
	// A valid chunk is shorter than this, so a longer copy fails verification.
	limitBytes := s.genesis.ChunkSizeBytes + 2*ledger.MaxRecordBytes
	path, err := s.writeSiblingFile(stagingSuffix, listedName.String(), io.LimitReader(source, limitBytes))
	if err != nil {
		return err
	}
	name, err := s.verifyCopy(path, listedName)
	if err != nil {
		return errors.Join(fmt.Errorf("verify copy of chunk %s: %w", listedName, err), s.fs.Remove(path))
	}
	if err := s.installCopy(path, name, listedName); err != nil {
		return err
	}
	return durable.SyncDirectory(s.fs, s.directory)
}

// verifyCopy returns the name of the chunk at path.
func (s *Store) verifyCopy(path string, listedName ledger.ChunkName) (ledger.ChunkName, error) {
	file, err := s.fs.Open(path)
	if err != nil {
		return ledger.ChunkName{}, err
	}
	defer closeReadOnly(file)
	expectedName := listedName
	if _, err := s.fs.Stat(s.getChunkPath(listedName)); errors.Is(err, fs.ErrNotExist) {
		expectedName.LastVersion = 0 // The range may span several files.
	}
	builder, hasFooter, err := s.replayStream(expectedName, file)
	if damage, isCopyDamaged := errors.AsType[*DamageError](err); isCopyDamaged {
		return ledger.ChunkName{}, fmt.Errorf("offset %d: %w", damage.Offset, damage.Err)
	} else if err != nil {
		return ledger.ChunkName{}, err
	}
	name := getSealedName(builder)
	switch {
	case !hasFooter:
		return name, fmt.Errorf("%w: copy ends after version %d without a footer", ledger.ErrTruncated, name.LastVersion)
	case name.LastVersion > listedName.LastVersion:
		return name, fmt.Errorf("%w: last version is %d, expected at most %d", ledger.ErrCorrupt, name.LastVersion, listedName.LastVersion)
	}
	return name, s.checkNeighbours(builder, name == listedName)
}

func (s *Store) checkNeighbours(builder *ledger.ChunkBuilder, hasSuccessor bool) error {
	header, end := builder.GetHeader(), builder.GetNextHeader()
	previousVersion := header.Tree.GetSize()
	isAnchored := previousVersion == 0
	if !isAnchored {
		root, err := s.GetRootHash(previousVersion)
		if ignoreDamage(err) != nil {
			return err
		}
		if isAnchored = err == nil; isAnchored && root != header.Tree.GetRootHash() {
			return fmt.Errorf("%w: chunk starts after root %s, its predecessor ends with root %s",
				ledger.ErrCorrupt, header.Tree.GetRootHash(), root)
		}
	}
	if hasSuccessor {
		if successor, err := s.ReadChunkHeader(end.GetFirstVersion()); err == nil {
			return checkContinuity(end, &successor)
		} else if !isDamage(err) {
			return err
		}
	}
	if !isAnchored {
		return fmt.Errorf("neither neighbour is readable; repair the chunk that ends at version %d first", previousVersion)
	}
	return nil
}

func (s *Store) installCopy(path string, name, listedName ledger.ChunkName) error {
	s.renameMutex.Lock()
	defer s.renameMutex.Unlock()
	if err := s.renameFile(path, s.getChunkPath(name)); err != nil {
		return err
	}
	if name != listedName {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		index, _ := slices.BinarySearch(s.sealedFirsts, name.LastVersion+1)
		s.sealedFirsts = slices.Insert(s.sealedFirsts, index, name.LastVersion+1)
	}
	return nil
}
