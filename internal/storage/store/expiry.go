package store

import (
	"errors"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/retention"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/liverows"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/ledger"
)

// Expiry decides which rows no longer belong to the state. It follows the log, and is zero
// at cluster version 1. Every reader ignores an expired row, so a compaction may drop it at any time.
type Expiry struct {
	// Horizon is the version through which tombstones have expired.
	Horizon ledger.Version
	// ManifestVersion is the last write of ledger.DeletionIndexKey, or 0.
	ManifestVersion ledger.Version
	// DeleteCount counts the deletes since cluster version 2 began, and the expiring puts by their size.
	DeleteCount    uint64
	ForgottenDates requesttable.ForgottenDates
	// Retention needs cluster version 3.
	Retention *retention.State
}

// An expired put stays until the horizon has passed it, so it counts as one more delete for each valueBytesPerDelete.
const valueBytesPerDelete = 1 << 10

// listKeyRanges returns, by their starts, ranges that hold every row that can have expired.
func (e *Expiry) listKeyRanges() []engine.KeyRange {
	ranges := []engine.KeyRange{{Start: keyspaceInactive.encodeKey(nil), End: (keyspaceInactive + 1).encodeKey(nil)}}
	for _, cut := range e.Retention.GetCuts() {
		ranges = append(ranges, engine.KeyRange{Start: appendRowKey(nil, keyspaceLive, cut.Prefix), End: appendRowKey(nil, keyspaceLive, cut.Prefix+transaction.SystemKeyPrefix)})
	}
	return append(ranges, engine.KeyRange{Start: keyspaceTombstones.encodeKey(nil), End: (keyspaceTombstones + 1).encodeKey(nil)})
}

func (e *Expiry) applyWrite(write *ledger.Write, version ledger.Version) error {
	if write.IsIndexed() {
		e.DeleteCount += 1 + uint64(len(write.Value))/valueBytesPerDelete
	} else if string(write.Key) == ledger.DeletionIndexKey {
		horizon, err := ledger.DecodeTombstoneHorizon(write.Value, version)
		e.Horizon, e.ManifestVersion = max(e.Horizon, horizon), version
		return err
	}
	return nil
}

// hideExpiredEntry returns a delete in place of a put that a cut has removed, and the zero entry in place of an expired row.
func (e *Expiry) hideExpiredEntry(key []byte, entry transaction.Entry) transaction.Entry {
	switch {
	case entry.Deleted && entry.ID.Version <= e.Horizon || e.isPutDropped(key, entry.ID.Version):
		return transaction.Entry{}
	case e.Retention.GetCuts().IsExpired(key, entry.ID.Version):
		return transaction.Entry{ID: entry.ID, Deleted: true}
	}
	return entry
}

// isPutDropped requires the horizon too, since the row is the only way into its key's history until the deletion index has the put.
func (e *Expiry) isPutDropped(key []byte, version ledger.Version) bool {
	return e.Retention != nil && version <= e.Horizon && e.Retention.Cuts.IsDropped(key, version)
}

// isRowExpired takes a key without its prefix byte. If a row has expired, so has every older row of its key.
func (e *Expiry) isRowExpired(space keyspace, key, value []byte) bool {
	if space == keyspaceLive {
		if e.Retention.GetCuts().GetExpiredVersion(key) == 0 {
			return false
		}
		entry, err := liverows.DecodeEntry(value)
		return err == nil && e.isPutDropped(key, entry.ID.Version)
	}
	if space == keyspaceTombstones {
		entry, err := liverows.DecodeEntry(value)
		return err == nil && entry.ID.Version <= e.Horizon
	}
	return space == keyspaceInactive && (e.ForgottenDates.ContainsClient(key) || e.ForgottenDates.ContainsIdempotencyKey(key, value))
}

// scanUnexpiredRows is scanRows without the expired rows, for which it calls onExpiredRow.
func (e *Expiry) scanUnexpiredRows(view *engine.View, space keyspace, keys engine.KeyRange, onExpiredRow func(), visit func(key, value []byte) error) error {
	return scanRows(view, space, keys, func(key, value []byte) error {
		if e.isRowExpired(space, key, value) {
			onExpiredRow()
			return nil
		}
		return visit(key, value)
	})
}

// setCompactionFilter takes the expiry of an ingested flush point, so that no view lacks a row that its metadata needs.
func (s *Store) setCompactionFilter(expiry Expiry) {
	s.database.SetRowFilter(&engine.RowFilter{
		KeyRanges: expiry.listKeyRanges(),
		IsExpired: func(key, value []byte) bool { return expiry.isRowExpired(keyspace(key[0]), key[1:], value) },
	})
}

func (e *Expiry) appendEncoding(value []byte) []byte {
	value = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(value, e.Horizon), e.ManifestVersion), e.DeleteCount)
	return codec.AppendUvarint(codec.AppendUvarint(value, e.ForgottenDates.Start), e.ForgottenDates.End)
}

func readExpiry(decoder *codec.Decoder) Expiry {
	return Expiry{
		Horizon: ledger.Version(decoder.ReadUvarint()), ManifestVersion: ledger.Version(decoder.ReadUvarint()), DeleteCount: decoder.ReadUvarint(),
		ForgottenDates: requesttable.ForgottenDates{Start: ledger.Timestamp(decoder.ReadUvarint()), End: ledger.Timestamp(decoder.ReadUvarint())},
	}
}

// CountTombstones counts the tombstones on disk, expired or not, up to limit.
func (s *Store) CountTombstones(limit uint64) (count uint64, err error) {
	err = s.readAtOnePosition(func(_ *visibleState, view *engine.View) error {
		err := scanRows(view, keyspaceTombstones, engine.KeyRange{}, func(_, _ []byte) error {
			if count++; count >= limit {
				return errScanStopped
			}
			return nil
		})
		if errors.Is(err, errScanStopped) {
			return nil
		}
		return err
	})
	return count, err
}
