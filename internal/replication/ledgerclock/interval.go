package ledgerclock

import (
	"slices"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxClockError is how far a right clock may be from the true time.
	maxClockError = ledger.Timestamp(100 * time.Millisecond / time.Microsecond)
	maxLead       = ledger.Timestamp(ledger.TimeTolerance / time.Microsecond)
	// The monotonic clock gains or loses at most one part in driftDivisor, which is the highest rate at which ntpd slews it.
	driftDivisor = 2000
	// An interval whose end is at least unbounded has no upper bound.
	unbounded ledger.Timestamp = 1 << 62
)

// interval holds the true time, from earliest through latest, at the monotonic time at.
type interval struct {
	earliest, latest ledger.Timestamp
	at               time.Time
}

// newReading returns the interval of a right clock that showed wallTime between the monotonic times sentAt and receivedAt.
func newReading(wallTime ledger.Timestamp, sentAt, receivedAt time.Time) interval {
	reading := interval{wallTime - maxClockError, wallTime + maxClockError, sentAt}.advanceTo(receivedAt)
	reading.earliest = wallTime - maxClockError
	return reading
}

func (i interval) advanceTo(now time.Time) interval {
	elapsed := ledger.Timestamp(now.Sub(i.at).Microseconds())
	return interval{i.earliest + elapsed - elapsed/driftDivisor, i.latest + elapsed + elapsed/driftDivisor, now}
}

func (i interval) isDisjointFrom(other interval) bool {
	return i.latest < other.earliest || other.latest < i.earliest
}

// combineReadings returns an interval that holds the true time if any rank of the readings include a right one:
// it starts at the highest start that rank readings reach, and ends likewise. All readings have one monotonic time.
func combineReadings(readings []interval, rank int) interval {
	var starts, ends []ledger.Timestamp
	for _, reading := range readings {
		starts, ends = append(starts, reading.earliest), append(ends, reading.latest)
	}
	slices.Sort(starts)
	slices.Sort(ends)
	return interval{starts[len(starts)-rank], ends[rank-1], readings[0].at}
}
