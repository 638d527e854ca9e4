package ledgerclock

import (
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// A reading may have waited for any time, in the network or while this process was paused, and then looks like a
// clock that is behind. Only a series of readings tells the two apart. Its observed time is the sum of the gaps
// between them, each up to maxReadingGap, so a pause and the messages that waited for its end add almost nothing.
const (
	maxReadingGap = 100 * time.Millisecond
	// The highest reading counts for one to two windows of observed time.
	readingWindow = readingLifetime / 2
	// settlingTime is the observed time after which a peer's clock is believed to be behind the local one.
	settlingTime = 3 * maxReadingGap
)

// reading is a wall time at a local monotonic time.
type reading struct {
	wallTime   ledger.Timestamp
	receivedAt time.Time
}

func (r reading) extrapolateTo(now time.Time) ledger.Timestamp {
	return r.wallTime + ledger.Timestamp(now.Sub(r.receivedAt).Microseconds())
}

// peerClock keeps the least delayed reading of the current window and of the previous one.
type peerClock struct {
	highest, previousHighest reading
	newest                   reading
	observedTime             time.Duration
	// settledAt, confirmedAt and estimateConfirmedAt are observed times.
	settledAt, confirmedAt, estimateConfirmedAt time.Duration
}

func newPeerClock(first reading) *peerClock {
	return &peerClock{highest: first, previousHighest: first, newest: first, settledAt: settlingTime}
}

func (p *peerClock) addReading(added reading) {
	windowIndex := p.observedTime / readingWindow
	p.observedTime += min(added.receivedAt.Sub(p.newest.receivedAt), maxReadingGap)
	if added.wallTime.Subtract(p.newest.extrapolateTo(added.receivedAt)).Abs() > Tolerance {
		p.confirmedAt = p.observedTime + settlingTime
	}
	p.newest = added
	if p.observedTime/readingWindow != windowIndex {
		p.previousHighest, p.highest = p.highest, added
	} else if added.wallTime >= p.highest.extrapolateTo(added.receivedAt) {
		p.highest = added
	}
}

func (p *peerClock) getHighestTime(now time.Time) ledger.Timestamp {
	return max(p.highest.extrapolateTo(now), p.previousHighest.extrapolateTo(now))
}

// isConfirmed reports whether the readings have been continuous for settlingTime, or observed for that long since
// the Clock's pendingEstimate was set. One that waited is a discontinuity. With needsContinuity, only the former counts.
func (p *peerClock) isConfirmed(needsContinuity bool) bool {
	if needsContinuity && p.observedTime < p.confirmedAt {
		return false
	}
	return p.observedTime >= max(p.settledAt, min(p.confirmedAt, p.estimateConfirmedAt))
}

func (p *peerClock) isCurrent(now time.Time) bool {
	return now.Sub(p.newest.receivedAt) <= currentReadingLifetime
}
