package continuation

import (
	"maps"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// PrincipalChange describes a principal that a discarded transaction changed.
type PrincipalChange struct {
	Name string `json:"name"`
	// TransactionID is the last such transaction.
	TransactionID ledger.TransactionID `json:"transaction_id"`
	IsRevoked     bool                 `json:"revoked"`
	// IsReduced is set if the new ledger starts with a record that revokes the principal, or removes rights or credentials.
	IsReduced bool `json:"reduced"`
	// NeedsCredential is set if the principal is not revoked, and has lost all of its credentials.
	NeedsCredential bool `json:"needs_credential"`

	// record is the intersection of the principal's records.
	record access.Record
}

// DiscardedPrincipals collects, by name, the changes of principals that a new ledger does not keep.
// They need no signature, because an intersection can only remove rights.
type DiscardedPrincipals map[string]PrincipalChange

// AddWrite ignores a key that is not a principal's. As in a node, an invalid record counts as a revocation.
func (d DiscardedPrincipals) AddWrite(id ledger.TransactionID, key, value []byte) {
	if !transaction.IsSystemKey(key) {
		return
	}
	name, isPrincipal := strings.CutPrefix(string(key), transaction.PrincipalKeyPrefix)
	if !isPrincipal || access.CheckName(name) != nil {
		return
	}
	change := PrincipalChange{Name: name, TransactionID: id, record: decodePrincipal(name, value)}
	if earlier, exists := d[name]; exists {
		change.record = access.IntersectRecords(earlier.record, change.record)
		if earlier.TransactionID.IsAfter(id) {
			change.TransactionID = earlier.TransactionID
		}
	}
	d[name] = change
}

func decodePrincipal(name string, value []byte) access.Record {
	record, err := access.DecodeRecord(value)
	if err != nil || record.Name != name {
		return access.Record{Name: name, Revoked: true}
	}
	return record
}

// PlanChanges intersects the discarded records with those in kept. A principal that kept
// lacks matters only if it was revoked, since a revoked name is never issued again.
func (d DiscardedPrincipals) PlanChanges(kept *store.Store) ([]PrincipalChange, error) {
	changes := []PrincipalChange{}
	for _, name := range slices.Sorted(maps.Keys(d)) {
		entry, err := kept.GetEntry(transaction.GetPrincipalKey(name))
		if err != nil {
			return nil, err
		}
		change := d[name]
		if entry.HasValue() {
			current := decodePrincipal(name, entry.Value)
			change.record = access.IntersectRecords(current, change.record)
			change.IsReduced = !change.record.IsEqual(&current)
			change.NeedsCredential = !change.record.Revoked && !slices.Contains(current.Credentials, change.record.Credentials[0])
		} else if change.IsReduced = change.record.Revoked; !change.IsReduced {
			continue
		}
		change.IsRevoked = change.record.Revoked
		changes = append(changes, change)
	}
	return changes, nil
}

// ListRevocations returns the transactions that keep the reductions among changes, which come from PlanChanges, in force.
func ListRevocations(changes []PrincipalChange) (transactions [][]transaction.Write) {
	for _, change := range changes {
		if change.IsReduced {
			transactions = append(transactions, access.ListRecordWrites(&change.record))
		}
	}
	return transactions
}
