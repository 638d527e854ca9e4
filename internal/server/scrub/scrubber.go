// Package scrub reads a node's store, chunks and write-ahead log in the background, to find damage before a peer or a client needs the file.
package scrub

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/volume"
	"hubbard.example/ledgerkv/internal/storage/store"
)

const (
	// StartDelay leaves the disk to the log replay after a replica opens.
	StartDelay = time.Second
	// passInterval is the idle time between two passes.
	passInterval = time.Hour
)

// Options configures New.
type Options struct {
	Config   *config.Config
	Logger   *slog.Logger
	Disk     *volume.Disk
	Health   *health.Tracker
	Progress *Progress
	Current  *instance.Instance
	// ReportDamage starts the repair that an error calls for, and reports whether there is one.
	ReportDamage func(error) bool
	// CompareState compares a scrubbed state with the voters'. It reports its result itself.
	CompareState func(context.Context, store.HashedState)
	// IsBusy, unless nil, reports that a peer is rebuilding, or that this node's commits are late.
	IsBusy func() bool
}

// Scrubber scrubs the files of one open replica.
type Scrubber struct {
	Options
	// Limiter is shared by all passes, and by other reads of the same priority.
	Limiter                            *pacing.Limiter
	requiredBytesPerSecond             atomic.Int64
	activePassCount, cancellationCount atomic.Int32
	// isPaused stops the passes, but no other user of Limiter.
	isPaused atomic.Bool
	// isShortOfSpace stays set until the end of a pass over the store.
	isShortOfSpace atomic.Bool
	// cancelDigestPass is nil until its first use.
	cancelDigestPass atomic.Pointer[context.CancelFunc]
}

// New starts no work.
func New(options Options) *Scrubber {
	s := &Scrubber{Options: options}
	s.Limiter = s.Disk.Governor.NewLimiter(s.Config.ScrubBytesPerSecond, s.getRequiredScrubRate)
	return s
}

// Run scrubs until ctx ends. The passes are concurrent, because one over a long ledger takes days, and must not delay the store's.
func (s *Scrubber) Run(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() { s.adjustScrubRate(ctx) })
	workers.Go(func() { s.repeatPass(ctx, &s.Progress.storeDueAt, s.scrubStore) })
	workers.Go(func() { s.repeatPass(ctx, &s.Progress.chunksDueAt, s.scrubChunks) })
	if s.Current.Follower == nil { // A standby has no log.
		workers.Go(func() { s.repeatPass(ctx, new(time.Time), s.scrubLog) })
	}
	for timing.SleepUntilTick(ctx, scrubSaveInterval) {
		s.saveScrubPosition()
	}
	workers.Wait()
	s.saveScrubPosition()
}

// repeatPass is the scheduler of every kind of pass. A pass that has only finished an interrupted one is followed by the next without a pause.
func (s *Scrubber) repeatPass(ctx context.Context, dueAt *time.Time, runPass func(context.Context) (isWhole, continues bool)) {
	for continues := true; continues && timing.SleepContext(ctx, max(time.Until(*dueAt), StartDelay)); {
		var isWhole bool
		s.activePassCount.Add(1)
		isWhole, continues = runPass(ctx)
		if s.activePassCount.Add(-1); isWhole {
			*dueAt = time.Now().Add(passInterval)
		}
	}
}

// CancelDigestPass releases the tables that the current pass over the store retains. The pass starts again, at a rate that retains fewer.
func (s *Scrubber) CancelDigestPass() {
	if cancel := s.cancelDigestPass.Load(); cancel != nil {
		(*cancel)()
	}
	s.isShortOfSpace.Store(true)
	s.cancellationCount.Add(1)
}

func (s *Scrubber) newThrottle(ctx context.Context, kind string) pacing.Throttle {
	throttle := pacing.NewThrottle(ctx, s.Limiter, s.Health.Metrics.ScrubbedBytes.WithLabelValues(kind))
	return func(bytes int) error {
		s.waitWhilePaused(ctx)
		return throttle(bytes)
	}
}
