package audit

import (
	"context"

	"hubbard.example/ledgerkv/ledger"
)

// CheckPutExpired takes a result of FindLastWrite for version to, and reports whether a cut through that version has removed its put.
func (s Source) CheckPutExpired(ctx context.Context, record *ledger.Record, to ledger.Version) (isExpired bool, _ error) {
	if !record.Writes[0].Expires {
		return false, nil
	}
	// The caller has reported the coverage of the same records.
	options := s.getSignatureOptions()
	options.ReportCoverage, s.Signatures = nil, &options
	cutRecord, err := s.findLastWriteAfter(ctx, []byte(ledger.CutsKey), record.ID.Version, to)
	if err != nil || cutRecord == nil {
		return false, err
	}
	change, err := ledger.DecodeCutChange(cutRecord.Writes[0].Value, cutRecord.ID.Version)
	return change.Cuts.IsExpired(record.Writes[0].Key, record.ID.Version), err
}
