package store

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// CheckKeyUnchanged reports whether key has no applied write after version. It reads
// only the memtables, so isKnown is false if some of the writes after version have left them.
func (s *Store) CheckKeyUnchanged(key []byte, version ledger.Version) (isUnchanged, isKnown bool) {
	state := s.visible.Load()
	if version >= state.LastID.Version {
		return true, true
	}
	if version < state.GetBaseVersion() {
		return false, false
	}
	_, isChanged := state.FindEntryAfter(key, version)
	return !isChanged, true
}

// GetActiveOutcome is GetOutcome for a client that is in memory. It never waits, and reports false while an entry is being applied.
func (s *Store) GetActiveOutcome(client []byte, number uint64) (_ transaction.RequestState, _ transaction.Outcome, found bool) {
	// An outcome of a legacy session can be on disk although the session is in memory.
	if transaction.IsLegacySessionKey(client) || s.checkUsable() != nil || !s.mutex.TryRLock() {
		return 0, transaction.Outcome{}, false
	}
	defer s.mutex.RUnlock()
	return s.requests.GetOutcome(client, number)
}

// IsAuthenticated reports whether a hash tree covers every stored row, which is false while a table from before release 0.2.0 remains.
func (s *Store) IsAuthenticated() bool {
	return s.database.HasHashTrees()
}
