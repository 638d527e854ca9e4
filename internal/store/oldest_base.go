package store

import "hubbard.example/ledgerkv/ledger"

// GetOldestBaseVersion returns the version of the oldest retained base, or 0.
// Catch-up from this store needs no earlier ledger record.
func (s *Store) GetOldestBaseVersion() ledger.Version {
	return s.getDurableMetadata().retention.OldestBase.Version
}
