package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/cosign"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// scrubStartDelay leaves the disk to the log replay after a replica opens.
	scrubStartDelay = time.Second
	// scrubInterval is the idle time between two passes.
	scrubInterval = time.Hour
)

// runScrubs scrubs the store and the ledger concurrently, within one rate limit: a
// pass over a long ledger takes days, and must not delay the store's.
func (m *maintainer) runScrubs(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() { m.scrubStore(ctx) })
	workers.Go(func() { m.scrubChunks(ctx) })
	workers.Go(func() { m.scrubLog(ctx) })
	for timing.SleepUntilTick(ctx, scrubSaveInterval) {
		m.saveScrubPosition()
	}
	workers.Wait()
	m.saveScrubPosition()
}

func (m *maintainer) recordScrubPass(kind string, reset func(*scrubPosition)) {
	m.repairs.scrubs.updatePosition(func(position *scrubPosition) {
		position.CompletedAt[kind] = time.Now()
		reset(position)
	})
	m.repairs.metrics.scrubPasses.WithLabelValues(kind).Inc()
}

// waitForScrub reports whether dueAt came before ctx ended.
func waitForScrub(ctx context.Context, dueAt time.Time) bool {
	return timing.SleepContext(ctx, max(time.Until(dueAt), scrubStartDelay))
}

// checkScrubResult reports whether the scrub continues. A failure that is not
// damage goes to the supervisor, like any other failed read.
func (m *maintainer) checkScrubResult(ctx context.Context, err error) bool {
	if ctx.Err() != nil {
		return false
	}
	// Only a chunk that was pruned during its scrub needs the archive.
	if err != nil && !errors.Is(err, chunkstore.ErrArchiveUnavailable) && !m.reportDamage(err) {
		m.current.stopWithError(fmt.Errorf("scrub: %w", err))
		return false
	}
	return true
}

// scrubStore verifies the retained snapshot files, recomputes the state digest,
// and compares the state hash with the voters'.
func (m *maintainer) scrubStore(ctx context.Context) {
	committed, state := m.current.replica.GetStore(), m.repairs
	verifyFiles := func(kind string, verify func(pacing.Throttle) error) bool {
		if !m.checkScrubResult(ctx, verify(newThrottle(ctx, m.scrubLimiter, state.metrics.scrubbedBytes.WithLabelValues(kind)))) {
			return false
		}
		m.recordScrubPass(kind, func(p *scrubPosition) {
			p.SnapshotFiles, p.Digest, p.IsDigestNext = store.FileCursor{}, nil, kind == kindSnapshot
		})
		return true
	}
	verifySnapshotFiles := func(throttle pacing.Throttle) error {
		return committed.ResumeSnapshotVerification(state.scrubs.getPosition().SnapshotFiles, throttle, func(cursor store.FileCursor) {
			state.scrubs.updatePosition(func(p *scrubPosition) { p.SnapshotFiles = cursor })
		})
	}
	verifyDigest := func(throttle pacing.Throttle) error { return m.verifyDigest(ctx, throttle) }
	for state.checkStore() == nil && waitForScrub(ctx, state.storeScrubDueAt) {
		// An interrupted digest goes first. One without a cursor does so only once,
		// so that restarts keep neither part from its turn.
		start := state.scrubs.getPosition()
		state.scrubs.updatePosition(func(p *scrubPosition) { p.IsDigestNext = len(p.Digest) > 0 })
		if !start.IsDigestNext && !verifyFiles(kindSnapshot, verifySnapshotFiles) || !verifyFiles(kindStore, verifyDigest) {
			return
		}
		if isResumed := start.IsDigestNext || start.SnapshotFiles.EndIndex != 0; !isResumed {
			state.storeScrubDueAt = time.Now().Add(scrubInterval)
		}
		// The service reports a result itself. Without one, compareStates follows.
		if scrubbed := committed.GetScrubbedState(); scrubbed != nil && committed.GetDamage() == nil {
			_ = m.hashService.CompareState(ctx, cosign.Request{Index: scrubbed.Index, Priority: cosign.PriorityScrub}, scrubbed.Statement)
		}
	}
}

// verifyDigest starts its pass again after each call of m.cancelDigestPass.
func (m *maintainer) verifyDigest(ctx context.Context, throttle pacing.Throttle) error {
	committed, scrubs := m.current.replica.GetStore(), &m.repairs.scrubs
	for {
		passContext, cancel := context.WithCancel(context.Background())
		m.cancelDigestPass.Store(&cancel)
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

// scrubChunks verifies the local chunks in order. A pass keeps its position and its end across restarts.
func (m *maintainer) scrubChunks(ctx context.Context) {
	chunks, state := m.current.replica.GetChunks(), m.repairs
	throttle := newThrottle(ctx, m.scrubLimiter, state.metrics.scrubbedBytes.WithLabelValues(kindChunk))
	recordVersion := func(version ledger.Version) {
		state.scrubs.updatePosition(func(p *scrubPosition) { p.ChunkVersion = version })
		state.metrics.scrubbedVersion.Set(float64(version))
	}
	for waitForScrub(ctx, state.chunkScrubDueAt) {
		state.scrubs.updatePosition(func(p *scrubPosition) { p.ChunkEndVersion = cmp.Or(p.ChunkEndVersion, chunks.GetLastID().Version) })
		start := state.scrubs.getPosition()
		for version := start.ChunkVersion; version < start.ChunkEndVersion; {
			next := max(version+1, chunks.GetFirstLocalVersion())
			name, isSealed := chunks.FindSealedChunk(next)
			if !isSealed {
				break
			}
			if !m.checkScrubResult(ctx, chunks.ResumeChunkVerification(next, throttle, recordVersion)) {
				return
			}
			chunks.EvictChunk(name.FirstVersion)
			version = name.LastVersion
			recordVersion(version)
		}
		// The rest of an interrupted pass is followed by the next without a pause.
		if start.ChunkVersion == 0 {
			state.chunkScrubDueAt = time.Now().Add(scrubInterval)
		}
		m.recordScrubPass(kindChunk, func(p *scrubPosition) { p.ChunkVersion, p.ChunkEndVersion = 0, 0 })
		if !m.checkScrubResult(ctx, chunks.VerifyOpenChunk(throttle)) {
			return
		}
	}
}
