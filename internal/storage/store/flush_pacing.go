package store

import "time"

const (
	// flushTimeShare of the time in which a memtable filled is used to write it.
	flushTimeShare = 0.6
	// minFlushWritesPerSecond keeps a small flush short.
	minFlushWritesPerSecond = 100_000
	minFlushSleep           = 2 * time.Millisecond
)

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
