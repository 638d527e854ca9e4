package catchup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/ledger"
)

// ChunkSource supplies sealed chunks, which the receiver authenticates.
type ChunkSource interface {
	// OpenChunk streams the sealed chunk that starts at first. The caller closes the stream.
	OpenChunk(ctx context.Context, first ledger.Version) (io.ReadCloser, error)
}

// ChunkSources are the sources of a repair.
type ChunkSources struct {
	// Peers is in order of preference.
	Peers []Peer
	// Archive is nil for a node without one.
	Archive ChunkSource
	// OmitsArchive excludes Archive, and the peers that would read theirs.
	OmitsArchive bool
}

// trySources is tryPeers for the chunk that starts at first. The peers that have a local file precede every
// read of an archive, which may hang. The other peers come last, for a node that cannot read its own archive.
func (s ChunkSources) trySources(ctx context.Context, first ledger.Version, attempt func(ChunkSource) error) error {
	if s.Archive == nil {
		return tryPeers(ctx, s.Peers, func(peer Peer) error { return attempt(peer) })
	}
	fallbacks := []ChunkSource{s.Archive}
	peersErr := tryPeers(ctx, s.Peers, func(peer Peer) error {
		holding, err := queryHolding(ctx, peer, HoldingQuery{})
		if err == nil && holding.FirstVersion > first {
			err = fmt.Errorf("its files start at version %d", holding.FirstVersion)
		}
		if err == nil || errors.Is(err, errors.ErrUnsupported) {
			return attempt(peer)
		}
		fallbacks = append(fallbacks, peer)
		return newPeerError("%v", err)
	})
	if s.OmitsArchive || !errors.Is(peersErr, ErrNoSource) {
		return peersErr
	}
	err := tryPeers(ctx, fallbacks, attempt)
	if errors.Is(err, ErrNoSource) {
		return fmt.Errorf("%w; from the archive: %w", peersErr, err)
	}
	return err
}

// mayHavePruned reports whether peer may serve the chunk that starts at first from its archive.
func mayHavePruned(ctx context.Context, peer ChunkSource, first ledger.Version) bool {
	holding, err := queryHolding(ctx, peer, HoldingQuery{})
	return err != nil || first < holding.FirstVersion
}
