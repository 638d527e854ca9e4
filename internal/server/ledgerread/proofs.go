package ledgerread

import (
	"context"
	"fmt"

	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// getSignedCheckpoint returns the newest checkpoint in the form that proofs carry. Both are zero if there is none.
func getSignedCheckpoint(current *instance.Instance) (ledger.Checkpoint, ledger.SignedCheckpoint) {
	status := current.GetStatus()
	return status.Checkpoint, ledger.SignedCheckpoint{Note: string(status.CheckpointNote), Chain: status.Chain}
}

// ProveRecord implements service.LedgerBackend.
func (s *Service) ProveRecord(ctx context.Context, id ledger.TransactionID, body []byte) (*ledger.Receipt, error) {
	current, err := s.Replicas.GetInstance()
	if err == nil {
		err = current.WaitForCheckpoint(ctx, id.Version)
	}
	if err != nil {
		return nil, err
	}
	checkpoint, signed := getSignedCheckpoint(current)
	receipt := &ledger.Receipt{FormatVersion: ledger.ProofFormatVersion, TransactionID: id, Record: body, SignedCheckpoint: signed}
	if receipt.InclusionProof, err = instance.QueryChunks(ctx, current, id.Version, func(chunks *chunkstore.Store) ([][]byte, error) {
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
func (s *Service) ProveConsistency(ctx context.Context, from ledger.Version) (*ledger.ConsistencyProof, error) {
	// Without the linearizable wait, the ledger of a node that is behind would appear truncated.
	current, err := s.Replicas.WaitUntilCurrent(ctx)
	if err == nil {
		err = current.WaitForStatus(ctx)
	}
	if err != nil {
		return nil, err
	}
	checkpoint, signed := getSignedCheckpoint(current)
	proof := &ledger.ConsistencyProof{FormatVersion: ledger.ProofFormatVersion, FromVersion: from, Hashes: [][]byte{}, SignedCheckpoint: signed}
	if from == 0 || from >= checkpoint.Version {
		return proof, nil
	}
	proof.Hashes, err = instance.QueryChunks(ctx, current, from, func(chunks *chunkstore.Store) ([][]byte, error) {
		return chunks.ProveConsistency(from, checkpoint.Version)
	})
	return proof, err
}
