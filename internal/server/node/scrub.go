package node

import (
	"context"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/cosign"
	"hubbard.example/ledgerkv/internal/storage/store"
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

// scrubStore verifies the retained snapshot files, recomputes the state digest,
// and compares the state hash with the voters'.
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
		// The service reports a result itself. Without one, compareStates follows.
		if scrubbed := committed.GetScrubbedState(); scrubbed != nil && committed.GetDamage() == nil {
			_ = m.hashService.CompareState(ctx, cosign.Request{Index: scrubbed.Index, Priority: cosign.PriorityScrub}, scrubbed.Statement)
		}
	}
}

// scrubChunks verifies the local sealed chunks in order. A pass continues across restarts.
func (m *maintainer) scrubChunks(ctx context.Context) {
	chunks, state := m.current.replica.GetChunks(), m.repairs
	throttle := newThrottle(ctx, m.scrubLimiter, state.metrics.scrubbedBytes.WithLabelValues(kindChunk))
	position := m.loadScrubPosition()
	// Damage is known only in memory, so the position that is saved stays before it.
	savePosition := func() {
		saved := position
		if damaged := m.listDamagedChunks(); len(damaged) > 0 {
			saved = min(saved, damaged[0].FirstVersion-1)
		}
		m.saveScrubPosition(saved)
	}
	defer savePosition()
	for waitForScrub(ctx, state.chunkScrubDueAt) {
		// The rest of an interrupted pass is followed by the next without a pause.
		idleTime := scrubInterval
		if position > 0 {
			idleTime = 0
		}
		for passEnd, savedAt := chunks.GetLastID().Version, time.Now(); position < passEnd; {
			name, isSealed := chunks.FindSealedChunk(max(position+1, chunks.GetFirstLocalVersion()))
			if !isSealed {
				break
			}
			if !m.checkScrubResult(ctx, chunks.VerifyChunk(name.FirstVersion, throttle)) {
				return
			}
			position = name.LastVersion
			state.metrics.scrubbedVersion.Set(float64(position))
			if time.Since(savedAt) >= scrubSaveInterval {
				savePosition()
				savedAt = time.Now()
			}
		}
		position, state.chunkScrubDueAt = 0, time.Now().Add(idleTime)
		savePosition()
		state.metrics.scrubPasses.WithLabelValues(kindChunk).Inc()
	}
}
