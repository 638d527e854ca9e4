package chunkstore

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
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

// minFrameBytes is the size of a frame with only a kind, a term, a version and a time.
const minFrameBytes = ledger.FrameHeaderBytes + 4

// detachedExtent describes a file of ListDetachedChunks.
type detachedExtent struct {
	// lastVersion precedes the first invalid or unreadable record of an unsealed file. It is at least the first version of the name.
	lastVersion ledger.Version
	// maxVersion bounds the records that may follow that one, by the number of remaining bytes. Without any, it is lastVersion.
	maxVersion ledger.Version
}

// findDetachedExtent replays an unsealed file once while it is unchanged.
func (s *Store) findDetachedExtent(name ledger.ChunkName) detachedExtent {
	if name.IsSealed() {
		return detachedExtent{name.LastVersion, name.LastVersion}
	}
	key := detachedFileKey{name, s.readPathStamp(s.GetDetachedPath(name))}
	if extent, isCached := s.detachedExtents.Load(key); isCached {
		return extent.(detachedExtent)
	}
	var builder *ledger.ChunkBuilder
	file, err := s.OpenDetachedChunk(name)
	if err == nil {
		defer closeReadOnly(file)
		builder, _, err = s.replayStream(name, file)
	}
	last, remainingBytes := name.FirstVersion, key.stamp.sizeBytes
	if builder != nil {
		last = max(last, builder.GetLastID().Version)
	}
	if damage, isDamaged := errors.AsType[*DamageError](err); isDamaged {
		remainingBytes = max(remainingBytes-damage.Offset, 0)
	}
	extent := detachedExtent{last, last}
	switch {
	case err == nil || errors.Is(err, fs.ErrNotExist):
	case key.stamp == fileStamp{}: // The size is unknown.
		extent.maxVersion = math.MaxUint64
	default:
		extent.maxVersion += ledger.Version(remainingBytes / minFrameBytes)
	}
	if ignoreInvalid(err) == nil && key.stamp != (fileStamp{}) {
		s.detachedExtents.Store(key, extent)
	}
	return extent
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
