package chunkstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/transparency-dev/merkle/compact"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/lru"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

// Open opens the ledger in directory, or creates it with the genesis record.
//
// The ledger ends at the last valid record that continues the last sealed
// chunk; the caller replays or fetches the rest. Whatever Open keeps is durable
// when it returns. Missing or damaged older chunks do not fail Open; a directory
// of another ledger or format version does, and is left unchanged. So does a
// failed read of a file that Open would otherwise cut or move.
func Open(fs vfs.FS, directory string, genesis *ledger.Genesis) (*Store, error) {
	store := &Store{fs: fs, directory: fs.PathJoin(directory), genesis: genesis}
	store.summaries = lru.New[ledger.ChunkName, *chunkSummary](maxSummaryCacheBytes)
	store.indexPages = lru.New[ledger.Hash, []byte](maxIndexPageCacheBytes)
	store.subtreeHashes = lru.New[compact.NodeID, ledger.Hash](maxCachedSubtreeCount)
	store.boundaryTrees = lru.New[ledger.Version, ledger.Tree](maxCachedBoundaryCount)
	store.proofTrees = lru.New[ledger.Version, ledger.Tree](maxCachedProofTrees)
	if err := store.recoverLedger(); err != nil {
		return nil, errors.Join(fmt.Errorf("open ledger directory %s: %w", directory, err), store.closeFiles())
	}
	store.recoveredVersion = store.GetLastID().Version
	return store, nil
}

// GetRecoveredDamage returns an error for invalid bytes that Open has moved out of the ledger, other than a torn write, or nil.
func (s *Store) GetRecoveredDamage() error {
	return s.recoveredDamage
}

// recoverLedger runs before the Store is shared, so it needs no locks.
func (s *Store) recoverLedger() error {
	if err := s.genesis.Validate(); err != nil {
		return fmt.Errorf("validate genesis: %w", err)
	}
	if err := durable.CreateDirectory(s.fs, s.directory, directoryMode); err != nil {
		return err
	}
	sealed, unsealed, err := listChunks(s.fs, s.directory)
	if err != nil {
		return err
	}
	if err := s.checkOwnership(sealed, unsealed); err != nil {
		return err
	}
	s.setStart(s.genesis.GetFirstChunkHeader())
	if err := s.recoverStart(slices.Concat(sealed[:min(len(sealed), 1)], unsealed)); err != nil {
		return err
	}
	if len(sealed)+len(unsealed) == 0 && s.GetFirstLocalVersion() == s.genesis.GetFirstAvailableVersion() {
		// A new ledger may receive another history; one with a later start continues its own.
		// The file is optional, so its damage must not prevent a start.
		_ = s.fs.Remove(s.directory + prunedRootsSuffix)
		if err := s.fs.RemoveAll(s.directory + datadir.GapMarkerSuffix); err != nil {
			return err
		}
	}
	if sealed, err = s.detachChunks(sealed); err != nil {
		return err
	}
	if unsealed, err = s.detachChunks(unsealed); err != nil {
		return err
	}
	if err := s.fs.RemoveAll(s.directory + stagingSuffix); err != nil {
		return fmt.Errorf("remove temporary files: %w", err)
	}
	if sealed, unsealed, err = s.finishRenames(sealed, unsealed); err != nil {
		return err
	}
	sealed, unsealed, start, err := s.recoverEnd(sealed, unsealed)
	if err != nil {
		return err
	}
	if s.sealedFirsts, err = listRangeFirsts(s.start.GetFirstVersion(), sealed, start.GetFirstVersion()); err != nil {
		return err
	}
	if err := s.recoverUnsealedChunks(&start, unsealed); err != nil {
		return err
	}
	if err := s.removeOutdatedOpenIndex(); err != nil {
		return err
	}
	if err := s.AppendFrames(s.encodeGenesisFrame()); err != nil {
		return err
	}
	return s.Sync()
}

