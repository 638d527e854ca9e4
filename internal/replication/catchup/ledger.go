package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// ledgerSyncBytes of frames, at least, share one Sync. Sealing each small chunk
// alone would take four fsyncs per chunk, during which nothing is received.
const ledgerSyncBytes = 32 << 20

// maxCopyCount allows one copy of a chunk before the later chunks are repaired, and one after.
const maxCopyCount = 2

// extendLedger makes the ledger durable through version, and checks its root there.
func (s *session) extendLedger(ctx context.Context, version ledger.Version, expectedRoot ledger.Hash) error {
	if err := s.copyLedger(ctx, version); err != nil {
		return err
	}
	return s.checkRoot(ctx, version, expectedRoot)
}

// copyLedger makes the ledger durable through version.
func (s *session) copyLedger(ctx context.Context, version ledger.Version) error {
	if s.chunks.GetLastID().Version < version {
		if err := s.deferArchivedChunks(ctx); err != nil {
			s.unservedVersion = s.chunks.GetLastID().Version + 1
			return err
		}
		if err := s.deferOldChunks(ctx); err != nil {
			return err
		}
		if s.DeclareFiles != nil && !s.hasDeclared {
			if err := s.DeclareFiles(ctx, s.chunks); err != nil {
				return newPeerError("%v", err)
			}
			s.hasDeclared = true
		}
	}
	if first := s.chunks.GetLastID().Version + 1; first <= version {
		s.startStep("copying ledger versions %d to %d", first, version)
		if err := s.fetchFramesOverAnyLink(ctx, version); err != nil {
			s.unservedVersion = first
			return fmt.Errorf("copy ledger versions %d to %d: %w", first, version, err)
		}
	}
	return s.chunks.Sync()
}

func (s *session) checkRoot(ctx context.Context, version ledger.Version, expectedRoot ledger.Hash) error {
	if s.chunks.IsRootPruned(version) {
		// The replica opens only once its store is past the pruned versions, at a root that is checked.
		return nil
	}
	root, err := s.chunks.GetRootHash(version)
	// The first repair may leave the start of a missing range.
	for range 2 {
		if damage, isDamaged := errors.AsType[*chunkstore.DamageError](err); isDamaged {
			if err := s.repairChunk(ctx, damage); errors.Is(err, ErrNoSource) && !s.HasArchive && version < s.newestDelta.Version {
				// The root needs a lost chunk. The peer's newest root covers the same records, and the store does not stay before it.
				return s.extendLedger(ctx, s.newestDelta.Version, s.newestDelta.Root)
			} else if err != nil {
				return err
			}
			root, err = s.chunks.GetRootHash(version)
		}
	}
	if err == nil && root != expectedRoot {
		return fmt.Errorf("%w: the first difference is in versions 1 to %d: tree root is %v, expected %v", replica.ErrDiverged, version, root, expectedRoot)
	}
	return err
}

// fetchFramesOverAnyLink extends the ledger through last. The session's own peer supplies what another fails to.
func (s *session) fetchFramesOverAnyLink(ctx context.Context, last ledger.Version) error {
	if s.SelectLedgerPeer != nil {
		if peer := s.SelectLedgerPeer(s.peer); peer != nil {
			if err := s.fetchFrames(ctx, peer, s.chunks.GetLastID().Version+1, last); !isPeerError(err) {
				return err
			}
		}
	}
	return s.fetchFrames(ctx, s.peer, s.chunks.GetLastID().Version+1, last)
}

// fetchFrames appends through the chunk store, which makes the files equal to the peer's.
func (s *session) fetchFrames(ctx context.Context, peer Peer, first, last ledger.Version) error {
	stream, err := s.meter.openStream(false, func() (io.ReadCloser, error) { return peer.OpenFrames(ctx, first, last) })
	if err != nil {
		return newPeerError("%v", err)
	}
	defer stream.Close()
	reader := ledger.NewFrameReader(peerStream{stream, s.newTransferThrottle(ctx)}, transferBytes)
	var writebackOffset, syncedOffset int64
	for version := first; version <= last; version++ {
		frame, err := reader.ReadFrame()
		if err == nil {
			err = s.chunks.AppendFrames(frame)
		}
		if err != nil {
			if version > first {
				s.meter.interruptionCount.Add(1)
			}
			return attributeInvalidData(err, io.EOF, chunkstore.ErrVersionGap, chunkstore.ErrDiverged)
		}
		switch offset := reader.GetOffset(); {
		case offset-writebackOffset < transferBytes:
		case offset-syncedOffset >= ledgerSyncBytes && s.chunks.NeedsSync():
			writebackOffset, syncedOffset, err = offset, offset, s.chunks.Sync()
		default:
			writebackOffset, err = offset, s.chunks.StartWriteback()
		}
		if err != nil {
			return err
		}
	}
	if end := s.chunks.GetLastID().Version; end != last {
		return newPeerError("received frames end at version %d", end)
	}
	return nil
}

