package ledgerclock

import (
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxRightLead is more than a record's time can be ahead of a majority of right clocks.
	maxRightLead = 2 * ledger.TimeTolerance
	// maxPeriodCount bounds the size of a ledger.TimeEvidence.
	maxPeriodCount = 64
	// A jump undoes another if at most one part in maxRemainderDivisor remains, which allows for the drift in between.
	maxRemainderDivisor = 16
)

// GetOpenPeriod returns the times that records cannot locate while ledgerTime, the time of the last batch, is ahead of the clocks.
// Either those are right, and earlier ones were ahead, or they are behind now. createdAt is the time of the ledger's first record.
func (s Status) GetOpenPeriod(ledgerTime, createdAt ledger.Timestamp) (_ ledger.UncertainPeriod, isAhead bool) {
	start := ledger.NewTimestamp(s.MajorityTime)
	if start < createdAt {
		start = ledgerTime // Such clocks are behind, and cast no doubt on the earlier records.
	}
	return ledger.UncertainPeriod{Start: min(start, ledgerTime), End: ledgerTime, IsOpen: true}, s.LedgerTimeLead > maxRightLead
}

// JumpDetector finds the periods in which a jump of the majority's clocks has spoiled the record times. Its zero value has seen no Status.
type JumpDetector struct {
	// previous is the last Status with an upper bound, and previousLedgerTime the time of the last batch at that moment.
	previous           Status
	previousLedgerTime ledger.Timestamp
	// pending holds the times that jumps have skipped or repeated, until the stored periods have them. Its End is 0 if there are none.
	pending ledger.UncertainPeriod
	// previousStored is the argument stored of the last call.
	previousStored []ledger.UncertainPeriod
}

// UpdatePeriods returns stored with what status adds to it. The caller stores the result if that differs, and calls again either way.
func (d *JumpDetector) UpdatePeriods(stored []ledger.UncertainPeriod, status Status, ledgerTime, createdAt ledger.Timestamp) []ledger.UncertainPeriod {
	if status.TimeBound == 0 {
		return stored
	}
	now := ledger.NewTimestamp(status.MajorityTime)
	latest := now + ledger.Timestamp(status.TimeBound.Microseconds())
	// Only a change shows that pending was stored. A new jump can lie within an old period, and still counts toward the sum.
	if !slices.Equal(stored, d.previousStored) && slices.ContainsFunc(stored, func(period ledger.UncertainPeriod) bool {
		return !period.IsOpen && period.Start <= d.pending.Start && d.pending.End <= period.End
	}) {
		d.pending = ledger.UncertainPeriod{}
	}
	d.previousStored = stored
	d.observeStatus(status, ledgerTime)
	periods := slices.Clone(stored)
	openIndex := slices.IndexFunc(periods, func(period ledger.UncertainPeriod) bool { return period.IsOpen })
	open, isAhead := status.GetOpenPeriod(ledgerTime, createdAt)
	switch {
	case openIndex < 0 && isAhead:
		periods = append(periods, open)
	case openIndex >= 0 && now >= ledgerTime:
		closed := &periods[openIndex]
		if d.pending.Jump > 0 && d.pending.Start == closed.End {
			closed.Start = closed.End // The clocks have jumped past the ledger's time, so they were behind.
		}
		closed.End, closed.IsOpen = max(closed.End, latest), false
	}
	if d.pending.End != 0 {
		periods = addJump(periods, d.pending)
	}
	for len(periods) > maxPeriodCount {
		periods[1] = ledger.UncertainPeriod{Start: min(periods[0].Start, periods[1].Start), End: max(periods[0].End, periods[1].End), IsOpen: periods[0].IsOpen || periods[1].IsOpen}
		periods = periods[1:]
	}
	return periods
}

// addJump extends the period of an earlier jump if the jumps since then undo it, since the clocks were wrong all the time in between.
// That period keeps a remainder above maxRightLead as its jump, which a later one can undo.
func addJump(periods []ledger.UncertainPeriod, jump ledger.UncertainPeriod) []ledger.UncertainPeriod {
	joined := jump
	for index, previous := range slices.Backward(periods) {
		if previous.Jump == 0 {
			continue
		}
		joined = ledger.UncertainPeriod{Start: min(previous.Start, joined.Start), End: max(previous.End, joined.End), Jump: previous.Jump + joined.Jump}
		remainder := max(joined.Jump, -joined.Jump)
		if remainder > max(jump.Jump, -jump.Jump)/maxRemainderDivisor+maxRightLead.Microseconds() {
			continue
		} else if remainder <= maxRightLead.Microseconds() {
			joined.Jump = 0
		}
		for later := index + 1; later < len(periods); later++ {
			periods[later].Jump = 0
		}
		periods[index] = joined
		return periods
	}
	return append(periods, jump)
}

// observeStatus notes a jump if the majority's time differs from what the monotonic clock and the bounds of both readings allow.
func (d *JumpDetector) observeStatus(status Status, ledgerTime ledger.Timestamp) {
	elapsed := status.MeasuredAt.Sub(d.previous.MeasuredAt)
	expected, now := ledger.NewTimestamp(d.previous.MajorityTime.Add(elapsed)), ledger.NewTimestamp(status.MajorityTime)
	allowance := elapsed/driftDivisor + maxRightLead
	jump := ledger.UncertainPeriod{Jump: int64(now - expected)}
	switch {
	case d.previous.TimeBound == 0:
	case now.Subtract(expected)-allowance > d.previous.TimeBound:
		jump.Start, jump.End = max(expected, d.previousLedgerTime), now+ledger.Timestamp(status.TimeBound.Microseconds())
	case expected.Subtract(now)-allowance > status.TimeBound:
		// Later records can get any time from that of the last batch on.
		jump.Start, jump.End = d.previousLedgerTime, expected
	case status.TimeBound-allowance > d.previous.TimeBound && elapsed < maxMeasurementAge:
		return // A jump first widens the interval to cover both times, and shows only against the reading before that.
	}
	if jump.End != 0 {
		if jump.End = max(jump.End, jump.Start); d.pending.End != 0 {
			jump = ledger.UncertainPeriod{Start: min(jump.Start, d.pending.Start), End: max(jump.End, d.pending.End), Jump: jump.Jump + d.pending.Jump}
		}
		d.pending = jump
	}
	d.previous, d.previousLedgerTime = status, ledgerTime
}
