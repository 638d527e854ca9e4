package chunkstore

import (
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
