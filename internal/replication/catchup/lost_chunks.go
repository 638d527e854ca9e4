package catchup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"hubbard.example/ledgerkv/internal/base/pacing"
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

func (r *receiver) appendChunk(ctx context.Context, peers []Peer, first ledger.Version) error {
	return tryPeers(ctx, peers, func(peer Peer) error {
		_, stream, err := openUnauthenticatedChunk(ctx, peer, first, r.recordReceivedBytes)
		if err != nil {
			return err
		}
		return attributeInvalidData(r.chunks.AppendSealedChunk(first, stream))
	})
}

// CopyDeferredChunkBeforeGap follows a failed CopyDeferredChunk of a node without an archive. It skips the newest deferred
// chunks of which no peer has a file, and copies the next one, even if a missing file prevents its authentication.
// It returns ErrNoSource while any peer does not answer, because the end of the copy makes the node ready.
func CopyDeferredChunkBeforeGap(ctx context.Context, chunks *chunkstore.Store, firstAvailable ledger.Version, peers []Peer, throttle pacing.Throttle) error {
	for last := chunks.GetLastDeferredVersion(); last >= firstAvailable; {
		holders, missingStart, err := findFileHolders(ctx, peers, last)
		if err != nil {
			return err
		} else if len(holders) == 0 {
			last = missingStart - 1
			continue
		}
		return tryPeers(ctx, holders, func(peer Peer) error {
			name, stream, err := openUnauthenticatedChunk(ctx, peer, last, throttle)
			if err != nil {
				return err
			} else if name.LastVersion != last {
				return newPeerError("received chunk %s, expected last version %d", name, last)
			}
			err = chunks.PrependChunkBeforeGap(name, stream)
			if _, isLocalDamage := errors.AsType[*chunkstore.DamageError](err); isLocalDamage {
				return err
			}
			return attributeInvalidData(err, chunkstore.ErrInvalidCopy)
		})
	}
	return chunks.MarkDeferredChunksMissing()
}

// findFileHolders returns the peers that may have a file with version, intact or not. If there is none, no peer has a file from missingStart through version.
func findFileHolders(ctx context.Context, peers []Peer, version ledger.Version) (holders []Peer, missingStart ledger.Version, _ error) {
	for _, peer := range peers {
		switch holding, queryErr := queryHolding(ctx, peer, HoldingQuery{Versions: chunkstore.VersionRange{First: version, Last: version}}); {
		case queryErr != nil:
			return nil, 0, fmt.Errorf("%w: a peer may have version %d: %s", ErrNoSource, version, queryErr.Error())
		case holding.FirstVersion > version && holding.IsDeferred:
		case holding.MissingStartVersion != 0 && holding.MissingStartVersion <= version:
			missingStart = max(missingStart, holding.MissingStartVersion)
		default:
			holders = append(holders, peer)
		}
	}
	if len(holders) == 0 && missingStart == 0 {
		return nil, 0, fmt.Errorf("%w: every peer has deferred version %d", ErrNoSource, version)
	}
	return holders, missingStart, nil
}

// openUnauthenticatedChunk reads ranges, because a peer serves those without authenticating them.
func openUnauthenticatedChunk(ctx context.Context, peer Peer, version ledger.Version, throttle pacing.Throttle) (ledger.ChunkName, io.Reader, error) {
	name, content, err := NewPeerChunks(ctx, func() []Peer { return []Peer{peer} }).OpenChunk(version)
	if err != nil {
		return name, nil, newPeerError("%v", err)
	}
	return name, peerStream{io.NopCloser(bufio.NewReaderSize(content, transferBytes)), throttle}, nil
}
