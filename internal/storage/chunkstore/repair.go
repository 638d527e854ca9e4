package chunkstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/ledger"
)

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
