package catchup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// canSkipLostChunks reports whether a copy of frames has failed at the end of a ledger that may get a gap.
// The store must be new: the root at its flush point could need a skipped chunk, and the replica would then not open.
func (r *receiver) canSkipLostChunks() bool {
	if r.HasArchive || r.unservedVersion == 0 || r.committed == nil {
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
	if err := checkPeersAnswer(ctx, r.Peers); err != nil {
		return err
	}
	for first := r.chunks.GetLastSealedVersion() + 1; ; {
		holders, missing, err := findFileHolders(ctx, r.Peers, first)
		if err != nil {
			return err
		} else if len(holders) > 0 {
			r.startStep("copying the chunk that starts at version %d", first)
			return r.appendChunk(ctx, holders, first)
		}
		first = missing.Last + 1
	}
}

// checkPeersAnswer keeps a paused peer from delaying the next Run by the long timeout of a verification.
func checkPeersAnswer(ctx context.Context, peers []Peer) error {
	for _, peer := range peers {
		queryContext, cancel := context.WithTimeout(ctx, surveyTimeout)
		_, err := queryHolding(queryContext, peer, HoldingQuery{})
		cancel()
		if err != nil {
			return fmt.Errorf("%w: a peer does not say which chunks it has: %s", ErrNoSource, err.Error())
		}
	}
	return nil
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
		holders, missing, err := findFileHolders(ctx, peers, last)
		if err != nil {
			return err
		} else if len(holders) == 0 {
			last = missing.First - 1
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

// findFileHolders is the only rule by which a copy skips a chunk. It returns the peers that authenticate their sealed file with
// version, or else those that have any such file, even an unreadable one. Without holders, every peer has stated that it has
// no file with a version in missing. Anything else is ErrNoSource, because the end of a copy can remove the last holder.
func findFileHolders(ctx context.Context, peers []Peer, version ledger.Version) (holders []Peer, missing chunkstore.VersionRange, _ error) {
	var verifiedHolders []Peer
	var detached []chunkstore.VersionRange
	var absenceCount int
	missing.Last = math.MaxUint64
	for _, peer := range peers {
		holding, queryErr := queryHolding(ctx, peer, HoldingQuery{Versions: chunkstore.VersionRange{First: version, Last: version}})
		detached = slices.Concat(detached, holding.Detached, holding.PossiblyDetached)
		switch {
		case queryErr != nil:
			return nil, missing, fmt.Errorf("%w: a peer may have version %d: %s", ErrNoSource, version, queryErr.Error())
		case holding.FirstVersion > version && holding.IsDeferred:
			missing.Last = min(missing.Last, holding.FirstVersion-1)
			absenceCount++
		case holding.ChunkEndVersion < version: // The peer has pruned version, or has not sealed it.
		case holding.MissingStartVersion != 0 && holding.MissingStartVersion <= version:
			missing.First, missing.Last = max(missing.First, holding.MissingStartVersion), min(missing.Last, holding.ChunkEndVersion)
			absenceCount++
		case len(holding.Verified) > 0:
			verifiedHolders = append(verifiedHolders, peer)
		default:
			holders = append(holders, peer)
		}
	}
	if len(verifiedHolders) > 0 {
		holders = verifiedHolders
	}
	isDetached := slices.ContainsFunc(detached, func(held chunkstore.VersionRange) bool {
		return held.First <= missing.Last && missing.First <= held.Last
	})
	if len(holders) == 0 && (absenceCount < len(peers) || missing.First == 0 || isDetached) {
		return nil, missing, fmt.Errorf("%w: version %d is pruned, unsealed or detached on a peer, or deferred on all", ErrNoSource, version)
	}
	return holders, missing, nil
}

// openUnauthenticatedChunk reads ranges, because a peer serves those without authenticating them.
func openUnauthenticatedChunk(ctx context.Context, peer Peer, version ledger.Version, throttle pacing.Throttle) (ledger.ChunkName, io.Reader, error) {
	name, content, err := NewPeerChunks(ctx, func() []Peer { return []Peer{peer} }).OpenChunk(version)
	if err != nil {
		return name, nil, newPeerError("%v", err)
	}
	return name, peerStream{io.NopCloser(bufio.NewReaderSize(content, transferBytes)), throttle}, nil
}
