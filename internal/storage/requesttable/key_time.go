package requesttable

import "hubbard.example/ledgerkv/ledger"

// GetKeyDecisionTime returns the batchTime of newIdempotencyKeyRow.
func (l Limits) GetKeyDecisionTime(row InactiveClient) ledger.Timestamp {
	return row.forgetAfter - ledger.Timestamp((IdempotencyKeyLifetime - l.DatedLifetime).Microseconds())
}

// GetOldestKeyTime returns the earliest batchTime of a row that dates do not contain. dates are those after the batch of lastBatchTime.
func (l Limits) GetOldestKeyTime(dates ForgottenDates, lastBatchTime ledger.Timestamp) ledger.Timestamp {
	if dates.End == 0 {
		// No key has been decided yet.
		return lastBatchTime
	}
	return l.GetKeyDecisionTime(InactiveClient{forgetAfter: dates.End})
}
