package requesttable

import (
	"bytes"
	"math"
	"unicode/utf8"

	"hubbard.example/ledgerkv/ledger"
)

// catchUpFactor lets ForgottenDates recover the time that Limits.MaxTimeStep has cut from idle periods.
const catchUpFactor = 4

// ForgottenClient takes the place of the row of a forgotten client. All its request numbers have expired.
var ForgottenClient = InactiveClient{expiredThrough: math.MaxUint64}

// ForgottenDates holds the dates, from Start up to End, of the client IDs that need no row
// once they are inactive. It only grows. An earlier date comes from a clock that was never set.
type ForgottenDates struct {
	Start, End ledger.Timestamp
}

// ContainsClient takes a principal, a NUL and a client ID. It is false for the IDs that nodes reserve.
func (d ForgottenDates) ContainsClient(name []byte) bool {
	principal, clientID, _ := bytes.Cut(name, []byte{0})
	date, isDated := ledger.ParseClientDate(clientID)
	return isDated && d.Start <= date && date < d.End && utf8.Valid(principal)
}

// ApplyBatchTime returns the dates after a batch. previousTime is the time of the batch before it.
func (d ForgottenDates) ApplyBatchTime(limits Limits, previousTime, batchTime ledger.Timestamp) ForgottenDates {
	lifetime := ledger.Timestamp(limits.DatedLifetime.Microseconds())
	if lifetime == 0 {
		return d
	}
	if d.End == 0 {
		d.Start = max(previousTime-lifetime, 1)
		d.End = d.Start
	}
	step := catchUpFactor * min(batchTime-previousTime, ledger.Timestamp(limits.MaxTimeStep.Microseconds()))
	d.End = max(d.End, min(d.End+step, batchTime-lifetime))
	return d
}
