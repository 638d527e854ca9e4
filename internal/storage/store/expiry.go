package store

import (
	"errors"

	"hubbard.example/ledgerkv/internal/base/codec"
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
	// DeleteCount counts the deletes since cluster version 2 began.
	DeleteCount    uint64
	ForgottenDates requesttable.ForgottenDates
}

// expiringKeyRanges holds every row that can expire.
var expiringKeyRanges = []engine.KeyRange{
	{Start: keyspaceInactive.encodeKey(nil), End: (keyspaceInactive + 1).encodeKey(nil)},
	{Start: keyspaceTombstones.encodeKey(nil), End: (keyspaceTombstones + 1).encodeKey(nil)},
}

func (e *Expiry) applyWrite(write *ledger.Write, version ledger.Version) error {
	if write.Delete {
		e.DeleteCount++
	} else if string(write.Key) == ledger.DeletionIndexKey {
		horizon, err := ledger.DecodeTombstoneHorizon(write.Value, version)
		e.Horizon, e.ManifestVersion = max(e.Horizon, horizon), version
		return err
	}
	return nil
}

// hideExpiredEntry returns the zero entry in place of an expired tombstone.
func (e *Expiry) hideExpiredEntry(entry transaction.Entry) transaction.Entry {
	if entry.Deleted && entry.ID.Version <= e.Horizon {
		return transaction.Entry{}
	}
	return entry
}

// isRowExpired takes a key without its prefix byte. If a row has expired, so has every older row of its key.
func (e *Expiry) isRowExpired(space keyspace, key, value []byte) bool {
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
		KeyRanges: expiringKeyRanges,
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
