package chunkstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/ledger"
)

// EvictChunk removes the sealed chunk that starts at first from the page cache, if it is local.
func (s *Store) EvictChunk(first ledger.Version) {
	if _, file, err := s.openLocalSealedChunk(first); err == nil {
		host.EvictPages(file.Fd(), 0, 0)
		closeReadOnly(file)
	}
}

// PrefetchFrames starts to read sizeBytes of the local chunk from about version on. Without
// it, a sequential reader of a cold chunk waits for the disk once per block. A read reports any error.
func (s *Store) PrefetchFrames(version ledger.Version, sizeBytes int64) {
	view, err := s.openLocalView(version)
	if err != nil {
		return
	}
	defer closeReadOnly(view.file)
	if version > view.lastVersion {
		return
	}
	block, err := view.readBlock(version)
	first, last := max(getBlockFirstVersion(version), view.name.FirstVersion), min(getBlockLastVersion(version), view.lastVersion)
	next := ledger.BlockEntry{Offset: uint32(view.framesEnd)}
	if err == nil && last < view.lastVersion {
		next, err = view.readBlock(last + 1)
	}
	if err == nil {
		offset := int64(block.Offset) + int64(next.Offset-block.Offset)*int64(version-first)/int64(last+1-first)
		host.PrefetchPages(view.file.(vfs.File).Fd(), offset, sizeBytes)
	}
}
