package ledger

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
)

// signedRoots maps tree sizes to the roots that signatures commit to.
type signedRoots map[Version]Hash

// addRoots returns ErrInconsistent for the lowest size at which other has a second root.
func (s signedRoots) addRoots(other signedRoots) error {
	for _, size := range slices.Sorted(maps.Keys(other)) {
		if root, exists := s[size]; exists && root != other[size] {
			return fmt.Errorf("%w: the ledger has forked: versions 1 to %d were rewritten, since signatures cover both root %s and root %s",
				ErrInconsistent, size, root, other[size])
		}
		s[size] = other[size]
	}
	return nil
}

// addNotes adds the roots of a verified checkpoint and of its handovers.
func (s signedRoots) addNotes(genesis *Genesis, signed *SignedCheckpoint) error {
	notes := []string{signed.Note}
	for _, handover := range signed.Chain {
		notes = append(notes, handover.Checkpoint)
	}
	for _, note := range notes {
		checkpoint, err := genesis.ParseNote([]byte(note))
		if err == nil {
			err = s.addRoots(signedRoots{checkpoint.Version: checkpoint.Root})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// computePrefixRoots returns the root of every prefix that a verified inclusion proof
// determines. The proof's hashes and the leaf divide the tree into subtrees, and each of them ends a prefix.
func (r *Receipt) computePrefixRoots(treeSize Version) signedRoots {
	roots := signedRoots{}
	var prefix Tree
	appendSubtree := func(size Version, hash Hash) {
		// Only the last subtree can be incomplete. Its hash enters the root as a leaf's does.
		level, end := 0, prefix.size+size
		if size&(size-1) == 0 {
			level = bits.TrailingZeros64(uint64(size))
		}
		prefix.appendSubtree(level, hash)
		roots[end] = prefix.GetRootHash()
	}
	var visitSubtree func(size Version, path [][]byte)
	visitSubtree = func(size Version, path [][]byte) {
		if size == 1 {
			appendSubtree(1, HashLeaf(r.Record))
			return
		}
		leftSize, last := Version(1)<<(bits.Len64(uint64(size-1))-1), len(path)-1
		if r.TransactionID.Version <= prefix.size+leftSize {
			visitSubtree(leftSize, path[:last])
			appendSubtree(size-leftSize, Hash(path[last]))
		} else {
			appendSubtree(leftSize, Hash(path[last]))
			visitSubtree(size-leftSize, path[:last])
		}
	}
	visitSubtree(treeSize, r.InclusionProof)
	return roots
}

// listSignedRoots returns every root that a receipt with a verified checkpoint and record commits to.
func (r *Receipt) listSignedRoots(genesis *Genesis, checkpoint Checkpoint, record *Record) (signedRoots, error) {
	roots := r.computePrefixRoots(checkpoint.Version)
	err := roots.addNotes(genesis, &r.SignedCheckpoint)
	if stated, parseErr := genesis.ParseNote(record.Payload); err == nil && parseErr == nil && record.Kind == KindCheckpoint {
		err = roots.addRoots(signedRoots{stated.Version: stated.Root})
	}
	return roots, err
}

// KeptComparison is the result of Receipt.CompareWithKept.
type KeptComparison struct {
	KeptVersion Version `json:"kept_version"`
	// ExtendsKept is set if the receipt's tree is proven to start with the kept checkpoint's
	// records. Otherwise the two inputs neither show nor exclude a fork.
	ExtendsKept bool `json:"extends_kept"`
}

// CompareWithKept verifies the receipt and a kept checkpoint. It returns ErrInconsistent if
// together they prove a fork, or the receipt's signers precede a membership change.
func (r *Receipt) CompareWithKept(genesis *Genesis, keptContent []byte) (KeptComparison, error) {
	record, checkpoint, err := r.Verify(genesis)
	if err != nil {
		return KeptComparison{}, err
	}
	roots, err := r.listSignedRoots(genesis, checkpoint, record)
	if err != nil {
		return KeptComparison{}, err
	}
	kept, err := r.checkAgainstKept(genesis, keptContent, roots)
	if err != nil {
		return KeptComparison{}, err
	}
	_, isPrefix := r.computePrefixRoots(checkpoint.Version)[kept.Version]
	return KeptComparison{KeptVersion: kept.Version, ExtendsKept: isPrefix}, nil
}

// CheckSigners returns the error of CompareWithKept.
func (r *Receipt) CheckSigners(genesis *Genesis, keptContent []byte) error {
	_, err := r.CompareWithKept(genesis, keptContent)
	return err
}

// addKeptReceipt adds the roots of keptContent if it is a receipt.
func (s signedRoots) addKeptReceipt(genesis *Genesis, keptContent []byte) error {
	if !isReceipt(keptContent) {
		return nil
	}
	receipt, err := ParseReceipt(keptContent)
	if err != nil {
		return err
	}
	record, checkpoint, err := receipt.Verify(genesis)
	if err != nil {
		return fmt.Errorf("kept checkpoint: %w", err)
	}
	roots, err := receipt.listSignedRoots(genesis, checkpoint, record)
	if err != nil {
		return err
	}
	return s.addRoots(roots)
}
