package detector

import "time"

// confirmationDelay lets the messages arrive that waited while this process did not run.
const confirmationDelay = time.Millisecond

// round is one round of the loop, which was due delay before now.
type round struct {
	now   time.Time
	delay time.Duration
}

// Timeout expires only if this process ran at its end. The first check after its duration extends it by
// the delay of that round. There is one extension, so a machine whose timers always fire late still reaches it.
// The zero Timeout has expired.
type Timeout struct {
	// DueAt is the time of the next check.
	DueAt        time.Time
	maxExtension time.Duration
}

// NewTimeout returns a Timeout that starts at now.
func NewTimeout(now time.Time, duration time.Duration) Timeout {
	return Timeout{DueAt: now.Add(duration), maxExtension: duration}
}

func (t *Timeout) checkExpiry(current round) bool {
	if t.maxExtension > 0 && !current.now.Before(t.DueAt) {
		t.DueAt = current.now.Add(min(confirmationDelay+current.delay, t.maxExtension))
		t.maxExtension = 0
	}
	return !current.now.Before(t.DueAt)
}

// CheckExpiry reports whether timeout has expired. It may move timeout.DueAt.
func (d *Detector) CheckExpiry(timeout *Timeout) bool {
	return timeout.checkExpiry(d.round)
}

// SelectEarlier returns the earlier of two times, of which a zero one means never.
func SelectEarlier(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}

// decayingMax is the largest recent sample. It halves after each half-life without a larger one.
type decayingMax struct {
	value, halfLife time.Duration
	decayAt         time.Time
}

func (m *decayingMax) addSample(sample, halfLife time.Duration, now time.Time) {
	if sample > m.getValue(now) {
		m.value, m.decayAt = sample, now.Add(halfLife)
	} else if halfLife < m.halfLife {
		m.decayAt = SelectEarlier(m.decayAt, now.Add(halfLife))
	}
	m.halfLife = halfLife
}

func (m *decayingMax) getValue(now time.Time) time.Duration {
	for m.value > 0 && now.After(m.decayAt) {
		m.value, m.decayAt = m.value/2, m.decayAt.Add(m.halfLife)
	}
	return m.value
}

const maxLatencySample = 500 * time.Millisecond

// SmoothLatency is an exponentially weighted mean. A sample counts for at most
// maxLatencySample, so that one stall does not slow the elections after it.
func SmoothLatency(mean, sample time.Duration) time.Duration {
	sample = min(sample, maxLatencySample)
	if mean == 0 {
		return sample
	}
	return mean + (sample-mean)/8
}
