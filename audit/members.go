package audit

import (
	"context"

	"hubbard.example/ledgerkv/ledger"
)

// MembershipRecord is a membership with the ID and the time of its record.
type MembershipRecord struct {
	ID   ledger.TransactionID
	Time ledger.Timestamp
	*ledger.Membership
}

// ReadMemberships calls visit with each signed membership record in versions, in order.
func (s Source) ReadMemberships(ctx context.Context, versions Range, visit func(MembershipRecord) error) error {
	return readRecordsOfKind(ctx, s, ledger.KindMembership, versions, func(record *ledger.Record) (MembershipRecord, error) {
		membership, err := ledger.DecodeMembership(record.ID.Version, record.Payload)
		return MembershipRecord{ID: record.ID, Time: record.Time, Membership: membership}, err
	}, visit)
}
