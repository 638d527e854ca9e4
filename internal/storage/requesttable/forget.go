package requesttable

import (
	"bytes"
	"math"
	"time"
	"unicode/utf8"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// catchUpFactor lets ForgottenDates recover the time that Limits.MaxTimeStep has cut from idle periods.
const catchUpFactor = 4

// IdempotencyKeyLifetime is the ledger time for which the outcome of an idempotency key is retained.
const IdempotencyKeyLifetime = 24 * time.Hour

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

// ContainsIdempotencyKey reports whether value is the row of an idempotency key whose lifetime has ended.
// Unlike the requests of a forgotten client, that key then executes again.
func (d ForgottenDates) ContainsIdempotencyKey(name, value []byte) bool {
	if classifyName(name) != transaction.IdempotencyKeyClient {
		return false
	}
	row, err := DecodeInactiveClient(value)
	return err == nil && row.forgetAfter != 0 && row.forgetAfter < d.End
}

// newIdempotencyKeyRow measures the lifetime by ForgottenDates.End, which trails the batch time by at least DatedLifetime and resists jumps of the clocks.
func (l Limits) newIdempotencyKeyRow(decision *transaction.Decision, batchTime ledger.Timestamp) InactiveClient {
	forgetAfter := batchTime + ledger.Timestamp((IdempotencyKeyLifetime - l.DatedLifetime).Microseconds())
	return InactiveClient{highest: newEntry(decision.Number, decision.Outcome), forgetAfter: max(forgetAfter, 1)}
}

func classifyName(name []byte) transaction.ClientKind {
	_, clientID, _ := bytes.Cut(name, []byte(transaction.ClientKeySeparator))
	kind, _ := transaction.ClassifyClientID(clientID)
	return kind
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
