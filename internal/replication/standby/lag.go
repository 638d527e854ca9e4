package standby

import (
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// lagOrigin relates this node's monotonic clock to the ledger's time.
type lagOrigin struct {
	// startedAt is Progress.CurrentAt or, before the first confirmation, the time at which the files were opened.
	startedAt time.Time
	// firstTime is that of a record which was applied after startedAt and so, after a confirmation, committed after it. It is 0 without one.
	firstTime ledger.Timestamp
}

// GetLag bounds the age of the oldest write that the node may lack.
func (p Progress) GetLag() time.Duration {
	return p.computeLag(time.Since(p.origin.startedAt), time.Since(p.Time.GetTime()))
}

// computeLag takes the monotonic time since p.origin, and the age of the last record by the wall clock.
// The wall clock may be behind, so it can only raise the result.
func (p Progress) computeLag(elapsed, recordAge time.Duration) time.Duration {
	var advance time.Duration
	if p.origin.firstTime != 0 {
		advance = p.Time.GetTime().Sub(p.origin.firstTime.GetTime())
	}
	lag := max(elapsed-advance, recordAge, 0)
	switch {
	case p.origin.startedAt.IsZero():
		return max(recordAge, 0)
	case p.CurrentAt.IsZero():
		return lag
	case p.Failure == nil:
		return elapsed
	}
	return min(elapsed, lag)
}

// advanceOrigin precedes the change of p.Position to a record of recordTime.
func (p *Progress) advanceOrigin(version ledger.Version, recordTime ledger.Timestamp) {
	if p.origin.startedAt.IsZero() {
		p.origin.startedAt = time.Now()
	} else if p.origin.firstTime == 0 && version > p.LastID.Version {
		p.origin.firstTime = recordTime
	}
}
