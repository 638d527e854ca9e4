package chunkstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

// Open ends the ledger at its last intact chunk, because a replay can refill only the end. If nobody can supply the next
// records, the ledger must continue after them instead. The file "<directory>.gap" then holds the header of the chunk at
// which it does so, until that chunk is sealed. Any versions between the last sealed file and that header are missing files.
//
// The methods that write the marker reopen the Store. No other call may be in progress, and after an
// error other than a rejected argument the caller closes the Store.

// recoverEnd is recoverSealedEnd, unless the gap marker follows the sealed chunks. It also returns the unsealed chunks to recover.
func (s *Store) recoverEnd(sealed, unsealed []ledger.ChunkName) (_, _ []ledger.ChunkName, next ledger.ChunkHeader, err error) {
	path := s.directory + datadir.GapMarkerSuffix
	next, isValid, err := s.readStartMarker(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, next, err
	}
	first := next.GetFirstVersion()
	if !isValid || first <= s.start.GetFirstVersion() || len(sealed) > 0 && first <= sealed[len(sealed)-1].LastVersion {
		if isValid {
			_ = s.fs.Remove(path) // The next Open repeats a failed removal.
		}
		sealed, next, err = s.recoverSealedEnd(sealed, unsealed)
		return sealed, unsealed, next, err
	}
	for ; err == nil && len(unsealed) > 0 && unsealed[0].FirstVersion < first; unsealed = unsealed[1:] {
		if s.hasNoRecord(unsealed[0]) {
			err = s.fs.Remove(s.getChunkPath(unsealed[0]))
		} else {
			err = s.quarantineChunk(unsealed[0])
		}
	}
	return sealed, unsealed, next, err
}

// hasNoRecord reports whether the file of an unsealed chunk has at most what Open writes into a new one.
func (s *Store) hasNoRecord(name ledger.ChunkName) bool {
	emptyBytes := ledger.GetChunkHeaderSize(name.FirstVersion)
	if name.FirstVersion == ledger.GenesisID.Version {
		emptyBytes += len(s.encodeGenesisFrame())
	}
	info, err := s.fs.Stat(s.getChunkPath(name))
	return err == nil && info.Size() <= int64(emptyBytes)
}

// IsOpenChunkEmpty reports whether the ledger has no record after its sealed chunks, other than the genesis record.
func (s *Store) IsOpenChunkEmpty() bool {
	return s.GetLastID().Version <= max(s.GetLastSealedVersion(), ledger.GenesisID.Version)
}

// reopen closes the files, calls change, and recovers the ledger from the result.
func (s *Store) reopen(change func() error) error {
	if err := s.Close(); err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	s.unsealed, s.terminalErr = nil, nil
	if err := s.recoverLedger(); err != nil {
		return err
	}
	s.recoveredVersion = s.GetLastID().Version
	return nil
}

func (s *Store) writeGapMarker(next *ledger.ChunkHeader) error {
	return durable.ReplaceFile(s.fs, s.directory+datadir.GapMarkerSuffix, s.EncodeChunkHeader(next))
}

// ContinueAfterGap continues the ledger at the chunk with header next, and quarantines the records of the open chunk.
// next is not authenticated, so the caller checks a later root.
func (s *Store) ContinueAfterGap(next *ledger.ChunkHeader) error {
	if last := s.GetLastID().Version; next.Tree.GetSize() <= last {
		return fmt.Errorf("%w: the chunk after the gap starts at version %d, and the ledger ends at %d", ledger.ErrCorrupt, next.GetFirstVersion(), last)
	}
	return s.reopen(func() error { return s.writeGapMarker(next) })
}

// ResumeQuarantinedChunk takes back an unsealed chunk that Open has quarantined after a gap, if it has the root of flushed.
// The ledger was durable through that version, so no replay refills the gap, and the root authenticates the chunk's header.
// It changes nothing if there is no such file, or if the open chunk has records.
func (s *Store) ResumeQuarantinedChunk(flushed ledger.Checkpoint) error {
	if !s.IsOpenChunkEmpty() {
		return nil
	}
	_, names, _ := listChunks(s.fs, s.directory+quarantineSuffix) // Without a listing, the peers supply the records.
	for _, name := range names {
		if name.FirstVersion <= s.GetLastSealedVersion() || name.FirstVersion > flushed.Version+1 {
			continue
		}
		path := s.fs.PathJoin(s.directory+quarantineSuffix, name.String())
		if header, hasRoot := s.findRootInFile(path, name, flushed); hasRoot {
			return s.reopen(func() error {
				if err := s.writeGapMarker(&header); err != nil {
					return err
				}
				return errors.Join(s.renameFile(path, s.getChunkPath(name)), durable.SyncDirectory(s.fs, s.directory))
			})
		}
	}
	return nil
}

// findRootInFile returns the header of the chunk at path, if its valid records include the root of expected.
func (s *Store) findRootInFile(path string, name ledger.ChunkName, expected ledger.Checkpoint) (_ ledger.ChunkHeader, hasRoot bool) {
	file, err := s.fs.Open(path)
	if err != nil {
		return ledger.ChunkHeader{}, false
	}
	defer closeReadOnly(file)
	reader, err := ledger.NewChunkReader(s.genesis, name.FirstVersion, file)
	if err != nil {
		return ledger.ChunkHeader{}, false
	}
	builder := reader.GetBuilder()
	for err == nil && builder.GetLastID().Version < expected.Version {
		_, err = reader.ReadFrame()
	}
	return *builder.GetHeader(), err == nil && builder.GetNextHeader().Tree.GetRootHash() == expected.Root
}

