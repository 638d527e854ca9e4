package store

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// StartLedger applies the genesis record of a ledger that continues this store's,
// and makes the result its only base. root is the tree root at that record. Keys,
// tombstones, terms and request outcomes stay; the members and the checkpoint do not.
// No other call may be in progress, and every flush must be written.
func (s *Store) StartLedger(genesis *ledger.Genesis, root ledger.Hash) error {
	next, id := s.applied, genesis.GetID()
	if link := genesis.Parent; genesis.GetContinuedGenesis() == nil || link.LedgerID != s.options.Genesis.LedgerID ||
		link.TransactionID != next.LastID || link.StateDigest != next.Digest.String() {
		return fmt.Errorf("%w: ledger %s does not continue ledger %s at %s with state digest %s",
			ErrDiverged, genesis.LedgerID, s.options.Genesis.LedgerID, next.LastID, next.Digest)
	}
	rekeyer, err := s.prepareRekeying(genesis.GetClusterVersion())
	if err != nil {
		return err
	}
	s.rekeyRequestsLocked(rekeyer)
	s.active.Rows[string(encodeTermKey(next.LastID.Term))] = versionRange{first: next.termFirstVersion, last: next.LastID.Version}.encodeRow()
	next.Log = cluster.LogPosition{Term: id.Term, Index: next.Log.Index + 1}
	next.LastID, next.termFirstVersion, next.LastTransaction = id, id.Version, id.Version
	next.Time, next.ClusterVersion = genesis.CreatedAt, genesis.GetClusterVersion()
	next.CheckpointNote, next.Chain, next.PendingMembership = nil, nil, nil
	s.applied, s.options.Genesis = next, genesis

	flush := s.freezeMemtable(false)
	// No file of the parent is retained, not even a spare delta: each names the parent's ledger ID.
	base := snapshot.Point{Index: next.Log.Index, Version: id.Version}
	s.lastFlush.retention.NewestBase, s.lastFlush.retention.OldestBase, s.options.SpareDeltaBytes = base, base, 1
	flush.metadata = s.lastFlush
	return s.WriteFlush(flush, root)
}

// GetGenesis returns the genesis of the last applied record's ledger.
func (s *Store) GetGenesis() *ledger.Genesis {
	return s.options.Genesis
}

// GetDataDirectory returns Options.DataDirectory.
func (s *Store) GetDataDirectory() string {
	return s.options.DataDirectory
}

// getAncestorStatus is GetTransactionStatus for an ID of the parent that release
// 0.1.0 copied. It is committed if the copied state reflects it.
func (s *Store) getAncestorStatus(id ledger.TransactionID) (transaction.Status, error) {
	if !s.GetPosition().IsRestoreComplete(s.options.Genesis) {
		return transaction.StatusUnknown, nil
	}
	value, err := s.readRow(encodeTermKey(id.Term), func() bool { return false })
	if err != nil || value == nil {
		return transaction.StatusInvalid, err
	}
	versions, err := decodeVersionRange(value)
	if err != nil || !versions.containsVersion(id.Version) {
		return transaction.StatusInvalid, s.reportIfInvalid(err)
	}
	return transaction.StatusCommitted, nil
}

// IsRestoreComplete reports whether p follows everything that the ledger of genesis took from its parent.
func (p Position) IsRestoreComplete(genesis *ledger.Genesis) bool {
	return genesis.Parent == nil || p.Log.Term > genesis.Parent.FirstTerm
}
