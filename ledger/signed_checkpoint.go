package ledger

import (
	"cmp"
	"fmt"
	"slices"
)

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

// CheckSigners returns ErrInconsistent if the note's signers precede a membership
// change that the kept checkpoint proves, or if the two have different roots at one tree
// size. Open accepts any past majority, since whoever presents a chain can shorten it.
func (s *SignedCheckpoint) CheckSigners(genesis *Genesis, keptContent []byte) error {
	_, err := s.checkAgainstKept(genesis, keptContent, signedRoots{})
	return err
}

// checkAgainstKept is CheckSigners with further roots that s commits to. It returns the kept checkpoint.
func (s *SignedCheckpoint) checkAgainstKept(genesis *Genesis, keptContent []byte, roots signedRoots) (Checkpoint, error) {
	keptNote, keptChain, err := DecodeKeptCheckpoint(keptContent)
	if err != nil {
		return Checkpoint{}, fmt.Errorf("kept checkpoint: %w", err)
	}
	signedKept := &SignedCheckpoint{Note: string(keptNote), Chain: keptChain}
	kept, expected, err := signedKept.listPrecedingChanges(genesis)
	if err != nil {
		return Checkpoint{}, fmt.Errorf("kept checkpoint: %w", err)
	}
	current, actual, err := s.listPrecedingChanges(genesis)
	if err != nil {
		return Checkpoint{}, err
	}
	if kept.IsHandover() && current != kept {
		expected = append(expected, kept.MembershipHash)
	}
	if len(actual) < len(expected) || !slices.Equal(actual[:len(expected)], expected) {
		return Checkpoint{}, fmt.Errorf("%w: version %d is signed by former voters: its chain lacks a membership change that the kept checkpoint of version %d proves",
			ErrInconsistent, current.Version, kept.Version)
	}
	return kept, cmp.Or(roots.addNotes(genesis, s), roots.addNotes(genesis, signedKept), roots.addKeptReceipt(genesis, keptContent))
}

// listPrecedingChanges is Open that also returns the leaf hashes of the membership records below the tree size.
func (s *SignedCheckpoint) listPrecedingChanges(genesis *Genesis) (checkpoint Checkpoint, leafHashes []Hash, err error) {
	verifier, err := NewVerifier(genesis, s.Chain...)
	if err != nil {
		return Checkpoint{}, nil, err
	}
	checkpoint, err = verifier.OpenNote([]byte(s.Note))
	return checkpoint, verifier.listKeyChanges(checkpoint.Version), err
}
