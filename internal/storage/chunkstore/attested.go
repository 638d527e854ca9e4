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
func (s *Store) findAttestedTree(size ledger.Version) (_ ledger.Tree, found bool) {
	source := s.archive.Load()
	if source == nil || size >= s.GetFirstLocalVersion() {
		return ledger.Tree{}, false
	}
	archive, isAttesting := (*source).(AttestingArchive)
	if !isAttesting {
		return ledger.Tree{}, false
	}
	attested, err := archive.FindMajorityAttestation(size)
	if err != nil {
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
	return builder.GetNextHeader().Tree.GetPrefix(size), true
}
