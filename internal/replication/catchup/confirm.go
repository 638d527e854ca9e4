package catchup

import (
	"context"
	"sync"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// Confirmer authenticates files whose checksums and state digest are valid, which
// whoever can write to one peer's disk could achieve. A contradiction wraps store.ErrDamaged.
// sourceID is the node from which the files come, or 0 for the receiver's own.
type Confirmer interface {
	// PrepareBase has the voters hash their state at index, until ctx ends.
	PrepareBase(ctx context.Context, index cluster.LogIndex, sourceID ledger.NodeID)
	// ConfirmBase calls onPending periodically while it waits.
	ConfirmBase(ctx context.Context, base store.HashedState, sourceID ledger.NodeID, onPending func() error) error
	// ConfirmMismatch is ConfirmBase for a base whose rows differ from its state digest.
	ConfirmMismatch(ctx context.Context, mismatch *store.DigestMismatchError, onPending func() error) error
	ConfirmDelta(ctx context.Context, delta store.HashedState, sourceID ledger.NodeID) error
	// ConfirmDeltaByMajority is ConfirmDelta, but also fails if too few voters answer.
	ConfirmDeltaByMajority(ctx context.Context, delta store.HashedState, sourceID ledger.NodeID) error
}

// getSourceID returns 0 for a peer that is no Client.
func (s *session) getSourceID() ledger.NodeID {
	client, _ := s.peer.(Client)
	return client.PeerID
}

// prepareBase starts the voters' hashes before the copy, during which their own base may expire.
func (s *session) prepareBase(ctx context.Context, inventory Inventory) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var worker sync.WaitGroup
	if s.Confirmer != nil && len(inventory.BaseFiles) > 0 {
		worker.Go(func() { s.Confirmer.PrepareBase(ctx, inventory.BaseIndex, s.getSourceID()) })
	}
	return func() {
		cancel()
		worker.Wait()
	}
}

func (s *session) confirmBase(ctx context.Context, base store.HashedState, sourceID ledger.NodeID) error {
	if s.Confirmer == nil {
		return nil
	}
	s.startStep("waiting for the voters' hashes of the base at log index %d", base.Index)
	return s.Confirmer.ConfirmBase(ctx, base, sourceID, func() error { return s.renewLease(ctx) })
}

// confirmMismatch accepts a base whose rows differ from its state digest if a majority has the same rows.
func (s *session) confirmMismatch(ctx context.Context, mismatch *store.DigestMismatchError) error {
	s.startStep("waiting for the voters' hashes of the base at log index %d, which differs from its state digest", mismatch.State.Index)
	if err := s.Confirmer.ConfirmMismatch(ctx, mismatch, func() error { return s.renewLease(ctx) }); err != nil {
		return err
	}
	return store.AcceptDigestMismatch(s.Store, mismatch)
}

func (s *session) confirmDelta(ctx context.Context, path string, sourceID ledger.NodeID) error {
	if s.Confirmer == nil {
		return nil
	}
	delta, err := store.HashDelta(s.Store, path)
	if err != nil {
		return err
	}
	return s.Confirmer.ConfirmDelta(ctx, delta, sourceID)
}
