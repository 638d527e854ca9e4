package node

import (
	"context"
	"fmt"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// getSignedCheckpoint returns the newest checkpoint in the form that proofs carry. Both are zero if there is none.
func (i *instance) getSignedCheckpoint() (ledger.Checkpoint, ledger.SignedCheckpoint) {
	status := i.getStatus()
	return status.Checkpoint, ledger.SignedCheckpoint{Note: string(status.CheckpointNote), Chain: status.Chain}
}

// ProveRecord implements service.LedgerBackend.
func (s *ledgerService) ProveRecord(ctx context.Context, id ledger.TransactionID, body []byte) (*ledger.Receipt, error) {
	current, err := s.node.getInstance()
	if err == nil {
		err = current.waitForCheckpoint(ctx, id.Version)
	}
	if err != nil {
		return nil, err
	}
	checkpoint, signed := current.getSignedCheckpoint()
	receipt := &ledger.Receipt{FormatVersion: ledger.ProofFormatVersion, TransactionID: id, Record: body, SignedCheckpoint: signed}
	if receipt.InclusionProof, err = queryChunks(ctx, s, current, id.Version, func(chunks *chunkstore.Store) ([][]byte, error) {
		return chunks.ProveInclusion(id.Version, checkpoint.Version)
	}); err != nil {
		return nil, err
	}
	// The client may verify the receipt only years later.
	if _, err := receipt.CheckInclusion(checkpoint); err != nil {
		return nil, fmt.Errorf("check the receipt of %s: %w", id, err)
	}
	return receipt, nil
}

// ProveConsistency implements service.LedgerBackend.
func (s *ledgerService) ProveConsistency(ctx context.Context, from ledger.Version) (*ledger.ConsistencyProof, error) {
	// Without the linearizable wait, the ledger of a node that is behind would appear truncated.
	current, err := s.node.waitUntilCurrent(ctx)
	if err == nil {
		err = current.waitForStatus(ctx)
	}
	if err != nil {
		return nil, err
	}
	checkpoint, signed := current.getSignedCheckpoint()
	proof := &ledger.ConsistencyProof{FormatVersion: ledger.ProofFormatVersion, FromVersion: from, Hashes: [][]byte{}, SignedCheckpoint: signed}
	if from == 0 || from >= checkpoint.Version {
		return proof, nil
	}
	proof.Hashes, err = queryChunks(ctx, s, current, from, func(chunks *chunkstore.Store) ([][]byte, error) {
		return chunks.ProveConsistency(from, checkpoint.Version)
	})
	return proof, err
}

// GetLedgerRoot implements service.Backend.
func (n *Node) GetLedgerRoot(ctx context.Context, version ledger.Version) (root ledger.Hash, err error) {
	current, err := n.getInstance()
	if err != nil {
		return root, err
	}
	return queryChunks(ctx, n.ledger, current, version, func(chunks *chunkstore.Store) (ledger.Hash, error) { return chunks.GetRootHash(version) })
}
