package chunkstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

// detachedSuffix names the sibling directory of chunks that precede the local
// ledger and wait for a comparison with the archive.
const detachedSuffix = datadir.DetachedSuffix

// detachChunks moves the chunks before the start out of the ledger directory, and returns the others.
func (s *Store) detachChunks(names []ledger.ChunkName) ([]ledger.ChunkName, error) {
	for ; len(names) > 0 && names[0].FirstVersion < s.start.GetFirstVersion(); names = names[1:] {
		if err := s.moveChunkToSibling(names[0], detachedSuffix); err != nil {
			return nil, err
		}
	}
	return names, nil
}

// ListDetachedChunks returns the files that DeferChunksBefore or Prune left.
func (s *Store) ListDetachedChunks() ([]ledger.ChunkName, error) {
	sealed, unsealed, err := listChunks(s.fs, s.directory+detachedSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return append(sealed, unsealed...), err
}

type detachedFileKey struct {
	name  ledger.ChunkName
	stamp fileStamp
}

// findDetachedLastVersion returns the last version of a file of ListDetachedChunks, and at least name.FirstVersion.
// An unsealed file ends at the record before the first invalid or unreadable one. It is replayed once while it is unchanged.
func (s *Store) findDetachedLastVersion(name ledger.ChunkName) ledger.Version {
	if name.IsSealed() {
		return name.LastVersion
	}
	key := detachedFileKey{name, s.readPathStamp(s.GetDetachedPath(name))}
	if last, isCached := s.detachedLastVersions.Load(key); isCached {
		return last.(ledger.Version)
	}
	last := name.FirstVersion
	file, err := s.OpenDetachedChunk(name)
	if err != nil {
		return last
	}
	defer closeReadOnly(file)
	builder, _, err := s.replayStream(name, file)
	if builder != nil {
		last = max(last, builder.GetLastID().Version)
	}
	if ignoreInvalid(err) == nil {
		s.detachedLastVersions.Store(key, last)
	}
	return last
}

// OpenDetachedChunk opens a file of ListDetachedChunks. The caller closes it.
func (s *Store) OpenDetachedChunk(name ledger.ChunkName) (vfs.File, error) {
	return s.fs.Open(s.GetDetachedPath(name))
}

// PrependDetachedChunk is PrependChunk for a copy of the detached chunk that ends at GetLastDeferredVersion.
func (s *Store) PrependDetachedChunk() error {
	names, err := s.ListDetachedChunks()
	if err != nil {
		return err
	}
	last := s.GetLastDeferredVersion()
	index := slices.IndexFunc(names, func(name ledger.ChunkName) bool { return name.LastVersion == last })
	if index < 0 {
		return fmt.Errorf("detached chunk with last version %d is %w", last, ErrNotFound)
	}
	file, err := s.OpenDetachedChunk(names[index])
	if err != nil {
		return err
	}
	defer closeReadOnly(file)
	return s.PrependChunk(names[index], file)
}

// RemoveDetachedChunk deletes a file of ListDetachedChunks.
func (s *Store) RemoveDetachedChunk(name ledger.ChunkName) error {
	return s.fs.Remove(s.GetDetachedPath(name))
}

// GetDetachedPath returns the path of a file of ListDetachedChunks.
func (s *Store) GetDetachedPath(name ledger.ChunkName) string {
	return s.fs.PathJoin(s.directory+detachedSuffix, name.String())
}