func (s *Store) encodeGenesisFrame() []byte {
	record := s.genesis.GetGenesisAt(ledger.GenesisID.Version).GetRecord()
	return record.AppendFrame(nil)
}

// checkOwnership fails if the newest chunks have another ledger ID or format, or
// the genesis record differs. With another chunk size, for example, recovery
// would take valid records for damage.
func (s *Store) checkOwnership(sealed, unsealed []ledger.ChunkName) error {
	for _, name := range slices.Concat(sealed[max(len(sealed)-1, 0):], unsealed) {
		_, err := s.readChunkHeader(name)
		if errors.Is(err, ledger.ErrForeignLedger) {
			damage, _ := errors.AsType[*DamageError](err)
			return fmt.Errorf("file %s: %w", name, damage.Err)
		} else if ignoreDamage(err) != nil {
			return err
		}
	}
	for _, names := range [][]ledger.ChunkName{sealed, unsealed} {
		if len(names) > 0 && names[0].FirstVersion == ledger.GenesisID.Version {
			return ignoreDamage(s.checkGenesisRecord(names[0]))
		}
	}
	return nil
}

func (s *Store) checkGenesisRecord(name ledger.ChunkName) error {
	file, err := s.openChunk(name)
	if err != nil {
		return err
	}
	defer closeReadOnly(file)
	reader, err := ledger.NewChunkReader(s.genesis, name.FirstVersion, file)
	if err != nil {
		return wrapChunkError(name, 0, err)
	}
	switch frame, err := reader.ReadFrame(); {
	case errors.Is(err, io.EOF):
		return nil
	case err != nil:
		return wrapChunkError(name, reader.GetOffset(), err)
	case !bytes.Equal(frame, s.encodeGenesisFrame()):
		return fmt.Errorf("file %s: %w: its genesis record differs from the configured parameters", name, ledger.ErrForeignLedger)
	}
	return nil
}

// finishRenames resolves the ".open" files before the end of the last sealed
// chunk. They remain when a crash persists only some of one Sync's renames.
func (s *Store) finishRenames(sealed, unsealed []ledger.ChunkName) (_, _ []ledger.ChunkName, err error) {
	for ; len(sealed) > 0 && len(unsealed) > 0 && unsealed[0].FirstVersion <= sealed[len(sealed)-1].LastVersion; unsealed = unsealed[1:] {
		name := unsealed[0]
		index, isRenamed := slices.BinarySearchFunc(sealed, name, func(left, right ledger.ChunkName) int {
			return cmp.Compare(left.FirstVersion, right.FirstVersion)
		})
		builder, hasFooter, err := s.replayChunk(name)
		switch {
		case ignoreInvalid(err) != nil:
		case !hasFooter:
			err = s.quarantineChunk(name)
		case isRenamed:
			err = s.fs.Remove(s.getChunkPath(name))
		default:
			sealed = slices.Insert(sealed, index, getSealedName(builder))
			err = s.renameFile(s.getChunkPath(name), s.getChunkPath(sealed[index]))
		}
		if err != nil {
			return nil, nil, fmt.Errorf("finish sealing chunk %s: %w", name, err)
		}
	}
	return sealed, unsealed, nil
}

// recoverSealedEnd returns the sealed chunks to keep and the state after them.
// That state comes from the next file's header or, failing that, from a replay
// of the last sealed chunk, which is quarantined if it is damaged too.
func (s *Store) recoverSealedEnd(sealed, unsealed []ledger.ChunkName) ([]ledger.ChunkName, ledger.ChunkHeader, error) {
	for ; len(sealed) > 0; sealed = sealed[:len(sealed)-1] {
		last := sealed[len(sealed)-1]
		if len(unsealed) > 0 && unsealed[0].FirstVersion == last.LastVersion+1 {
			if header, err := s.readSuccessorHeader(last, unsealed[0]); !isInvalid(err) {
				return sealed, header, err
			}
		}
		builder, _, err := s.replayChunk(last)
		if err == nil {
			return sealed, *builder.GetNextHeader(), nil
		}
		if isInvalid(err) {
			s.recoveredDamage, err = err, s.quarantineChunk(last)
		}
		if err != nil {
			return nil, ledger.ChunkHeader{}, err
		}
	}
	return nil, s.start, nil
}

