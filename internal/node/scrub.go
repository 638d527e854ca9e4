package node

import (
	"context"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/store"
	"hubbard.example/ledgerkv/internal/timing"
)

const (
	// scrubStartDelay leaves the disk to the log replay after a replica opens.
	scrubStartDelay = time.Second
	// scrubInterval is the idle time between two passes.
	scrubInterval = time.Hour
)

// The store and the ledger are scrubbed concurrently, within one rate limit: a
// pass over a long ledger takes days, and must not delay the store's.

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
	if err != nil && !m.reportDamage(err) {
		m.current.stopWithError(fmt.Errorf("scrub: %w", err))
		return false
	}
	return true
}

// scrubStore verifies the retained snapshot files and recomputes the state digest.
func (m *maintainer) scrubStore(ctx context.Context) {
	committed, state := m.current.replica.GetStore(), m.repairs
	verifyFiles := func(kind string, verify func(store.Throttle) error) bool {
		if !m.checkScrubResult(ctx, verify(newThrottle(ctx, m.scrubLimiter, state.metrics.scrubbedBytes.WithLabelValues(kind)))) {
			return false
		}
		state.metrics.scrubPasses.WithLabelValues(kind).Inc()
		return true
	}
	for state.checkStore() == nil && waitForScrub(ctx, state.storeScrubDueAt) {
		if !verifyFiles(kindSnapshot, committed.VerifySnapshotFiles) || !verifyFiles(kindStore, committed.VerifyDigest) {
			return
		}
		state.storeScrubDueAt = time.Now().Add(scrubInterval)
	}
}

// scrubChunks verifies the sealed chunks in order. A pass continues across reopened replicas.
func (m *maintainer) scrubChunks(ctx context.Context) {
	chunks, state := m.current.replica.GetChunks(), m.repairs
	throttle := newThrottle(ctx, m.scrubLimiter, state.metrics.scrubbedBytes.WithLabelValues(kindChunk))
	for waitForScrub(ctx, state.chunkScrubDueAt) {
		for _, name := range chunks.ListSealedChunks() {
			if name.LastVersion <= state.chunkScrubVersion {
				continue
			}
			if !m.checkScrubResult(ctx, chunks.VerifyChunk(name.FirstVersion, throttle)) {
				return
			}
			state.chunkScrubVersion = name.LastVersion
			state.metrics.scrubbedVersion.Set(float64(name.LastVersion))
		}
		state.chunkScrubVersion, state.chunkScrubDueAt = 0, time.Now().Add(scrubInterval)
		state.metrics.scrubPasses.WithLabelValues(kindChunk).Inc()
	}
}
