package scrub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// scrubStore verifies the retained snapshot files, recomputes the state digest, and compares the state hash with the voters'.
func (s *Scrubber) scrubStore(ctx context.Context) (isWhole, continues bool) {
	if s.Health.CheckStore() != nil {
		return false, false
	}
	committed := s.Current.Replica.GetStore()
	verifyFiles := func(kind string, verify func(pacing.Throttle) error) bool {
		if !s.checkScrubResult(ctx, verify(s.newThrottle(ctx, kind))) {
			return false
		}
		s.recordScrubPass(kind, func(p *scrubPosition) {
			p.SnapshotFiles, p.Digest, p.IsDigestNext = store.FileCursor{}, nil, kind == health.KindSnapshot
		})
		return true
	}
	verifySnapshotFiles := func(throttle pacing.Throttle) error {
		return committed.ResumeSnapshotVerification(s.Progress.getPosition().SnapshotFiles, throttle, func(cursor store.FileCursor) {
			s.Progress.updatePosition(func(p *scrubPosition) { p.SnapshotFiles = cursor })
		})
	}
	verifyDigest := func(throttle pacing.Throttle) error { return s.VerifyDigest(ctx, throttle) }

	// An interrupted digest goes first. One without a cursor does so only once,
	// so that restarts keep neither part from its turn.
	start := s.Progress.getPosition()
	s.Progress.updatePosition(func(p *scrubPosition) { p.IsDigestNext = len(p.Digest) > 0 })
	if !start.IsDigestNext && !verifyFiles(health.KindSnapshot, verifySnapshotFiles) || !verifyFiles(health.KindStore, verifyDigest) {
		return false, false
	}
	s.isShortOfSpace.Store(false)
	if scrubbed := committed.GetScrubbedState(); scrubbed != nil && committed.GetDamage() == nil {
		s.CompareState(ctx, *scrubbed)
	}
	return !start.IsDigestNext && start.SnapshotFiles.EndIndex == 0, true
}

// scrubChunks verifies the local chunks in order. A pass keeps its position and its end across restarts.
func (s *Scrubber) scrubChunks(ctx context.Context) (isWhole, continues bool) {
	chunks, throttle := s.Current.Replica.GetChunks(), s.newThrottle(ctx, health.KindChunk)
	recordVersion := func(version ledger.Version) {
		s.Progress.updatePosition(func(p *scrubPosition) { p.ChunkVersion = version })
		s.Health.Metrics.ScrubbedVersion.Set(float64(version))
	}
	s.Progress.updatePosition(func(p *scrubPosition) { p.ChunkEndVersion = cmp.Or(p.ChunkEndVersion, chunks.GetLastID().Version) })
	start := s.Progress.getPosition()
	for version := start.ChunkVersion; version < start.ChunkEndVersion; {
		next := max(version+1, chunks.GetFirstLocalVersion())
		name, isSealed := chunks.FindSealedChunk(next)
		if !isSealed {
			break
		}
		if !s.checkScrubResult(ctx, chunks.ResumeChunkVerification(next, throttle, recordVersion)) {
			return false, false
		}
		chunks.EvictChunk(name.FirstVersion)
		version = name.LastVersion
		recordVersion(version)
	}
	s.recordScrubPass(health.KindChunk, func(p *scrubPosition) { p.ChunkVersion, p.ChunkEndVersion = 0, 0 })
	return start.ChunkVersion == 0, s.checkScrubResult(ctx, chunks.VerifyOpenChunk(throttle))
}

// scrubLog verifies the WAL segments that only a lagging peer needs, which no start reads.
func (s *Scrubber) scrubLog(ctx context.Context) (isWhole, continues bool) {
	return true, s.checkScrubResult(ctx, s.Current.Replica.ScrubLog(s.newThrottle(ctx, health.KindWAL)))
}

func (s *Scrubber) recordScrubPass(kind string, reset func(*scrubPosition)) {
	s.Progress.updatePosition(func(position *scrubPosition) {
		position.CompletedAt[kind] = time.Now()
		reset(position)
	})
	s.Health.Metrics.ScrubPasses.WithLabelValues(kind).Inc()
}

// checkScrubResult reports whether the scrub continues. A failure that is not
// damage goes to the supervisor, like any other failed read.
func (s *Scrubber) checkScrubResult(ctx context.Context, err error) bool {
	if ctx.Err() != nil {
		return false
	}
	// Only a chunk that was pruned during its scrub needs the archive.
	if err != nil && !errors.Is(err, chunkstore.ErrArchiveUnavailable) && !s.ReportDamage(err) {
		s.Current.StopWithError(fmt.Errorf("scrub: %w", err))
		return false
	}
	return true
}

// VerifyDigest starts its pass again after each call of CancelDigestPass.
func (s *Scrubber) VerifyDigest(ctx context.Context, throttle pacing.Throttle) error {
	committed, scrubs := s.Current.Replica.GetStore(), s.Progress
	for {
		passContext, cancel := context.WithCancel(context.Background())
		s.cancelDigestPass.Store(&cancel)
		err := committed.ResumeDigestVerification(scrubs.getPosition().Digest, func(bytes int) error {
			return cmp.Or(throttle(bytes), passContext.Err())
		}, func(cursor store.DigestCursor) {
			scrubs.updatePosition(func(p *scrubPosition) { p.Digest, p.IsDigestNext = cursor, true })
		})
		if cancel(); ctx.Err() != nil || !errors.Is(err, context.Canceled) {
			return err
		}
		if err := committed.DiscardDigestPass(); err != nil {
			return err
		}
	}
}

func (s *Scrubber) saveScrubPosition() {
	// Damage is known only in memory, so the position that is saved stays before it.
	maxChunkVersion := ledger.Version(math.MaxUint64)
	if damaged := s.Health.ListDamagedChunks(); len(damaged) > 0 {
		maxChunkVersion = damaged[0].FirstVersion - 1
	}
	if err := s.Progress.saveFile(s.Disk.GetPath(datadir.ScrubFileName), maxChunkVersion); err != nil {
		s.Logger.Warn("a restart will repeat part of the scrub", "error", err)
	}
}
