package store

import (
	"bytes"
	"fmt"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/ledger"
)

// inheritedRowCostBytes is the memory of a memtable row besides its key and value.
const inheritedRowCostBytes = 96

// InheritFrom gives a store at its genesis the request table and the term rows
// of parent, which is at a flush point and accepts no entry afterwards. It calls
// flush, which makes the next entry a flush point, whenever the memtable is full.
// With retiresClients, no inherited client executes another request.
func (s *Store) InheritFrom(parent *Store, retiresClients bool, flush func() error) error {
	if position := parent.GetPosition(); position.Log.Index != parent.GetDurableIndex() {
		return fmt.Errorf("inherit from the store at log index %d: its durable index is %d", position.Log.Index, parent.GetDurableIndex())
	}
	lastTerm := versionRange{first: parent.applied.termFirstVersion, last: parent.applied.LastID.Version}
	s.active.rows[string(encodeTermKey(parent.applied.LastID.Term))] = lastTerm.encodeRow()
	var pendingBytes int
	for _, space := range []keyspace{keyspaceTerms, keyspaceInactive} {
		if err := parent.database.scanKeyspace(parent.database.DB, space, func(key, value []byte) error {
			if space == keyspaceInactive && retiresClients {
				inactive, err := requesttable.DecodeInactiveClient(value)
				if err != nil {
					return err
				}
				value = inactive.RetireClient().Encode()
			}
			s.active.rows[string(space.encodeKey(key))] = bytes.Clone(value)
			if pendingBytes += inheritedRowCostBytes + len(key) + len(value); pendingBytes < s.options.FlushBytes {
				return nil
			}
			pendingBytes = 0
			return flush()
		}); err != nil {
			return fmt.Errorf("inherit keyspace %d: %w", space, err)
		}
	}
	// The table comes last, since a client that it deactivates replaces an inherited row.
	s.requests = parent.requests
	if retiresClients {
		s.requests.RetireClients()
	}
	s.requests.ResetPages()
	return nil
}

// getAncestorStatus is GetTransactionStatus for an ID of an ancestor ledger.
// It is committed if the restored state reflects it.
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
		return transaction.StatusInvalid, s.database.reportIfInvalid(err)
	}
	return transaction.StatusCommitted, nil
}

// IsRestoreComplete reports whether p follows everything that the ledger of genesis took from its parent.
func (p Position) IsRestoreComplete(genesis *ledger.Genesis) bool {
	return genesis.Parent == nil || p.Log.Term > genesis.Parent.FirstTerm
}