// readSuccessorHeader returns the header of successor, unless an intact trailer of last contradicts it.
func (s *Store) readSuccessorHeader(last, successor ledger.ChunkName) (ledger.ChunkHeader, error) {
	header, err := s.readChunkHeader(successor)
	if err != nil {
		return header, err
	}
	view := s.newView(last)
	if err := s.openViewFile(view); err != nil {
		return header, ignoreDamage(err)
	}
	closeReadOnly(view.file)
	if root := header.Tree.GetRootHash(); root != view.endRoot {
		return header, wrapChunkError(successor, 0, fmt.Errorf("%w: starting root is %s, expected %s", ledger.ErrCorrupt, root, view.endRoot))
	}
	return header, nil
}

// listRangeFirsts returns the first version of each chunk and of each gap, from version next and before version end.
func listRangeFirsts(next ledger.Version, sealed []ledger.ChunkName, end ledger.Version) ([]ledger.Version, error) {
	firsts := make([]ledger.Version, 0, len(sealed))
	for index, name := range sealed {
		if name.FirstVersion < next {
			return nil, fmt.Errorf("%w: chunks %s and %s overlap; remove the one that other replicas lack",
				ledger.ErrCorrupt, sealed[index-1], name)
		}
		if name.FirstVersion > next {
			firsts = append(firsts, next)
		}
		firsts, next = append(firsts, name.FirstVersion), name.LastVersion+1
	}
	if next < end {
		firsts = append(firsts, next)
	}
	return firsts, nil
}

// recoverUnsealedChunks keeps the longest valid continuation of next.
//
// A file after a gap is quarantined. The gap may be a pending chunk that a
// power loss dropped on every replica; only the caller's replay can then refill
// it, and that requires the ledger to end before the gap.
func (s *Store) recoverUnsealedChunks(next *ledger.ChunkHeader, names []ledger.ChunkName) error {
	// next is nil once the open chunk is found.
	for ; next != nil && len(names) > 0 && names[0].FirstVersion == next.GetFirstVersion(); names = names[1:] {
		builder, hasFooter, replayErr := s.replayUnsealedChunk(names[0], next)
		if ignoreInvalid(replayErr) != nil {
			return replayErr
		}
		if builder == nil || *builder.GetHeader() != *next {
			if !errors.Is(replayErr, ledger.ErrTruncated) && !s.hasUnwrittenTail(names[0], 0) {
				s.recoveredDamage = cmp.Or(replayErr, s.recoveredDamage)
			}
			break
		}
		sizeBytes := builder.GetSize()
		next = nil
		if hasFooter {
			sizeBytes += ledger.GetChunkFooterSize(names[0].FirstVersion, builder.GetLastID().Version)
			next = builder.GetNextHeader()
		} else if replayErr != nil {
			// A full disk tears the last record, and pruning must then work without space for a copy of that fragment.
			isTorn := errors.Is(replayErr, ledger.ErrTruncated)
			if !isTorn && !s.hasUnwrittenTail(names[0], sizeBytes) {
				s.recoveredDamage = replayErr
			}
			if err := s.truncateChunk(names[0], sizeBytes, isTorn); err != nil {
				return err
			}
		}
		chunk, err := s.openUnsealedChunk(builder, sizeBytes)
		if err != nil {
			return err
		}
		s.setUnsealedLocked(append(s.unsealed, chunk))
	}
	for _, name := range names {
		if err := s.quarantineChunk(name); err != nil {
			return err
		}
	}
	if next == nil {
		return nil
	}
	return s.startChunkLocked(next)
}
