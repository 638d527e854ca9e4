package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
)

const (
	// ProofFormatVersion is the version of the JSON forms of Receipt and ConsistencyProof.
	ProofFormatVersion = 1
	// MaxReceiptBytes bounds the JSON form of a Receipt.
	MaxReceiptBytes = 16 << 20
)

var (
	// ErrInvalidReceipt reports a receipt that is malformed or does not prove its record.
	ErrInvalidReceipt = errors.New("invalid receipt")
	// ErrInconsistent reports a ledger that is not shown to extend an earlier checkpoint.
	ErrInconsistent = errors.New("ledger is not consistent with the checkpoint")
)

// Receipt proves that a record is committed. Nothing in it is authentic until Verify succeeds.
type Receipt struct {
	FormatVersion int           `json:"format_version"`
	TransactionID TransactionID `json:"transaction_id"`
	// Record is the record's body, which is the Merkle leaf.
	Record []byte `json:"record"`
	// InclusionProof is the RFC 6962 audit path, from the leaf to the root.
	InclusionProof [][]byte `json:"inclusion_proof"`
	SignedCheckpoint
}

// SignedCheckpoint is a checkpoint with everything that authenticates it, given the genesis record.
type SignedCheckpoint struct {
	// Note is the signed note.
	Note string `json:"checkpoint"`
	// Chain holds the membership changes that lead to the note's signers.
	Chain []Handover `json:"chain,omitempty"`
}

// Open returns the checkpoint if a majority of its voters signed it.
func (s *SignedCheckpoint) Open(genesis *Genesis) (Checkpoint, error) {
	checkpoint, _, err := s.listPrecedingChanges(genesis)
	return checkpoint, err
}

// OpenKeptCheckpoint is SignedCheckpoint.Open for the result of EncodeKeptCheckpoint.
func OpenKeptCheckpoint(genesis *Genesis, content []byte) (Checkpoint, error) {
	signedNote, chain, err := DecodeKeptCheckpoint(content)
	if err != nil {
		return Checkpoint{}, err
	}
	return (&SignedCheckpoint{Note: string(signedNote), Chain: chain}).Open(genesis)
}

// CheckSigners returns ErrInconsistent if the note's signers precede a membership
// change that the kept checkpoint proves. Open accepts any past majority, since
// whoever presents a chain can shorten it.
func (s *SignedCheckpoint) CheckSigners(genesis *Genesis, keptContent []byte) error {
	keptNote, keptChain, err := DecodeKeptCheckpoint(keptContent)
	if err != nil {
		return fmt.Errorf("kept checkpoint: %w", err)
	}
	kept, expected, err := (&SignedCheckpoint{Note: string(keptNote), Chain: keptChain}).listPrecedingChanges(genesis)
	if err != nil {
		return fmt.Errorf("kept checkpoint: %w", err)
	}
	current, actual, err := s.listPrecedingChanges(genesis)
	if err != nil {
		return err
	}
	if kept.IsHandover() && current != kept {
		expected = append(expected, kept.MembershipHash)
	}
	if len(actual) < len(expected) || !slices.Equal(actual[:len(expected)], expected) {
		return fmt.Errorf("%w: version %d is signed by former voters: its chain lacks a membership change that the kept checkpoint of version %d proves",
			ErrInconsistent, current.Version, kept.Version)
	}
	return nil
}

// listPrecedingChanges is Open that also returns the leaf hashes of the membership records below the tree size.
func (s *SignedCheckpoint) listPrecedingChanges(genesis *Genesis) (checkpoint Checkpoint, leafHashes []Hash, err error) {
	verifier, err := NewVerifier(genesis, s.Chain...)
	if err != nil {
		return Checkpoint{}, nil, err
	}
	checkpoint, err = verifier.OpenNote([]byte(s.Note))
	for _, handover := range verifier.GetChain(checkpoint.Version) {
		leafHashes = append(leafHashes, HashLeaf(handover.Record))
	}
	return checkpoint, leafHashes, err
}

// ParseReceipt parses the JSON form of a receipt. Unknown and duplicate fields
// are errors, so that a receipt carries no text that its proof does not cover.
func ParseReceipt(data []byte) (*Receipt, error) {
	if len(data) > MaxReceiptBytes {
		return nil, fmt.Errorf("%w: size exceeds %d bytes", ErrInvalidReceipt, MaxReceiptBytes)
	}
	// The version is read first because a newer format may have other fields.
	var envelope struct {
		FormatVersion int `json:"format_version"`
	}
	if err := json.Unmarshal(data, &envelope); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidReceipt, err)
	}
	if err := checkProofFormatVersion(envelope.FormatVersion); err != nil {
		return nil, err
	}
	receipt := &Receipt{}
	if err := json.Unmarshal(data, receipt, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidReceipt, err)
	}
	return receipt, nil
}