// RepairChunk replaces the sealed chunks in the version range of damage that
// fail verification, and the damaged ones that authenticate them. chunks
// may be in use. It returns ErrNoSource if no source has an authentic copy.
func RepairChunk(ctx context.Context, chunks *chunkstore.Store, damage *chunkstore.DamageError, sources ChunkSources, throttle pacing.Throttle) error {
	damaged, _ := ledger.ParseChunkName(damage.FileName)
	// lostErr is that of the first chunk without a source.
	var lostErr error
	for first := damaged.FirstVersion; first <= damaged.LastVersion; {
		first = max(first, chunks.GetFirstLocalVersion())
		if name, isSealed := chunks.FindSealedChunk(first); !isSealed || name.FirstVersion != first || first > damaged.LastVersion {
			// The chunk was pruned, or reopening the ledger removed it from the end.
			return lostErr
		}
		err := verifyOrReplaceChunk(ctx, chunks, first, sources, throttle)
		if first < chunks.GetFirstLocalVersion() {
			continue
		}
		if errors.Is(err, ErrNoSource) && sources.Archive == nil {
			lostErr = cmp.Or(lostErr, fmt.Errorf("replace the chunk that starts at version %d: %w", first, err))
			err = splitMissingRun(ctx, chunks, first, sources, throttle)
		}
		if err != nil {
			return fmt.Errorf("replace the chunk that starts at version %d: %w", first, err)
		}
		// In a run of missing files, each copy shortens the listed range.
		name, _ := chunks.FindSealedChunk(first)
		first = max(first, name.LastVersion+1)
	}
	return lostErr
}

func verifyOrReplaceChunk(ctx context.Context, chunks *chunkstore.Store, first ledger.Version, sources ChunkSources, throttle pacing.Throttle) error {
	for copyCount := 0; ; {
		err := chunks.VerifyChunk(first, func(int) error { return ctx.Err() })
		if err == nil && copyCount > 0 && first > chunks.GetFirstLocalVersion() {
			// The previous record authenticates the term and the time in the copy's header.
			_, err = chunks.ReadFrames(first-1, 1)
		}
		damage, isDamaged := errors.AsType[*chunkstore.DamageError](err)
		switch {
		case !isDamaged:
			return err
		case damage.FirstVersion != first:
			err = RepairChunk(ctx, chunks, damage, sources, throttle)
		case copyCount < maxCopyCount:
			copyCount++
			err = replaceChunk(ctx, chunks, first, sources, throttle)
		}
		if err != nil {
			return err
		}
	}
}

func replaceChunk(ctx context.Context, chunks *chunkstore.Store, first ledger.Version, sources ChunkSources, throttle pacing.Throttle) error {
	err := replaceWithVerifiedChunk(ctx, chunks, first, sources, throttle)
	if errors.Is(err, ErrNoSource) && sources.Archive == nil {
		if copyErr := replaceWithWellFormedChunk(ctx, chunks, first, sources.Peers, throttle); !errors.Is(copyErr, ErrNoSource) {
			return copyErr
		}
	}
	return err
}

func replaceWithVerifiedChunk(ctx context.Context, chunks *chunkstore.Store, first ledger.Version, sources ChunkSources, throttle pacing.Throttle) error {
	return sources.trySources(ctx, first, func(source ChunkSource) error {
		if source == sources.Archive {
			// A failed rename closes the replica for a replacement of the directory, which requires a peer.
			if err := chunks.CheckReplaceable(first); err != nil {
				return attributeInvalidData(err, chunkstore.ErrNotReplaceable)
			}
		}
		mayReadArchive := source == sources.Archive || mayHavePruned(ctx, source, first)
		stream, err := source.OpenChunk(ctx, first)
		if err != nil {
			return newPeerError("%v", err)
		}
		defer stream.Close()
		if !mayReadArchive {
			return attributeInvalidData(chunks.ReplaceChunk(first, peerStream{stream, throttle}))
		}
		err = chunks.ReplaceChunkFromArchive(first, peerStream{stream, throttle}, func(next ledger.Version) (io.ReadCloser, error) {
			successor, err := source.OpenChunk(ctx, next)
			if err != nil {
				return nil, newPeerError("%v", err)
			}
			return struct {
				io.Reader
				io.Closer
			}{peerStream{successor, throttle}, successor}, nil
		})
		return attributeInvalidData(err)
	})
}
