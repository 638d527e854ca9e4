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
	return writeDeltaFile(options, path, flush, s.newFlushPacer(flush))
}

// newFlushPacer spreads the writing of flush over time. All replicas flush at the same log index,
// so a majority cannot hide a burst. Pacing ends when the next flush point or a stop waits.
func (s *Store) newFlushPacer(flush *Flush) func(progress float64) {
	startTime := time.Now()
	seconds := min(flushTimeShare*startTime.Sub(flush.memtable.createdAt).Seconds(), float64(flush.memtable.writes.Load().count)/minFlushWritesPerSecond)
	if s.options.Deterministic {
		seconds = 0
	}
	return func(progress float64) {
		if delay := time.Duration(progress*seconds*float64(time.Second)) - time.Since(startTime); delay >= minFlushSleep && !s.isFlushUrgent() {
			time.Sleep(delay)
		}
	}
}

func (s *Store) isFlushUrgent() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.frozen) > 1 || s.isStopping.Load()
}
