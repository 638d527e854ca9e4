package chunkstore

import (
	"crypto/sha256"
	"io"

	"hubbard.example/ledgerkv/ledger"
)

// AttestingArchive is an Archive that can vouch for a chunk whose successor it has lost.
type AttestingArchive interface {
	// FindMajorityAttestation returns what a majority of the voters have signed for the chunk that holds version.
	FindMajorityAttestation(version ledger.Version) (*ledger.ChunkAttestation, error)
}

// findAttestedTree is getBoundaryTree for a pruned chunk whose path to the tree in memory crosses a lost one.
// The signatures of a majority then take the place of that path, as they do for a checkpoint.
// The path continues at the chunk that holds version mergeSize.
func (s *Store) findAttestedTree(size, mergeSize ledger.Version) (_ ledger.Tree, found bool) {
	source := s.archive.Load()
	if source == nil || size >= s.GetFirstLocalVersion() {
		return ledger.Tree{}, false
	}
	archive, isAttesting := (*source).(AttestingArchive)
	if !isAttesting {
		return ledger.Tree{}, false
	}
	attested, err := archive.FindMajorityAttestation(size)
	// A well-formed chunk that fails authentication is not lost: it shows that the archive holds another history.
	if err != nil || s.hasWellFormedArchivedChunk(mergeSize) {
		return ledger.Tree{}, false
	}
	view, err := s.openArchivedView(size)
	if err != nil || view.name != attested.Name {
		return ledger.Tree{}, false
	}
	digest := sha256.New()
	builder, _, err := s.replayCopy(view.name, io.TeeReader(io.NewSectionReader(view.file, 0, view.sizeBytes), digest))
	if err != nil || ledger.Hash(digest.Sum(nil)) != attested.SHA256 {
		return ledger.Tree{}, false
	}
	// A second deployment of one genesis signs with the same keys.
	if !s.isRootOfThisLedger(builder.GetNextHeader().Tree.GetRootHash(), *source) {
		return ledger.Tree{}, false
	}
	return builder.GetNextHeader().Tree.GetPrefix(size), true
}

func (s *Store) hasWellFormedArchivedChunk(version ledger.Version) bool {
	view, err := s.openArchivedView(version)
	if err != nil {
		return false
	}
	defer closeReadOnly(view.file)
	_, hasFooter, err := s.replayCopy(view.name, io.NewSectionReader(view.file, 0, view.sizeBytes))
	return err == nil && hasFooter
}
