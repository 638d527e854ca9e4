package catchup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// canSkipLostChunks reports whether a copy of frames has failed at the end of a ledger that may get a gap.
// The store must be new: the root at its flush point could need a skipped chunk, and the replica would then not open.
func (r *receiver) canSkipLostChunks() bool {
	if r.HasArchive || r.Silences == nil || r.unservedVersion == 0 || r.committed == nil {
		return false
	}
	_, _, hasRoot := r.committed.GetDurableRoot()
	return !hasRoot
}

// copyNextHeldChunk appends the first sealed chunk after the local ones that a peer has. The chunks
// before it stay missing, as they are on the peers, and the replica repairs them if a copy appears.
func (r *receiver) copyNextHeldChunk(ctx context.Context) error {
	if err := r.chunks.Sync(); err != nil {
		return err
	}
	first := r.chunks.GetLastSealedVersion() + 1
	peers, err := r.listSurveyedPeers(ctx, first)
	if err != nil {
		return err
	}
	for {
		verifiedPeers, last, err := findVerifiedCopies(ctx, peers, first)
		if err != nil {
			return err
		}
		r.startStep("copying the chunk that starts at version %d", first)
		if len(verifiedPeers) > 0 {
			return r.appendChunk(ctx, verifiedPeers, first)
		}
		// A lost chunk prevents the authentication of some blocks of earlier ones, whose other blocks stay readable.
		if err := r.appendChunk(ctx, peers, first); !errors.Is(err, ErrNoSource) {
			return err
		}
		first = last + 1
	}
}

// listSurveyedPeers returns the peers that say which chunks they have. It returns ErrNoSource while another
// peer or an archive may have version, since the promotion of a learner can remove the last holder.
func (r *receiver) listSurveyedPeers(ctx context.Context, version ledger.Version) (peers []Peer, _ error) {
	var holders []Holder
	for _, peer := range r.Peers {
		holder, _ := peer.(Holder) // A nil Holder is surveyed as an earlier release.
		holders = append(holders, holder)
	}
	for index, member := range (&CopyCheck{Silences: r.Silences}).surveyMembers(ctx, holders, 0) {
		switch {
		case member.isAwaited, member.isEarlierRelease(), member.FirstVersion > version && !member.IsDeferred:
			return nil, fmt.Errorf("%w: a peer or its archive may have version %d", ErrNoSource, version)
		case member.err == nil:
			peers = append(peers, r.Peers[index])
		}
	}
	return peers, nil
}

// findVerifiedCopies returns the peers that authenticate the sealed chunk at first. No file of a peer starts after first and through last.
func findVerifiedCopies(ctx context.Context, peers []Peer, first ledger.Version) (verifiedPeers []Peer, last ledger.Version, _ error) {
	last, isSealed := math.MaxUint64, false
	for _, peer := range peers {
		switch holding, err := queryHolding(ctx, peer, HoldingQuery{Versions: chunkstore.VersionRange{First: first, Last: first}}); {
		case err != nil:
			return nil, 0, fmt.Errorf("%w: %w", ErrNoSource, newPeerError("%v", err))
		case holding.FirstVersion > first:
			last = min(last, holding.FirstVersion-1)
		case holding.ChunkEndVersion >= first:
			if last, isSealed = min(last, holding.ChunkEndVersion), true; len(holding.Verified) > 0 {
				verifiedPeers = append(verifiedPeers, peer)
			}
		}
	}
	if !isSealed {
		return nil, 0, fmt.Errorf("%w: no peer has sealed version %d", ErrNoSource, first)
	}
	return verifiedPeers, last, nil
}

// appendChunk reads ranges, because a peer serves those without authenticating them.
func (r *receiver) appendChunk(ctx context.Context, peers []Peer, first ledger.Version) error {
	return tryPeers(ctx, peers, func(peer Peer) error {
		_, content, err := NewPeerChunks(ctx, func() []Peer { return []Peer{peer} }).OpenChunk(first)
		if err != nil {
			return newPeerError("%v", err)
		}
		stream := io.NopCloser(bufio.NewReaderSize(content, transferBytes))
		return attributeInvalidData(r.chunks.AppendSealedChunk(first, peerStream{stream, r.recordReceivedBytes}))
	})
}
