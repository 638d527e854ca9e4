package catchup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// Without an archive, a ledger is copied as authenticated frames. Where no peer can send those, the node takes each chunk's
// best file as it is, or leaves a gap. It then has the peers' alarm, and its replica repairs the chunk if a copy appears.

const chunkHeaderPath = "/catchup/v1/chunk-header"

// OpenChunkHeader implements deferringPeer.
func (s *Source) OpenChunkHeader(_ context.Context, first ledger.Version) (io.ReadCloser, error) {
	header, err := s.chunks.ReadUnauthenticatedHeader(first)
	if err != nil {
		return nil, err
	}
	return newMemoryStream(s.chunks.EncodeChunkHeader(&header)), nil
}

// OpenChunkHeader implements deferringPeer.
func (c Client) OpenChunkHeader(ctx context.Context, first ledger.Version) (io.ReadCloser, error) {
	return c.openStream(ctx, fmt.Sprintf("%s?first=%d", chunkHeaderPath, first))
}

// passUnservedChunk moves the end of the ledger past the chunk whose frames no peer has sent.
func (r *receiver) passUnservedChunk(ctx context.Context) error {
	if err := r.chunks.Sync(); err != nil {
		return err
	}
	if err := checkPeersAnswer(ctx, r.Peers); err != nil {
		return err
	}
	first := r.chunks.GetLastSealedVersion() + 1
	found, err := FileSources{r.Peers, r.IsReplaced}.findFileHolders(ctx, first)
	if err != nil {
		return err
	} else if len(found.peers) > 0 {
		r.startStep("copying the chunk that starts at version %d", first)
		return r.appendChunk(ctx, found, first)
	}
	if !r.chunks.IsOpenChunkEmpty() && !r.startedWithNewStore {
		return fmt.Errorf("%w: this node has the only records of the chunk that starts at version %d", ErrNoSource, first)
	}
	next, err := r.fetchNextHeldHeader(ctx, found.missing.Last+1)
	if err != nil {
		return err
	}
	r.startStep("skipping the lost versions %d to %d", first, next.GetFirstVersion()-1)
	return r.chunks.ContinueAfterGap(next)
}

// fetchNextHeldHeader returns the header of the chunk that starts at first, or after the runs of files from there that no member has.
func (r *receiver) fetchNextHeldHeader(ctx context.Context, first ledger.Version) (*ledger.ChunkHeader, error) {
	for {
		header, headerErr := r.fetchUnauthenticatedHeader(ctx, first)
		if headerErr == nil {
			return header, nil
		}
		found, err := FileSources{r.Peers, r.IsReplaced}.findFileHolders(ctx, first)
		if err != nil || len(found.peers) > 0 {
			return nil, headerErr
		}
		first = found.missing.Last + 1
	}
}

// fetchUnauthenticatedHeader returns the header of the chunk that starts at first, from any peer.
func (r *receiver) fetchUnauthenticatedHeader(ctx context.Context, first ledger.Version) (*ledger.ChunkHeader, error) {
	var header ledger.ChunkHeader
	return &header, tryPeers(ctx, r.Peers, func(peer Peer) (err error) {
		source, isDeferring := peer.(deferringPeer)
		if !isDeferring {
			return newPeerError("it serves no header of a chunk")
		}
		header, err = r.fetchChunkHeader(ctx, func(ctx context.Context) (io.ReadCloser, error) { return source.OpenChunkHeader(ctx, first) })
		if err == nil && header.GetFirstVersion() != first {
			return newPeerError("received the header before version %d, expected %d", header.GetFirstVersion(), first)
		}
		return err
	})
}

// checkPeersAnswer keeps a paused peer from delaying the next Run by the long timeout of a verification.
func checkPeersAnswer(ctx context.Context, peers []Peer) error {
	for _, peer := range peers {
		queryContext, cancel := context.WithTimeout(ctx, surveyTimeout)
		_, err := queryHolding(queryContext, peer, HoldingQuery{})
		cancel()
		if err != nil && !errors.Is(err, errPeerUnavailable) {
			return fmt.Errorf("%w: a peer does not say which chunks it has: %s", ErrNoSource, err.Error())
		}
	}
	return nil
}

