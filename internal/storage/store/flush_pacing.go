package store

import "time"

const (
	// flushTimeShare of the time in which a memtable filled is used to write it.
	flushTimeShare = 0.6
	// minFlushWritesPerSecond keeps a small flush short.
	minFlushWritesPerSecond = 100_000
	minFlushSleep           = 2 * time.Millisecond
	// maxSaturatedFillTime is that of 100,000 transactions a second, at the default snapshot interval.
	maxSaturatedFillTime = 500 * time.Millisecond
	// A flush yields to WAL syncs until it is late by this part of its planned duration.
	maxLatenessDivisor = 3
)

// flushLoad recognizes a load that paced writeback cannot keep up with, and that would therefore
// stall at every few flush points. The goroutine of WriteFlush owns it.
type flushLoad struct {
	hasLateFlush bool
}

// startFlush takes the time in which the memtable filled.
func (l *flushLoad) startFlush(fillTime time.Duration) (isSaturated bool) {
	l.hasLateFlush = l.hasLateFlush && fillTime < maxSaturatedFillTime
	return l.hasLateFlush
}

// recordFlush takes whether the next flush point came before the end of the flush.
func (l *flushLoad) recordFlush(isLate bool) {
	l.hasLateFlush = l.hasLateFlush || isLate
}

// writePacedDelta is writeDeltaFile, as evenly as the load allows.
func (s *Store) writePacedDelta(path string, flush *Flush) error {
	options := s.options
	if s.flushLoad.startFlush(flush.fillTime) && options.FS == options.DatabaseFS && !options.Deterministic {
		options.FS = options.UnpacedFS
	}
	return s.writeDeltaFile(options, path, flush, s.newFlushPacer(flush))
}

// newFlushPacer spreads the writing of flush over time. All replicas flush at the same log index,
// so a majority cannot hide a burst. Pacing ends when the next flush point or a stop waits.
func (s *Store) newFlushPacer(flush *Flush) func(progress float64) {
	startTime := time.Now()
	seconds := min(flushTimeShare*startTime.Sub(flush.memtable.CreatedAt).Seconds(), float64(flush.memtable.GetWrites().GetCount())/minFlushWritesPerSecond)
	if s.options.Deterministic {
		seconds = 0
	}
	duration := time.Duration(seconds * float64(time.Second))
	return func(progress float64) {
		delay := time.Duration(progress*float64(duration)) - time.Since(startTime)
		if delay <= -duration/maxLatenessDivisor || s.isFlushUrgent() {
			return
		}
		if delay >= minFlushSleep {
			time.Sleep(delay)
		}
		s.options.Governor.YieldToSyncs()
	}
}

func (s *Store) isFlushUrgent() bool {
	const activeAndFlushingCount = 2
	return len(s.visible.Load().Tables) > activeAndFlushingCount || s.isStopping.Load()
}
