package store

import "hubbard.example/ledgerkv/ledger"

// GetLastPrunableVersion returns the version through which neither a restart nor
// a catch-up from this store reads the ledger: that of the oldest retained base,
// or of the durable checkpoint if that is older.
func (s *Store) GetLastPrunableVersion() ledger.Version {
	durable := s.getDurableMetadata()
	// Without a checkpoint the version is 0.
	checkpoint, _ := s.options.Genesis.ParseNote(durable.CheckpointNote)
	return min(durable.retention.OldestBase.Version, checkpoint.Version)
}
