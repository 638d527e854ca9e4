package pacing

import "time"

const (
	// MinScheduledSleep is the shortest delay of a Schedule that is worth a sleep.
	MinScheduledSleep = time.Millisecond
	// A task that is behind runs at most this many times faster than planned.
	maxCatchUpFactor = 3
	// It waits for nothing once it is behind by this part of its duration.
	maxLatenessDivisor = 6
)

// Schedule spreads one task evenly over Duration, after StartDelay.
type Schedule struct {
	StartDelay, Duration time.Duration
	// earliestTime is when progress is due if a delay is recovered at maxCatchUpFactor.
	earliestTime time.Duration
	progress     float64
}

// ComputeDelay takes the part of the task that is done, from 0 to 1, and the time since its start. isLate means that it must wait for nothing.
func (s *Schedule) ComputeDelay(progress float64, elapsed time.Duration) (delay time.Duration, isLate bool) {
	plannedTime := s.StartDelay + time.Duration(progress*float64(s.Duration))
	if elapsed-plannedTime >= s.Duration/maxLatenessDivisor {
		return 0, true
	}
	// A sleep may be overslept, and work may be done in advance of one, by about MinScheduledSleep.
	s.earliestTime = max(s.earliestTime+time.Duration((progress-s.progress)*float64(s.Duration)/maxCatchUpFactor), elapsed-MinScheduledSleep)
	s.progress = progress
	return max(plannedTime, s.earliestTime) - elapsed, false
}
