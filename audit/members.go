package audit

import (
	"cmp"
	"context"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// MembershipRecord is a membership with the ID and the time of its record.
type MembershipRecord struct {
	ID   ledger.TransactionID
	Time ledger.Timestamp
	*ledger.Membership
}

// ReadMemberships calls visit with each signed membership record in versions, in order. For a range that is longer
// than the distance between two of s.Snapshots, it takes the earlier records from the newest snapshot, whose signature proves that none is omitted.
// It fails if versions goes beyond the source.
func (s Source) ReadMemberships(ctx context.Context, versions Range, visit func(MembershipRecord) error) error {
	base, err := s.findBaseSnapshot(ctx, lastPossibleVersion)
	if err != nil {
		return err
	} else if base == nil || !base.sparesRecords(versions) {
		_, err := readRecordsOfKind(ctx, s, ledger.KindMembership, recordSelector{versions: versions, needsWholeRange: true}, parseMembershipRecord, visit)
		return err
	}
	s, reportCoverage := s.deferCoverageReport()
	// A snapshot has none of the records of an ancestor.
	if first := base.genesis.GetID().Version; max(versions.From, ledger.GenesisID.Version) < first {
		selector := recordSelector{versions: Range{From: versions.From, To: first}}
		if _, err := readRecordsOfKind(ctx, s, ledger.KindMembership, selector, parseMembershipRecord, visit); err != nil {
			return err
		}
	}
	selector := recordSelector{versions: Range{From: base.ID.Version + 1}, start: base.getCheckpoint()}
	if versions.To != 0 {
		selector.versions.To = max(versions.To, base.ID.Version)
	}
	var later []MembershipRecord
	coverage, err := readRecordsOfKind(ctx, s, ledger.KindMembership, selector, parseMembershipRecord, func(record MembershipRecord) error {
		later = append(later, record)
		return nil
	})
	if err != nil {
		return err
	} else if coverage.lastVersion < base.ID.Version {
		return fmt.Errorf("ledger ends at version %d, before the snapshot of version %d", coverage.lastVersion, base.ID.Version)
	}
	if err := coverage.checkRange(versions, s.getSignatureOptions().IncludeUnsigned); err != nil {
		return err
	}
	earlier, err := base.readMemberships(coverage)
	if err != nil {
		return err
	}
	for _, record := range append(earlier, later...) {
		if versions.containsVersion(record.ID.Version) {
			if err := visit(record); err != nil {
				return err
			}
		}
	}
	reportCoverage(coverage)
	return nil
}

// sparesRecords reports whether versions holds more of the records that b stands for than there are between two snapshots.
func (b *baseSnapshot) sparesRecords(versions Range) bool {
	first, last := max(versions.From, b.genesis.GetID().Version), min(cmp.Or(versions.To, b.ID.Version), b.ID.Version)
	return first < last && last-first >= b.ID.Version-max(b.previousVersion, b.genesis.GetID().Version)
}

// readMemberships takes the Coverage of the records after b.
func (b *baseSnapshot) readMemberships(coverage Coverage) (records []MembershipRecord, err error) {
	if err := b.confirmSigners(coverage); err != nil {
		return nil, err
	}
	summary, _, err := b.readRows(func(*SnapshotRow) error { return nil })
	if err != nil {
		return nil, err
	}
	for _, body := range summary.MembershipRecords {
		var record ledger.Record
		if err := record.DecodeBody(body); err != nil {
			return nil, err
		}
		parsed, err := parseMembershipRecord(&record)
		if err != nil {
			return nil, err
		}
		records = append(records, parsed)
	}
	return records, nil
}

func parseMembershipRecord(record *ledger.Record) (MembershipRecord, error) {
	membership, err := ledger.DecodeMembership(record.ID.Version, record.Payload)
	return MembershipRecord{ID: record.ID, Time: record.Time, Membership: membership}, err
}
