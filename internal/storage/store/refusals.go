package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/ledger"
)

// ErrTooManyRefusals reports a result of ExportRefusals above its limit.
var ErrTooManyRefusals = errors.New("the request table has too many refusals and expired request numbers")

var errUpgradePending = errors.New("the upgrade to cluster version 3 is still being flushed")

// ExportRefusals returns what the request table has beyond one that was rebuilt from the records: the forgotten dates,
// and each client's refusals and expired number. Replicas at one position return equal bytes.
// Only the first of a series of calls reads the stored rows. It calls checkCanceled after each, and the next call continues after its error.
func (s *Store) ExportRefusals(maxBytes int, checkCanceled func() error) ([]byte, error) {
	s.exportMutex.Lock()
	defer s.exportMutex.Unlock()
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if err := s.checkUsable(); err != nil {
		return nil, err
	}
	errTooMany := fmt.Errorf("%w: they exceed %d bytes", ErrTooManyRefusals, maxBytes)
	index, err := s.completeRefusalIndex(maxBytes, checkCanceled)
	if errors.Is(err, ErrTooManyRefusals) {
		return nil, errTooMany
	} else if err != nil {
		return nil, err
	}
	// rows holds nil for a client in memory that needs no row, since that hides its stored one.
	rows, sizeBytes := map[string][]byte{}, 0
	s.mutex.RLock()
	if s.refusalIndex != index || index.rows == nil || index.clusterVersion != s.applied.ClusterVersion {
		s.mutex.RUnlock()
		return nil, errors.New("the index of the refusals was discarded during the export")
	}
	expiry, inactiveRows := s.applied.Expiry, maps.Clone(index.rows)
	s.requests.VisitActiveRefusals(func(name string, row requesttable.InactiveClient, isNeeded bool) {
		if rows[name] = nil; isNeeded {
			rows[name] = row.Encode()
			sizeBytes += len(name) + len(rows[name])
		}
	})
	s.mutex.RUnlock()
	for name, row := range inactiveRows {
		if _, isSuperseded := rows[name]; !isSuperseded && !expiry.isRowExpired(keyspaceInactive, []byte(name), row.stored) {
			rows[name], sizeBytes = row.exported, sizeBytes+len(name)+len(row.exported)
		}
	}
	if sizeBytes > maxBytes {
		return nil, errTooMany
	}
	forgotten := expiry.ForgottenDates
	encoded := codec.AppendUvarint(codec.AppendUvarint(nil, forgotten.Start), forgotten.End)
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		if rows[name] != nil {
			encoded = codec.AppendBytes(codec.AppendBytes(encoded, name), rows[name])
		}
	}
	return encoded, nil
}

// Refusals is a decoded result of ExportRefusals.
type Refusals struct {
	forgotten requesttable.ForgottenDates
	names     [][]byte
	rows      []requesttable.InactiveClient
}

// DecodeRefusals returns a result that aliases encoded.
func DecodeRefusals(encoded []byte) (*Refusals, error) {
	decoder := codec.NewDecoder(encoded)
	refusals := &Refusals{forgotten: requesttable.ForgottenDates{Start: ledger.Timestamp(decoder.ReadUvarint()), End: ledger.Timestamp(decoder.ReadUvarint())}}
	remainder := decoder.ReadRemainder()
	err := decoder.Finish()
	for err == nil && len(remainder) > 0 {
		decoder = codec.NewDecoder(remainder)
		name, value := decoder.ReadBytes(), decoder.ReadBytes()
		remainder = decoder.ReadRemainder()
		row, rowErr := requesttable.DecodeInactiveClient(value)
		err = errors.Join(decoder.Finish(), rowErr)
		refusals.names, refusals.rows = append(refusals.names, name), append(refusals.rows, row)
	}
	if err != nil {
		return nil, fmt.Errorf("decode refusals: %w", err)
	}
	return refusals, nil
}

// MergeRefusals adds those of a replica at the same version. No log entry describes the change, so StartLedger must follow, which makes both durable at once.
func (s *Store) MergeRefusals(refusals *Refusals) error {
	for index, name := range refusals.names {
		var isActive bool
		s.mutex.Lock()
		isActive = s.requests.MergeActiveRefusals(name, refusals.rows[index])
		s.mutex.Unlock()
		if isActive {
			continue
		}
		var stored requesttable.InactiveClient
		value, err := s.readRow(keyspaceInactive.encodeKey(name), func() bool { return false })
		if err == nil && value != nil {
			stored, err = requesttable.DecodeInactiveClient(value)
		}
		if err != nil {
			return fmt.Errorf("read the row of client %.200q: %w", name, err)
		}
		if merged := stored.MergeRefusals(name, refusals.rows[index]); !slices.Equal(merged.Encode(), value) {
			s.mutex.Lock()
			s.storeInactiveLocked(string(name), merged)
			s.mutex.Unlock()
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if refusals.forgotten.End > s.applied.Expiry.ForgottenDates.End {
		s.applied.Expiry.ForgottenDates = refusals.forgotten
	}
	return nil
}