func checkProofFormatVersion(formatVersion int) error {
	if formatVersion != ProofFormatVersion {
		return fmt.Errorf("%w: format_version of the proof is %d, this release supports %d", ErrUnsupportedFormat, formatVersion, ProofFormatVersion)
	}
	return nil
}

// Verify returns the record and the checkpoint that covers it, if a majority
// of the ledger's voters signed that checkpoint. The record aliases r.Record.
func (r *Receipt) Verify(genesis *Genesis) (*Record, Checkpoint, error) {
	if err := checkProofFormatVersion(r.FormatVersion); err != nil {
		return nil, Checkpoint{}, err
	}
	checkpoint, err := r.Open(genesis)
	if err != nil {
		return nil, Checkpoint{}, fmt.Errorf("%w: %w", ErrInvalidReceipt, err)
	}
	record, err := r.CheckInclusion(checkpoint)
	if err != nil {
		return nil, Checkpoint{}, err
	}
	return record, checkpoint, nil
}

// CheckInclusion is Verify for a checkpoint that the caller already trusts.
func (r *Receipt) CheckInclusion(checkpoint Checkpoint) (*Record, error) {
	leafHash := HashLeaf(r.Record)
	if err := proof.VerifyInclusion(rfc6962.DefaultHasher, uint64(r.TransactionID.Version-1), uint64(checkpoint.Version),
		leafHash[:], r.InclusionProof, checkpoint.Root[:]); err != nil {
		return nil, fmt.Errorf("%w: the record is not version %d of the signed tree of size %d: %w",
			ErrInvalidReceipt, r.TransactionID.Version, checkpoint.Version, describeProofError(err))
	}
	record := &Record{}
	if err := record.DecodeBody(r.Record); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidReceipt, err)
	}
	if record.ID != r.TransactionID {
		return nil, fmt.Errorf("%w: transaction_id is %s, but the record is %s", ErrInvalidReceipt, r.TransactionID, record.ID)
	}
	return record, nil
}

// describeProofError replaces the library's text of a mismatch, which prints hashes as decimal lists.
func describeProofError(err error) error {
	if mismatch, isMismatch := errors.AsType[proof.RootMismatchError](err); isMismatch {
		return fmt.Errorf("the proof gives root %.32x, expected %.32x", mismatch.CalculatedRoot, mismatch.ExpectedRoot)
	}
	return err
}

// ConsistencyProof proves that a checkpoint extends an earlier one.
type ConsistencyProof struct {
	FormatVersion int `json:"format_version"`
	// FromVersion is the tree size of the earlier checkpoint.
	FromVersion Version `json:"from_version"`
	// Hashes is the RFC 6962 consistency proof. It is empty unless the tree has grown.
	Hashes [][]byte `json:"consistency_proof"`
	SignedCheckpoint
}

// Verify returns the proof's checkpoint if it and the kept one are signed by a
// majority, and its tree starts with every record that the kept one covers.
func (p *ConsistencyProof) Verify(genesis *Genesis, keptContent []byte) (Checkpoint, error) {
	if err := checkProofFormatVersion(p.FormatVersion); err != nil {
		return Checkpoint{}, err
	}
	kept, err := OpenKeptCheckpoint(genesis, keptContent)
	if err != nil {
		return Checkpoint{}, fmt.Errorf("kept checkpoint: %w", err)
	}
	current, err := p.Open(genesis)
	if err != nil {
		return Checkpoint{}, fmt.Errorf("checkpoint of the proof: %w", err)
	}
	switch {
	case p.FromVersion != kept.Version:
		return Checkpoint{}, fmt.Errorf("the proof starts at version %d, expected %d", p.FromVersion, kept.Version)
	case current.Version < kept.Version:
		return Checkpoint{}, fmt.Errorf("%w: it is truncated: its newest checkpoint has version %d, expected at least %d", ErrInconsistent, current.Version, kept.Version)
	}
	if err := p.CheckSigners(genesis, keptContent); err != nil {
		return Checkpoint{}, err
	}
	if err := proof.VerifyConsistency(rfc6962.DefaultHasher, uint64(kept.Version), uint64(current.Version), p.Hashes, kept.Root[:], current.Root[:]); err != nil {
		return Checkpoint{}, fmt.Errorf("%w: versions 1 to %d were rewritten, or the proof is damaged: %w", ErrInconsistent, kept.Version, describeProofError(err))
	}
	return current, nil
}