func (r *receiver) appendChunk(ctx context.Context, found fileHolders, first ledger.Version) error {
	return tryPeers(ctx, found.peers, func(peer Peer) error {
		name, stream, err := openUnauthenticatedChunk(ctx, peer, first, r.recordReceivedBytes)
		var next *ledger.ChunkHeader
		if err == nil && found.isDamaged {
			next, err = r.fetchNextHeldHeader(ctx, name.LastVersion+1)
		}
		if err != nil {
			return err
		}
		return attributeInvalidData(r.chunks.AppendSealedChunk(name, stream, next))
	})
}

// splitMissingRun copies the first chunk that a peer has within the run of missing files whose start, at first, no peer supplies.
func splitMissingRun(ctx context.Context, chunks *chunkstore.Store, first ledger.Version, sources ChunkSources, throttle pacing.Throttle) error {
	run, _ := chunks.FindSealedChunk(first)
	for next := first; ; {
		end := run.LastVersion
		for _, peer := range sources.Peers {
			holding, err := queryHolding(ctx, peer, HoldingQuery{Versions: chunkstore.VersionRange{First: next, Last: next}})
			if err == nil && holding.ChunkEndVersion >= next {
				end = min(end, holding.ChunkEndVersion)
			}
		}
		if next = end + 1; next > run.LastVersion {
			return nil
		}
		if err := replaceChunk(ctx, chunks, next, sources, throttle); errors.Is(err, chunkstore.ErrNotFound) {
			return nil // The run has changed meanwhile.
		} else if !errors.Is(err, ErrNoSource) {
			return err
		}
	}
}

// replaceWithWellFormedChunk repairs a chunk whose authentication needs one that every peer has lost. The original is kept.
func replaceWithWellFormedChunk(ctx context.Context, chunks *chunkstore.Store, first ledger.Version, peers []Peer, throttle pacing.Throttle) error {
	return tryPeers(ctx, peers, func(peer Peer) error {
		if holding, err := queryHolding(ctx, peer, HoldingQuery{Versions: chunkstore.VersionRange{First: first, Last: first}}); err != nil {
			return newPeerError("%v", err)
		} else if len(holding.WellFormed) == 0 {
			return newPeerError("it has no well-formed file")
		}
		_, stream, err := openUnauthenticatedChunk(ctx, peer, first, throttle)
		if err == nil {
			err = chunks.KeepOriginalChunk(first)
		}
		if err != nil {
			return err
		}
		return attributeInvalidData(chunks.ReplaceChunk(first, stream))
	})
}

// CopyDeferredChunkBeforeGap follows a failed CopyDeferredChunk of a node without an archive. It skips the newest deferred
// chunks of which no peer has a file, and copies the next one, even if it is damaged or cannot be authenticated.
// It returns ErrNoSource while any peer does not answer, because the end of the copy makes the node ready.
func CopyDeferredChunkBeforeGap(ctx context.Context, chunks *chunkstore.Store, firstAvailable ledger.Version, sources FileSources, throttle pacing.Throttle) error {
	for last := chunks.GetLastDeferredVersion(); last >= firstAvailable; {
		found, err := sources.findFileHolders(ctx, last)
		if err != nil {
			return err
		} else if len(found.peers) == 0 {
			last = found.missing.First - 1
			continue
		}
		return tryPeers(ctx, found.peers, func(peer Peer) error {
			name, stream, err := openUnauthenticatedChunk(ctx, peer, last, throttle)
			if err != nil {
				return err
			} else if name.LastVersion != last {
				return newPeerError("received chunk %s, expected last version %d", name, last)
			}
			err = chunks.PrependChunkBeforeGap(name, stream, found.isDamaged)
			if _, isLocalDamage := errors.AsType[*chunkstore.DamageError](err); isLocalDamage {
				return err
			}
			return attributeInvalidData(err, chunkstore.ErrInvalidCopy)
		})
	}
	return chunks.MarkDeferredChunksMissing()
}

// openUnauthenticatedChunk reads ranges, because a peer serves those without authenticating them.
func openUnauthenticatedChunk(ctx context.Context, peer Peer, version ledger.Version, throttle pacing.Throttle) (ledger.ChunkName, io.Reader, error) {
	name, content, err := NewPeerChunks(ctx, func() []Peer { return []Peer{peer} }).OpenChunk(version)
	if err != nil {
		return name, nil, newPeerError("%v", err)
	}
	return name, peerStream{io.NopCloser(bufio.NewReaderSize(content, transferBytes)), throttle}, nil
}
