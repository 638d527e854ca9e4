package ledger

import (
	"errors"
	"fmt"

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
	if err == nil {
		_, err = r.listSignedRoots(genesis, checkpoint, record)
	}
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
