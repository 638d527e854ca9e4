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
// at first. A copy may cover any part of a run of missing files; the rest stays
// listed. If damage to a later chunk prevents its authentication, a well-formed
// copy is installed, and VerifyChunk decides once that chunk is repaired.
// A rejected copy changes nothing, and its error is not a *DamageError.
func (s *Store) ReplaceChunk(first ledger.Version, source io.Reader) error {
	return s.replaceChunk(first, source, nil)
}

// ChunkOpener streams the sealed chunk that starts at first.
type ChunkOpener func(first ledger.Version) (io.ReadCloser, error)

// ReplaceChunkFromArchive is ReplaceChunk for a source that may hold another history. It installs only a copy that
// the local Merkle tree authenticates. openSuccessor supplies the later chunks of that proof if local ones are damaged.
func (s *Store) ReplaceChunkFromArchive(first ledger.Version, source io.Reader, openSuccessor ChunkOpener) error {
	return s.replaceChunk(first, source, openSuccessor)
}

// CheckReplaceable returns ErrNotReplaceable if the inode of the sealed chunk that starts at first is inaccessible.
func (s *Store) CheckReplaceable(first ledger.Version) error {
	name, err := s.findSealedChunk(first)
	if err != nil {
		return err
	}
	if _, err := s.fs.Stat(s.getChunkPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s", ErrNotReplaceable, err.Error())
	}
	return nil
}

func (s *Store) replaceChunk(first ledger.Version, source io.Reader, openSuccessor ChunkOpener) error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	listedName, err := s.findReplaceableRange(first)
	if err != nil {
		return err
	}
	path, err := s.writeSiblingFile(stagingSuffix, listedName.String(), io.LimitReader(source, s.getMaxChunkBytes(first)))
	if err != nil {
		return err
	}
	name, err := s.verifyCopy(path, listedName, openSuccessor)
	if err != nil {
		return errors.Join(fmt.Errorf("verify copy of chunk %s: %w", listedName, err), s.fs.Remove(path))
	}
	if err := s.installCopy(path, name, listedName); err != nil {
		return err
	}
	return durable.SyncDirectory(s.fs, s.directory)
}

// findReplaceableRange returns the sealed chunk that starts at first, or the rest of the run of missing files that holds first.
func (s *Store) findReplaceableRange(first ledger.Version) (ledger.ChunkName, error) {
	if name, exists := s.FindSealedChunk(first); exists && name.FirstVersion < first {
		if _, err := s.fs.Stat(s.getChunkPath(name)); errors.Is(err, fs.ErrNotExist) {
			return ledger.ChunkName{FirstVersion: first, LastVersion: name.LastVersion}, nil
		}
	}
	return s.findSealedChunk(first)
}

// getMaxChunkBytes returns a size above that of any valid chunk that starts at first. A restore may have changed the chunk size.
func (s *Store) getMaxChunkBytes(first ledger.Version) int64 {
	return s.genesis.GetGenesisAt(first).ChunkSizeBytes + 2*ledger.MaxRecordBytes
}

// verifyCopy returns the name of the chunk at path. Unless openSuccessor is nil, it requires authentication.
func (s *Store) verifyCopy(path string, listedName ledger.ChunkName, openSuccessor ChunkOpener) (ledger.ChunkName, error) {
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
	case openSuccessor != nil:
		if err := s.authenticateTree(builder.GetNextHeader().Tree, openSuccessor); err != nil {
			return name, err
		}
	}
	if name != listedName {
		return name, nil // Its successor is missing.
	}
	if err := s.authenticateChunk(builder, newCopyError); !isDamage(err) {
		return name, err
	}
	return name, s.compareProvablePrefix(builder)
}

// compareProvablePrefix takes a copy that a damaged later chunk keeps from being authenticated as a whole. It compares the
// longest prefix that the other chunks do prove, which covers every record that a read of the present file could return.
func (s *Store) compareProvablePrefix(builder *ledger.ChunkBuilder) error {
	end := &builder.GetNextHeader().Tree
	for size := end.GetSize(); size >= builder.GetHeader().GetFirstVersion(); size &= size - 1 {
		expected, err := s.getBoundaryTree(size)
		if isDamage(err) {
			continue
		}
		if actual := end.GetPrefix(size); err == nil && actual != expected {
			err = newCopyError(0, newHashError(1, size, actual.GetRootHash(), expected.GetRootHash()))
		}
		return err
	}
	return nil
}

// KeepOriginalChunk links the file of the sealed chunk that starts at first into the quarantine directory, if there is one.
// It precedes a ReplaceChunk with a copy that no node can authenticate.
func (s *Store) KeepOriginalChunk(first ledger.Version) error {
	name, err := s.findReplaceableRange(first)
	if err != nil {
		return err
	}
	path, err := s.createSiblingPath(quarantineSuffix, name.String())
	if err == nil {
		err = s.fs.Link(s.getChunkPath(name), path)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("keep the original of chunk %s: %w", name, err)
	}
	return durable.SyncDirectory(s.fs, s.directory+quarantineSuffix)
}

// authenticateTree fails unless tree is a prefix of the local Merkle tree. It extends
// tree by the chunks of openSuccessor up to the first boundary that the local files prove.
func (s *Store) authenticateTree(tree ledger.Tree, openSuccessor ChunkOpener) error {
	var prefixes []ledger.Tree
	expected, err := s.getBoundaryTree(tree.GetSize())
	for isDamage(err) {
		prefixes = append(prefixes, tree)
		if tree, err = s.extendTree(tree, openSuccessor); err != nil {
			return err
		}
		expected, err = s.getBoundaryTree(tree.GetSize())
	}
	if err != nil {
		return err
	} else if tree != expected {
		return newCopyError(0, newHashError(1, tree.GetSize(), tree.GetRootHash(), expected.GetRootHash()))
	}
	// The cache keeps each copy in a run of missing files from reading the rest of the run.
	for _, prefix := range slices.Backward(prefixes) {
		s.boundaryTrees.Put(prefix.GetSize(), prefix, 1)
	}
	return nil
}

// extendTree returns tree with the records of the next chunk of openSuccessor.
func (s *Store) extendTree(tree ledger.Tree, openSuccessor ChunkOpener) (ledger.Tree, error) {
	first := tree.GetSize() + 1
	stream, err := openSuccessor(first)
	if err != nil {
		return tree, err
	}
	defer stream.Close()
	builder, hasFooter, err := s.replayCopy(ledger.ChunkName{FirstVersion: first}, io.LimitReader(stream, s.getMaxChunkBytes(first)))
	if err != nil {
		return tree, err
	}
	if last := builder.GetLastID().Version; !hasFooter || last < first || last > s.GetLastSealedVersion() || builder.GetHeader().Tree != tree {
		return tree, newCopyError(0, fmt.Errorf("%w: versions %d to %d are not a sealed chunk of this ledger that extends the copy", ledger.ErrCorrupt, first, last))
	}
	return builder.GetNextHeader().Tree, nil
}

func (s *Store) installCopy(path string, name, listedName ledger.ChunkName) error {
	s.renameMutex.Lock()
	defer s.renameMutex.Unlock()
	if err := s.renameFile(path, s.getChunkPath(name)); err != nil {
		return err
	}
	s.summaries.Remove(name)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, isListed := slices.BinarySearch(s.sealedFirsts, name.FirstVersion); !isListed {
		s.sealedFirsts = slices.Insert(s.sealedFirsts, index, name.FirstVersion)
	}
	if name != listedName {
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
