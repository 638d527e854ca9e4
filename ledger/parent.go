package ledger

import (
	"fmt"
	"regexp"
)

// RestoredPrincipal is the principal of a restored record. It is not a valid name, so no client has it.
const RestoredPrincipal = "(parent)"

// maxFirstTerm keeps terms exact in every JSON parser.
const maxFirstTerm = 1 << 52

var hashPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// Parent names the ledger whose state a restored ledger starts with.
//
// The transactions of FirstTerm are the restored records: one per key of that
// state. Every term of an ancestor is lower, and every elected term is higher.
type Parent struct {
	LedgerID string `json:"ledger_id"`
	// TransactionID is the parent's last record that the state reflects.
	TransactionID TransactionID `json:"transaction_id"`
	// TreeRoot and StateDigest are the parent's at TransactionID, in hexadecimal.
	TreeRoot    string `json:"tree_root"`
	StateDigest string `json:"state_digest"`
	KeyCount    uint64 `json:"key_count"`
	FirstTerm   Term   `json:"first_term"`
}

func (p *Parent) validate(childID string) error {
	switch {
	case !ledgerIDPattern.MatchString(p.LedgerID) || p.LedgerID == childID:
		return fmt.Errorf("parent ledger ID is %.80q, expected the 32 lowercase hexadecimal digits of another ledger", p.LedgerID)
	case p.TransactionID.Term == 0 || p.TransactionID.Version == 0:
		return fmt.Errorf("parent transaction ID is %s, expected at least 1.1", p.TransactionID)
	case !hashPattern.MatchString(p.TreeRoot) || !hashPattern.MatchString(p.StateDigest):
		return fmt.Errorf("parent tree root is %.80q and state digest %.80q, expected 64 lowercase hexadecimal digits each", p.TreeRoot, p.StateDigest)
	case p.FirstTerm <= p.TransactionID.Term || p.FirstTerm > maxFirstTerm:
		return fmt.Errorf("first term is %d, expected more than the parent's term %d and at most %d", p.FirstTerm, p.TransactionID.Term, maxFirstTerm)
	}
	return nil
}

// IsAncestorID reports whether only an ancestor of this ledger can have issued id.
func (g *Genesis) IsAncestorID(id TransactionID) bool {
	return g.Parent != nil && id.Term > GenesisID.Term && id.Term < g.Parent.FirstTerm
}

// SetRestoredKey makes r the restored record of a key that the parent's
// transaction origin last wrote. It leaves the ID and the time unchanged.
func (r *Record) SetRestoredKey(key, value []byte, origin TransactionID) {
	r.Kind, r.Principal, r.RequestNumber = KindTransaction, append(r.Principal[:0], RestoredPrincipal...), 0
	r.ClientID, _ = origin.AppendText(r.ClientID[:0])
	r.Writes = append(r.Writes[:0], Write{Key: key, Value: value})
}

// HashRestoredKey checks the form of a transaction of FirstTerm, and returns
// the entry hash that its key had in the parent.
func (p *Parent) HashRestoredKey(record *Record) (Hash, error) {
	origin, err := ParseTransactionID(string(record.ClientID))
	switch {
	case string(record.Principal) != RestoredPrincipal || record.RequestNumber != 0:
		return Hash{}, fmt.Errorf("restored record has principal %.80q and request number %d, expected %q and 0", record.Principal, record.RequestNumber, RestoredPrincipal)
	case err != nil || origin.Term > p.TransactionID.Term || origin.Version > p.TransactionID.Version:
		return Hash{}, fmt.Errorf("restored record has client ID %.80q, expected a transaction ID of the parent through %s", record.ClientID, p.TransactionID)
	case len(record.Writes) != 1 || record.Writes[0].Delete || record.Writes[0].PreviousVersion != 0:
		return Hash{}, fmt.Errorf("restored record has %d writes, expected one put without a previous version", len(record.Writes))
	}
	return HashEntry(record.Writes[0].Key, origin.Version, record.Writes[0].Value), nil
}
