package store

import (
	"errors"
	"math"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/ledger"
)

// prepareRekeying reads the inactive clients if next is the first cluster version with sessions, and otherwise
// returns nil. It changes nothing. The caller passes the result to rekeyRequestsLocked with the same entry.
func (s *Store) prepareRekeying(next ledger.ClusterVersion) (*requesttable.Rekeyer, error) {
	if s.applied.ClusterVersion >= ledger.ClusterVersion3 || next < ledger.ClusterVersion3 {
		return nil, nil
	}
	principals, err := s.ScanItems(transaction.ScanRange{Prefix: []byte(transaction.PrincipalKeyPrefix), Limit: math.MaxInt, MaxBytes: math.MaxInt})
	var names []string
	for _, item := range principals.Items {
		names = append(names, string(item.Key[len(transaction.PrincipalKeyPrefix):]))
	}
	rekeyer, expiry := requesttable.NewRekeyer(names), s.applied.Expiry
	// The memtables come first: one that is flushed meanwhile is then in the view.
	s.mutex.RLock()
	memtables := append(slices.Clone(s.frozen), s.active)
	s.mutex.RUnlock()
	prefix := string(keyspaceInactive.encodeKey(nil))
	for _, table := range memtables {
		for rowKey, value := range table.Rows {
			if name, isClient := strings.CutPrefix(rowKey, prefix); isClient && !expiry.isRowExpired(keyspaceInactive, []byte(name), value) {
				err = errors.Join(err, rekeyer.AddRow([]byte(name), value))
			}
		}
	}
	return rekeyer, errors.Join(err, s.readAtOnePosition(func(_ *visibleState, view *engine.View) error {
		return expiry.scanUnexpiredRows(view, keyspaceInactive, engine.KeyRange{}, func() {}, func(name, value []byte) error {
			return engine.MarkDamage(rekeyer.AddRow(name, value))
		})
	}))
}

// rekeyRequestsLocked does nothing if rekeyer is nil.
func (s *Store) rekeyRequestsLocked(rekeyer *requesttable.Rekeyer) {
	if rekeyer != nil {
		rekeyer.AddActiveClients(s.requests)
		rekeyer.StoreRows(s.requests, s.storeInactiveLocked)
	}
}
