package archive

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// minPacedBytesPerSecond keeps small transfers short.
	minPacedBytesPerSecond = 16 << 20
	// pacingStep is the shortest sleep, and the most time that a delayed transfer makes up for.
	pacingStep = 4 * time.Millisecond
	// urgentLagPercent of Options.MaxLag ends the pacing of uploads, before the next member takes over.
	urgentLagPercent = 40
)

// pacer spreads one task's transfers over the time that its backlog allows, below the configured limit.
type pacer struct {
	ctx   context.Context
	limit Throttle
	// isUrgent suspends the pacing while it returns true.
	isUrgent func() bool
	// bytesPerSecond is 0 before the first setBacklog, and then nothing is paced.
	bytesPerSecond float64
	dueAt          time.Time
}

func (s *session) newPacer(ctx context.Context, transfer Transfer, isUrgent func() bool) *pacer {
	return &pacer{ctx: ctx, limit: s.options.NewThrottle(ctx, transfer), isUrgent: isUrgent}
}

// setBacklog selects the rate that transfers backlogBytes within duration.
func (p *pacer) setBacklog(backlogBytes float64, duration time.Duration) {
	p.bytesPerSecond = max(backlogBytes/duration.Seconds(), minPacedBytesPerSecond)
}

// reserveBytes returns the time to sleep after a transfer of bytes.
func (p *pacer) reserveBytes(bytes int, now time.Time) time.Duration {
	if p.bytesPerSecond == 0 {
		return 0
	}
	delay := max(p.dueAt.Sub(now), -pacingStep) + time.Duration(float64(bytes)/p.bytesPerSecond*float64(time.Second))
	if delay >= pacingStep && p.isUrgent() {
		delay = 0
	}
	if p.dueAt = now.Add(delay); delay < pacingStep {
		return 0
	}
	return delay
}

// throttleBytes is a Throttle.
func (p *pacer) throttleBytes(bytes int) error {
	if delay := p.reserveBytes(bytes, time.Now()); delay > 0 && !timing.SleepContext(p.ctx, delay) {
		return p.ctx.Err()
	} else if p.limit != nil {
		return p.limit(bytes)
	}
	return nil
}

// needsSpace is true also for a closed replica, whose disk was full.
func (s *session) needsSpace() bool {
	return s.WaitUntilCurrent == nil || s.options.IsDiskLow != nil && s.options.IsDiskLow()
}

func (s *session) isUploadUrgent() bool {
	return s.lag.getLag(time.Now()) > s.options.MaxLag/100*urgentLagPercent || s.needsSpace()
}

// estimateBacklogBytes extrapolates from chunk next the size of the records from its start through version last.
func (s *session) estimateBacklogBytes(next ledger.ChunkName, last ledger.Version) float64 {
	return float64(s.options.Genesis.ChunkSizeBytes) * float64(last-next.FirstVersion+1) / float64(next.LastVersion-next.FirstVersion+1)
}
