package history

import "hubbard.example/ledgerkv/ledger"

// CheckUncertainPeriods fails with ledger.ErrTimeUncertain if one of periods has a time from limit through that of nextVersion, the first record after limit.
// A record in a period can have been written at any time since its predecessor. nextVersion is above lastVersion if the ledger has no such record.
func CheckUncertainPeriods(source Source, periods []ledger.UncertainPeriod, nextVersion, lastVersion ledger.Version, limit ledger.Timestamp) error {
	next := ledger.Record{Time: limit}
	for _, period := range periods {
		if limit < period.Start && next.ID.IsZero() && nextVersion <= lastVersion {
			if err := source(nextVersion, nextVersion, next.DecodePrefix); err != nil {
				return err
			}
		}
		if period.Overlaps(limit, next.Time) {
			return period.NewError()
		}
	}
	return nil
}
