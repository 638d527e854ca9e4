package chunkstore

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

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

// FindSealedChunk returns the range of ListSealedChunks that holds version, if there is one.
func (s *Store) FindSealedChunk(version ledger.Version) (ledger.ChunkName, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findSealedChunkLocked(version)
}

func (s *Store) findSealedChunkLocked(version ledger.Version) (ledger.ChunkName, bool) {
	if version < s.start.GetFirstVersion() || version >= s.unsealed[0].getOpenName().FirstVersion {
		return ledger.ChunkName{}, false
	}
	count, _ := slices.BinarySearch(s.sealedFirsts, version+1)
	return s.getSealedNameLocked(count - 1), true
}

func (s *Store) getSealedNameLocked(index int) ledger.ChunkName {
	next := s.unsealed[0].getOpenName().FirstVersion
	if index+1 < len(s.sealedFirsts) {
		next = s.sealedFirsts[index+1]
	}
	return ledger.ChunkName{FirstVersion: s.sealedFirsts[index], LastVersion: next - 1}
}

// CountSealedChunks returns the length of ListSealedChunks.
func (s *Store) CountSealedChunks() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.sealedFirsts)
}

// GetLastSealedVersion returns the version before the unsealed chunks.
func (s *Store) GetLastSealedVersion() ledger.Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unsealed[0].getOpenName().FirstVersion - 1
}