// AppendSealedChunk seals the open chunk with the remaining bytes of source, which is another replica's file name. The
// node's own records stay as they are. The new bytes are not authenticated, so the caller checks a later root.
// A malformed result changes nothing, unless next supplies the header of the later chunk at which the ledger continues.
func (s *Store) AppendSealedChunk(name ledger.ChunkName, source io.Reader, next *ledger.ChunkHeader) error {
	if err := s.Sync(); err != nil {
		return err
	}
	openName, last := s.unsealed[0].getOpenName(), s.GetLastID().Version
	if name.FirstVersion != openName.FirstVersion || name.LastVersion < last || next != nil && next.Tree.GetSize() < name.LastVersion {
		return fmt.Errorf("%w: chunk %s does not continue %s, which ends at version %d, or its successor does not follow it", ledger.ErrCorrupt, name, openName, last)
	}
	path, err := s.stageCompletedChunk(name, source)
	if err != nil {
		return err
	}
	if _, err = s.replayStagedChunk(path, name); err != nil && (next == nil || !s.mayInstallMalformedCopy(path, name, err)) {
		return errors.Join(fmt.Errorf("verify copy of chunk %s: %w", name, err), s.fs.Remove(path))
	}
	isMalformed := err != nil
	return s.reopen(func() error {
		// The file precedes the marker, so that a crash repeats the copy instead of leaving a gap.
		err := errors.Join(s.renameFile(path, s.getChunkPath(name)), durable.SyncDirectory(s.fs, s.directory))
		if err == nil && isMalformed {
			err = s.writeGapMarker(next)
		}
		if err != nil {
			return err
		}
		return s.fs.Remove(s.getChunkPath(openName))
	})
}

// stageCompletedChunk writes the bytes of the open chunk, and then the later bytes of source.
func (s *Store) stageCompletedChunk(name ledger.ChunkName, source io.Reader) (path string, _ error) {
	ownBytes := s.unsealed[0].builder.GetSize()
	if _, err := io.CopyN(io.Discard, source, ownBytes); errors.Is(err, io.EOF) {
		return "", fmt.Errorf("%w: copy of chunk %s has fewer than %d bytes", ledger.ErrTruncated, name, ownBytes)
	} else if err != nil {
		return "", err
	}
	own := io.NewSectionReader(s.unsealed[0].file, 0, ownBytes)
	return s.writeSiblingFile(stagingSuffix, name.String(), io.LimitReader(io.MultiReader(own, source), s.getMaxChunkBytes(name.FirstVersion)))
}

// mayInstallMalformedCopy takes the error of replayStagedChunk. A failed read says nothing about the bytes
// at path, and a file that has reached the size limit was cut off there, with the loss of its index.
func (s *Store) mayInstallMalformedCopy(path string, name ledger.ChunkName, replayErr error) bool {
	info, err := s.fs.Stat(path)
	return errors.Is(replayErr, ErrInvalidCopy) && !iofault.IsDeviceError(replayErr) && err == nil && info.Size() < s.getMaxChunkBytes(name.FirstVersion)
}

// ReadUnauthenticatedHeader returns the header of the local chunk that starts at first, for a peer that continues there.
func (s *Store) ReadUnauthenticatedHeader(first ledger.Version) (ledger.ChunkHeader, error) {
	view, err := s.locateChunk(first)
	if err != nil || view.name.FirstVersion != first {
		return ledger.ChunkHeader{}, fmt.Errorf("chunk with first version %d is %w", first, ErrNotFound)
	}
	if view.name.IsSealed() {
		return s.readChunkHeader(view.name)
	}
	return view.summary.header, nil
}

// FindAbsentVersions returns the versions around version of which the ledger in directory has no file, from the names and
// sizes of its files. It changes nothing, so a catch-up may have the ledger open. It fails if any file may hold version.
func FindAbsentVersions(fileSystem vfs.FS, directory string, genesis *ledger.Genesis, version ledger.Version) (VersionRange, error) {
	s := &Store{fs: fileSystem, directory: directory, genesis: genesis}
	if names, err := fileSystem.List(directory + detachedSuffix); len(names) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return VersionRange{}, errors.Join(fmt.Errorf("a detached file may hold version %d", version), err)
	}
	sealed, unsealed, err := listChunks(fileSystem, directory)
	if err != nil {
		return VersionRange{}, err
	}
	absent := VersionRange{First: genesis.GetFirstAvailableVersion(), Last: math.MaxUint64}
	for _, name := range slices.Concat(sealed, slices.DeleteFunc(unsealed, s.hasNoRecord)) {
		switch {
		case name.FirstVersion > version:
			absent.Last = min(absent.Last, name.FirstVersion-1)
		case name.IsSealed() && name.LastVersion < version:
			absent.First = max(absent.First, name.LastVersion+1)
		default:
			return VersionRange{}, fmt.Errorf("chunk %s may hold version %d", name, version)
		}
	}
	return absent, nil
}
