package store

import (
	"math/rand/v2"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
)

const (
	// flushTimeShare of the time in which a memtable filled is used to write it.
	flushTimeShare = 0.68
	// A flush starts after a random delay of up to this part of its planned duration.
	maxStartDelayShare = 0.25
	// minFlushWritesPerSecond keeps a small flush short.
	minFlushWritesPerSecond = 100_000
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
	return s.writeDeltaFile(options, path, flush, s.newFlushPacer(flush))
}

// newFlushPacer returns the argument of writeDeltaFile. All replicas reach a flush point together, so a majority cannot hide a burst.
// The start delay keeps those apart that remain: the file's creation, and its syncs. Pacing ends when the next flush point or a stop waits.
func (s *Store) newFlushPacer(flush *Flush) func(progress float64) {
	if s.options.Deterministic {
		return func(float64) {}
	}
	startTime := time.Now()
	seconds := min(flushTimeShare*startTime.Sub(flush.memtable.CreatedAt).Seconds(), float64(flush.memtable.GetWrites().GetCount())/minFlushWritesPerSecond)
	duration := time.Duration(seconds * float64(time.Second))
	schedule := pacing.Schedule{StartDelay: time.Duration(rand.Float64() * maxStartDelayShare * float64(duration)), Duration: duration}
	return func(progress float64) {
		for !s.isFlushUrgent() {
			delay, isLate := schedule.ComputeDelay(progress, time.Since(startTime))
			if delay < pacing.MinScheduledSleep {
				if !isLate {
					s.options.Governor.YieldToSyncs()
				}
				return
			}
			time.Sleep(min(delay, compactionPollInterval))
		}
	}
}

func (s *Store) isFlushUrgent() bool {
	const activeAndFlushingCount = 2
	return len(s.visible.Load().Tables) > activeAndFlushingCount || s.isStopping.Load()
}
