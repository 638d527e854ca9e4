package history

import "hubbard.example/ledgerkv/ledger"

// FindLastID returns the ID of the last record of versions first through last whose time is at most
// limit, or zero. Record times never decrease, so it reads a logarithmic number of records.
func FindLastID(source Source, first, last ledger.Version, limit ledger.Timestamp) (found ledger.TransactionID, err error) {
	for first <= last && err == nil {
		middle := first + (last-first)/2
		err = source(middle, middle, func(body []byte) error {
			id, recordTime, err := ledger.DecodeRecordPrefix(body)
			if recordTime <= limit {
				found, first = id, middle+1
			} else {
				last = middle - 1
			}
			return err
		})
	}
	return found, err
}
