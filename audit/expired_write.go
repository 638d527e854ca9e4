package audit

import (
	"cmp"
	"context"
	"errors"

	"hubbard.example/ledgerkv/ledger"
)

// FindValue is FindLastWrite, and also reports whether a cut through the same version has removed that put.
func (s Source) FindValue(ctx context.Context, key []byte, to ledger.Version) (record *ledger.Record, isExpired bool, err error) {
	s, reportCoverage := s.deferCoverageReport()
	record, coverage, err := s.searchLastWrite(ctx, key, to)
	if err != nil {
		return nil, false, err
	}
	if record != nil && record.Writes[0].Expires {
		// The ledger may have grown since that search, and a later cut says nothing about a key that was put again.
		searchedVersion := coverage.SignedVersion
		if s.getSignatureOptions().IncludeUnsigned {
			searchedVersion = coverage.lastVersion
		}
		if isExpired, err = s.checkPutExpired(ctx, record, cmp.Or(to, searchedVersion)); err != nil {
			return nil, false, err
		}
	}
	reportCoverage(coverage)
	return record, isExpired, nil
}

func (s Source) checkPutExpired(ctx context.Context, record *ledger.Record, to ledger.Version) (isExpired bool, _ error) {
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
