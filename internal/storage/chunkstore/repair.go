package chunkstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/ledger"
)

// ReplaceChunk installs another replica's copy of the sealed chunk that starts
// at first. A copy may cover the start of a run of missing files; the rest stays
// listed. If damage to a later chunk prevents its authentication, a well-formed
// copy is installed, and VerifyChunk decides once that chunk is repaired.
// A rejected copy changes nothing, and its error is not a *DamageError.
func (s *Store) ReplaceChunk(first ledger.Version, source io.Reader) error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	listedName, err := s.findSealedChunk(first)
	if err != nil {
		return err
	}
	path, err := s.writeSiblingFile(stagingSuffix, listedName.String(), io.LimitReader(source, s.getMaxChunkBytes(first)))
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

// getMaxChunkBytes returns a size above that of any valid chunk that starts at first. A restore may have changed the chunk size.
func (s *Store) getMaxChunkBytes(first ledger.Version) int64 {
	return s.genesis.GetGenesisAt(first).ChunkSizeBytes + 2*ledger.MaxRecordBytes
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
	builder, hasFooter, err := s.replayCopy(expectedName, file)
	if err != nil {
		return ledger.ChunkName{}, err
	}
	name := getSealedName(builder)
	switch {
	case !hasFooter:
		return name, fmt.Errorf("%w: copy ends after version %d without a footer", ledger.ErrTruncated, name.LastVersion)
	case name.LastVersion > listedName.LastVersion:
		return name, fmt.Errorf("%w: last version is %d, expected at most %d", ledger.ErrCorrupt, name.LastVersion, listedName.LastVersion)
	case name != listedName:
		return name, nil // Its successor is missing.
	}
	return name, ignoreDamage(s.authenticateChunk(builder, newCopyError))
}

func (s *Store) installCopy(path string, name, listedName ledger.ChunkName) error {
	s.renameMutex.Lock()
	defer s.renameMutex.Unlock()
	if err := s.renameFile(path, s.getChunkPath(name)); err != nil {
		return err
	}
	s.summaries.Remove(name)
	if name != listedName {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		index, _ := slices.BinarySearch(s.sealedFirsts, name.LastVersion+1)
		s.sealedFirsts = slices.Insert(s.sealedFirsts, index, name.LastVersion+1)
	}
	return nil
}

func (s *Store) recordUnsealedDamage(name ledger.ChunkName, offset int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, chunk := range s.unsealed {
		if chunk.getOpenName() == name {
			chunk.damagedOffset = min(cmp.Or(chunk.damagedOffset, offset), offset)
		}
	}
}

// truncateAlteredRecords follows the last Sync. It cuts records that were altered with
// valid checksums from the open chunk, because the next Open would build its tree from them.
func (s *Store) truncateAlteredRecords() error {
	s.mutex.Lock()
	chunk := *s.getOpenChunkLocked()
	s.mutex.Unlock()
	if chunk.damagedOffset == 0 {
		return nil
	}
	if err := s.removeOpenIndex(); err != nil {
		return err
	}
	stored, _, err := s.replayChunk(chunk.getOpenName())
	if err != nil || *stored.GetNextHeader() == *chunk.builder.GetNextHeader() || stored.GetSize() <= chunk.damagedOffset {
		return ignoreDamage(err)
	}
	return s.truncateChunk(chunk.getOpenName(), chunk.damagedOffset, false)
}
