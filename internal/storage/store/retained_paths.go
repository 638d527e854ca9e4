package store

import "hubbard.example/ledgerkv/internal/storage/datadir"

// RetainedPaths names the files and directories that can keep a table on disk after the store has replaced it.
type RetainedPaths struct {
	// Scrubbed is freed by DiscardDigestPass, Hashed by the end of each StateReader, and Pinned by the end of each Pin.
	Scrubbed, Hashed, Pinned []string
}

// ListRetainedPaths may name paths that do not exist.
func (s *Store) ListRetainedPaths() (RetainedPaths, error) {
	retained := RetainedPaths{
		Scrubbed: []string{s.options.getPath(datadir.ScrubbedStateDirectoryName)},
		Hashed:   []string{s.options.getPath(datadir.HashedStatesDirectoryName), s.options.getPath(readersDirectoryName)},
	}
	names, err := s.snapshots.ListExpiredNames()
	for _, name := range names {
		retained.Pinned = append(retained.Pinned, s.snapshots.GetPath(name))
	}
	return retained, err
}

// GetOpenRetainedBytes estimates the replaced tables that only the descriptors of views keep on disk.
func (s *Store) GetOpenRetainedBytes() uint64 {
	return s.GetMetrics().ObsoleteBytes + uint64(s.scanStateBytes.Load())
}

// DiscardDigestPass frees the files of an interrupted ResumeDigestVerification, whose cursor then starts a new pass.
func (s *Store) DiscardDigestPass() error {
	s.scrubMutex.Lock()
	defer s.scrubMutex.Unlock()
	return s.options.FS.RemoveAll(s.options.getPath(datadir.ScrubbedStateDirectoryName))
}
