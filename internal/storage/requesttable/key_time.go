package requesttable

import "hubbard.example/ledgerkv/ledger"

// GetKeyDecisionTime returns the batchTime of newIdempotencyKeyRow.
func (l Limits) GetKeyDecisionTime(row InactiveClient) ledger.Timestamp {
	return row.forgetAfter - ledger.Timestamp((IdempotencyKeyLifetime - l.DatedLifetime).Microseconds())
}
