package catchup

import (
	"cmp"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

// maxMismatchCount peers whose frames all give a wrong root show that the receiver's own records differ.
const maxMismatchCount = 2

func (r *receiver) openLedger() error {
	chunks, err := chunkstore.Open(r.Store.FS, r.Store.FS.PathJoin(r.Store.DataDirectory, datadir.LedgerDirectoryName), r.Store.Genesis)
	if err == nil {
		r.chunks = chunks
	}
	return err
}

// handleRootMismatch discards the copied frames that no root has confirmed, since release 0.1.0 does not
// authenticate those that it sends. It returns a peerError, or mismatch if the receiver must be at fault.
func (s *session) handleRootMismatch(version ledger.Version, mismatch error) error {
	first := s.firstUnconfirmedVersion
	if first == 0 || version < first {
		return mismatch
	}
	if !s.hasMismatch {
		s.hasMismatch = true
		s.mismatchCount++
	}
	s.firstUnconfirmedVersion = 0
	if err := s.chunks.DiscardRecords(max(first, s.chunks.GetFirstLocalVersion())); err != nil {
		return err
	}
	if err := s.openLedger(); err != nil || s.mismatchCount >= min(maxMismatchCount, len(s.Peers)) {
		return cmp.Or(err, mismatch)
	}
	return newPeerError("its frames from version %d do not give the tree root at version %d", first, version)
}
