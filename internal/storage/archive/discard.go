package archive

import (
	"context"
	"errors"

	"hubbard.example/ledgerkv/ledger"
)

// This file lets a test of a disposable cluster run in bounded space. No node calls it.

// DiscardChunk deletes a chunk and the attestations of nodeIDs. It raises no alarm if every
// node has pruned the chunk, has no detached chunks and accepts its loss.
func (a *Archive) DiscardChunk(ctx context.Context, name ledger.ChunkName, nodeIDs []ledger.NodeID) (err error) {
	for _, id := range nodeIDs {
		err = errors.Join(err, a.Bucket.DeleteObject(ctx, a.GetAttestationName(AttestationKey{name.LastVersion, id})))
	}
	// Deleting an absent object succeeds, so a wrong layout would go unnoticed.
	stored, findErr := a.FindChunk(ctx, name)
	if findErr != nil {
		return errors.Join(err, findErr)
	}
	return errors.Join(err, a.Bucket.DeleteObject(ctx, stored.ObjectName))
}
