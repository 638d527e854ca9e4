package audit

import (
	"context"
	"errors"

	"hubbard.example/ledgerkv/ledger"
)

// CheckPutExpired takes a result of FindLastWrite for version to, and reports whether a cut through that version has removed its put.
func (s Source) CheckPutExpired(ctx context.Context, record *ledger.Record, to ledger.Version) (isExpired bool, _ error) {
	if !record.Writes[0].Expires {
		return false, nil
	}
	// The caller has reported the coverage of the same records.
	s, _ = s.deferCoverageReport()
	search := writeSearch{source: s, key: []byte(ledger.CutsKey), to: to}
	cutRecord, err := search.findRecord(ctx, record.ID.Version)
	if errors.Is(err, ErrDeleteExpired) {
		return false, nil // The snapshot has no cuts.
	} else if err != nil || cutRecord == nil {
		return false, err
	}
	change, err := ledger.DecodeCutChange(cutRecord.Writes[0].Value, cutRecord.ID.Version)
	return change.Cuts.IsExpired(record.Writes[0].Key, record.ID.Version), err
}
