package ledger

import (
	"errors"
	"fmt"
	"math"
	"regexp"
)

// RestoredPrincipal is the principal of a restored record, which only release 0.1.0 wrote. It is not a valid name, so no client has it.
const RestoredPrincipal = "(parent)"

// RestorePrincipal is the principal of the transactions with which a restore keeps
// discarded revocations in force. It is not a valid name either.
const RestorePrincipal = "(restore)"

// maxFirstTerm keeps terms exact in every JSON parser.
const maxFirstTerm = 1 << 52

var hashPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// Parent names the ledger from which a ledger was restored.
//
// The restore wrote the records of FirstTerm. Every term of an ancestor is
// lower, and every elected term is higher. DrawFirstTerm selects it.
type Parent struct {
	LedgerID string `json:"ledger_id"`
	// TransactionID is the parent's last record that the state reflects.
	TransactionID TransactionID `json:"transaction_id"`
	// TreeRoot and StateDigest are the parent's at TransactionID, in hexadecimal.
	TreeRoot    string `json:"tree_root"`
	StateDigest string `json:"state_digest"`
	KeyCount    uint64 `json:"key_count"`
	FirstTerm   Term   `json:"first_term"`

	// Genesis is the parent's. It and the later fields are absent if release 0.1.0
	// made the restore: that ledger starts at version 1, with one restored record per key.
	Genesis *Genesis `json:"genesis,omitempty"`
	// Chain holds the parent's handovers through TransactionID.
	Chain []Handover `json:"chain,omitempty"`
	// FirstVersion and FirstChunkHeader start the oldest chunk that the restore had. Both are absent if it had all.
	FirstVersion     Version `json:"first_version,omitempty"`
	FirstChunkHeader []byte  `json:"first_chunk_header,omitempty"`
	// SharedVersion ends the chunks that this ledger's archive holds under the parent's ID, or is 0.
	SharedVersion Version `json:"shared_version,omitempty"`
	// KeepsClientIDs disables the rule of Genesis.AcceptsClient.
	KeepsClientIDs bool `json:"keeps_client_ids,omitempty"`
	// IsComplete is set if the parent was fenced, and this ledger has every outcome that it retained. The parent's clients then continue as they are.
	IsComplete bool `json:"complete,omitempty"`
}

func (p *Parent) checkLink(child *Genesis) error {
	switch {
	case !ledgerIDPattern.MatchString(p.LedgerID) || p.LedgerID == child.LedgerID:
		return fmt.Errorf("parent ledger ID is %.80q, expected the 32 lowercase hexadecimal digits of another ledger", p.LedgerID)
	case p.TransactionID.Term == 0 || p.TransactionID.Version == 0:
		return fmt.Errorf("parent transaction ID is %s, expected at least 1.1", p.TransactionID)
	case !hashPattern.MatchString(p.TreeRoot) || !hashPattern.MatchString(p.StateDigest):
		return fmt.Errorf("parent tree root is %.80q and state digest %.80q, expected 64 lowercase hexadecimal digits each", p.TreeRoot, p.StateDigest)
	case p.FirstTerm <= p.TransactionID.Term || p.FirstTerm > maxFirstTerm:
		return fmt.Errorf("first term is %d, expected more than the parent's term %d and at most %d", p.FirstTerm, p.TransactionID.Term, maxFirstTerm)
	case p.Genesis != nil:
		return p.validateContinuation(child)
	case len(p.Chain) > 0 || p.FirstVersion != 0 || len(p.FirstChunkHeader) > 0 || p.SharedVersion != 0 || p.KeepsClientIDs || p.IsComplete:
		return errors.New("parent has fields after first_term, expected them only with the field genesis")
	}
	return nil
}

func (p *Parent) validateContinuation(child *Genesis) error {
	if err := p.Genesis.Validate(); err != nil {
		return fmt.Errorf("genesis of parent %s: %w", p.LedgerID, err)
	}
	switch firstID, lastVersion := p.Genesis.GetID(), p.TransactionID.Version; {
	case child.GetClusterVersion() < max(ClusterVersion2, p.Genesis.GetClusterVersion()):
		return fmt.Errorf("format version is %d, expected at least %d and the parent's %d", child.FormatVersion, ClusterVersion2, p.Genesis.FormatVersion)
	case p.Genesis.LedgerID != p.LedgerID || p.Genesis.FindLink(child.LedgerID) != nil:
		return fmt.Errorf("parent genesis has ledger ID %s, expected %s and no ancestor %s", p.Genesis.LedgerID, p.LedgerID, child.LedgerID)
	case p.TransactionID.Term < firstID.Term || lastVersion < firstID.Version || lastVersion >= math.MaxInt64:
		return fmt.Errorf("parent transaction ID is %s, expected one from its genesis record %s", p.TransactionID, firstID)
	case p.SharedVersion >= lastVersion:
		return fmt.Errorf("parent shared version is %d, expected less than %d", p.SharedVersion, lastVersion)
	case p.FirstVersion == 0 && len(p.FirstChunkHeader) == 0:
		return nil
	case p.FirstVersion <= GenesisID.Version || p.FirstVersion > lastVersion:
		return fmt.Errorf("parent first version is %d, expected 2 to %d", p.FirstVersion, lastVersion)
	}
	header, err := p.Genesis.ParseChunkHeader(p.FirstChunkHeader, p.FirstVersion)
	if err != nil {
		return fmt.Errorf("parent first chunk header: %w", err)
	}
	if expected := GetChunkHeaderSize(header.GetFirstVersion()); len(p.FirstChunkHeader) != expected {
		return fmt.Errorf("parent first chunk header has %d bytes, expected %d", len(p.FirstChunkHeader), expected)
	}
	return nil
}

// HashRestoredKey checks the form of a restored record, and returns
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
