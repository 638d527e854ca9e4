package chunkstore

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/ledger"
)

// detachedSuffix names the sibling directory of chunks that precede the local
// ledger and wait for a comparison with the archive.
const detachedSuffix = ".detached"

// detachChunks moves the chunks before the start out of the ledger directory, and returns the others.
func (s *Store) detachChunks(names []ledger.ChunkName) ([]ledger.ChunkName, error) {
	for ; len(names) > 0 && names[0].FirstVersion < s.start.GetFirstVersion(); names = names[1:] {
		if err := s.moveChunkToSibling(names[0], detachedSuffix); err != nil {
			return nil, err
		}
	}
	return names, nil
}

// ListDetachedChunks returns the files that DeferChunksBefore or an interrupted Prune left.
func (s *Store) ListDetachedChunks() ([]ledger.ChunkName, error) {
	sealed, unsealed, err := listChunks(s.fs, s.directory+detachedSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return append(sealed, unsealed...), err
}

// OpenDetachedChunk opens a file of ListDetachedChunks. The caller closes it.
func (s *Store) OpenDetachedChunk(name ledger.ChunkName) (vfs.File, error) {
	return s.fs.Open(s.GetDetachedPath(name))
}

// RemoveDetachedChunk deletes a file of ListDetachedChunks.
func (s *Store) RemoveDetachedChunk(name ledger.ChunkName) error {
	return s.fs.Remove(s.GetDetachedPath(name))
}

// GetDetachedPath returns the path of a file of ListDetachedChunks.
func (s *Store) GetDetachedPath(name ledger.ChunkName) string {
	return s.fs.PathJoin(s.directory+detachedSuffix, name.String())
}
