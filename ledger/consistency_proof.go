package ledger

import (
	"fmt"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
)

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
