package node

import (
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// getSignedCheckpoint returns the newest checkpoint in the form that proofs carry. Both are zero if there is none.
func (i *instance) getSignedCheckpoint() (ledger.Checkpoint, ledger.SignedCheckpoint) {
	status := i.getStatus()
	return status.Checkpoint, ledger.SignedCheckpoint{Note: string(status.CheckpointNote), Chain: status.Chain}
}

// ProveRecord implements api.LedgerBackend.
func (s *ledgerService) ProveRecord(id ledger.TransactionID, body []byte, deadline time.Time) (*ledger.Receipt, error) {
	current, err := s.node.getInstance()
	if err == nil {
		err = current.waitForCheckpoint(id.Version, deadline)
	}
	if err != nil {
		return nil, err
	}
	checkpoint, signed := current.getSignedCheckpoint()
	receipt := &ledger.Receipt{FormatVersion: ledger.ProofFormatVersion, TransactionID: id, Record: body, SignedCheckpoint: signed}
	if err := s.readChunksFrom(current, id.Version, deadline, func(chunks *chunkstore.Store) (err error) {
		receipt.InclusionProof, err = chunks.ProveInclusion(id.Version, checkpoint.Version)
		return err
	}); err != nil {
		return nil, err
	}
	// The client may verify the receipt only years later.
	if _, err := receipt.CheckInclusion(checkpoint); err != nil {
		return nil, fmt.Errorf("check the receipt of %s: %w", id, err)
	}
	return receipt, nil
}

// ProveConsistency implements api.LedgerBackend.
func (s *ledgerService) ProveConsistency(from ledger.Version, deadline time.Time) (*ledger.ConsistencyProof, error) {
	// Without the linearizable wait, the ledger of a node that is behind would appear truncated.
	current, err := s.node.waitUntilCurrent(deadline)
	if err == nil {
		err = current.waitForStatus(deadline)
	}
	if err != nil {
		return nil, err
	}
	checkpoint, signed := current.getSignedCheckpoint()
	proof := &ledger.ConsistencyProof{FormatVersion: ledger.ProofFormatVersion, FromVersion: from, Hashes: [][]byte{}, SignedCheckpoint: signed}
	if from == 0 || from >= checkpoint.Version {
		return proof, nil
	}
	return proof, s.readChunksFrom(current, from, deadline, func(chunks *chunkstore.Store) (err error) {
		proof.Hashes, err = chunks.ProveConsistency(from, checkpoint.Version)
		return err
	})
}

// GetLedgerRoot implements api.Backend.
func (n *Node) GetLedgerRoot(version ledger.Version) (root ledger.Hash, err error) {
	current, err := n.getInstance()
	if err != nil {
		return root, err
	}
	err = current.useReplica(func() (err error) {
		root, err = current.replica.GetChunks().GetRootHash(version)
		return err
	})
	return root, err
}
