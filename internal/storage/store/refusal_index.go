package store

import (
	"errors"
	"maps"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// refusalIndexLifetime follows the last export. It outlasts the steps of a planned switch.
	refusalIndexLifetime = 10 * time.Minute
	// overflowLifetime is how long the exports fail without a scan after an index has exceeded its size.
	overflowLifetime = time.Minute
	// An index may exceed the limit of an export by this factor, since the active clients hide some of its rows.
	refusalIndexSizeFactor = 2
)

// refusalIndex holds the inactive clients that ExportRefusals needs, so that only the first export reads every row.
//
// Invariant: rows has the present row of each such client whose name precedes cursor, or has changed since the index was created.
// It has no outdated row. Store.mutex guards the fields.
type refusalIndex struct {
	// clusterVersion decides the names of the rows.
	clusterVersion ledger.ClusterVersion
	rows           map[string]refusalRow
	// sizeBytes is that of the names and the exported forms in rows.
	// Once it exceeds maxBytes, rows is nil for good.
	sizeBytes, maxBytes int
	cursor              []byte
	isComplete          bool
	// changedNames is nil except during a scan, whose view lacks those changes.
	changedNames map[string]bool
	expiry       *time.Timer
}

type refusalRow struct {
	// stored decides when the client is forgotten. exported is nil for a client that needs no row.
	stored, exported []byte
}

func newRefusalRow(client requesttable.InactiveClient, stored []byte) refusalRow {
	if exported, isNeeded := client.ExtractRefusals(); isNeeded {
		return refusalRow{stored: slices.Clone(stored), exported: exported.Encode()}
	}
	return refusalRow{}
}

func decodeRefusalRow(stored []byte) (refusalRow, error) {
	client, err := requesttable.DecodeInactiveClient(stored)
	if err != nil {
		return refusalRow{}, engine.MarkDamage(err)
	}
	return newRefusalRow(client, stored), nil
}

func (x *refusalIndex) setRow(name string, row refusalRow) {
	if x.rows == nil {
		return
	}
	if previous, exists := x.rows[name]; exists {
		x.sizeBytes -= len(name) + len(previous.exported)
		delete(x.rows, name)
	}
	if row.exported != nil {
		x.rows[name], x.sizeBytes = row, x.sizeBytes+len(name)+len(row.exported)
	}
	if x.sizeBytes > x.maxBytes {
		x.rows = nil
		x.expiry.Reset(overflowLifetime)
	}
}

func (x *refusalIndex) recordChange(name string, row refusalRow) {
	if x.setRow(name, row); x.changedNames != nil {
		x.changedNames[name] = true
	}
}

// completeRefusalIndex continues the scan of the inactive clients. An error of checkCanceled keeps the progress.
// The caller holds exportMutex, and databaseMutex for reading.
func (s *Store) completeRefusalIndex(maxBytes int, checkCanceled func() error) (*refusalIndex, error) {
	s.mutex.Lock()
	if s.getVisibleRekeyingLocked() != nil {
		s.mutex.Unlock()
		return nil, errUpgradePending
	}
	index := s.refusalIndex
	if index == nil || index.clusterVersion != s.applied.ClusterVersion {
		index = &refusalIndex{clusterVersion: s.applied.ClusterVersion, rows: map[string]refusalRow{}, maxBytes: refusalIndexSizeFactor * maxBytes}
		s.refusalIndex, index.expiry = index, time.AfterFunc(refusalIndexLifetime, func() { s.discardRefusalIndex(index) })
	}
	if index.rows == nil {
		s.mutex.Unlock()
		return nil, ErrTooManyRefusals
	}
	if index.expiry.Reset(refusalIndexLifetime); index.isComplete {
		s.mutex.Unlock()
		return index, nil
	}
	unflushed := map[string][]byte{}
	for _, table := range append(slices.Clone(s.frozen), s.active) {
		for key, value := range table.Rows {
			if keyspace(key[0]) == keyspaceInactive {
				unflushed[key[1:]] = value
			}
		}
	}
	index.changedNames = map[string]bool{}
	expiry, cursor, view := s.applied.Expiry, slices.Clone(index.cursor), s.database.AcquireView()
	s.mutex.Unlock()
	defer view.Release()

	found, sizeBytes := map[string]refusalRow{}, 0
	addRow := func(name, value []byte) error {
		if expiry.isRowExpired(keyspaceInactive, name, value) {
			return nil
		}
		row, err := decodeRefusalRow(value)
		if row.exported != nil {
			found[string(name)], sizeBytes = row, sizeBytes+len(name)+len(row.exported)
		}
		return err
	}
	var err, stopErr error
	for name, value := range unflushed {
		err = errors.Join(err, addRow([]byte(name), value))
	}
	scanErr := scanRows(view, keyspaceInactive, engine.KeyRange{Start: slices.Clone(cursor)}, func(name, value []byte) error {
		if _, isSuperseded := unflushed[string(name)]; !isSuperseded {
			if err := addRow(name, value); err != nil {
				return err
			}
		}
		cursor = append(append(cursor[:0], name...), 0)
		if stopErr = checkCanceled(); sizeBytes > index.maxBytes {
			stopErr = ErrTooManyRefusals
		}
		return stopErr
	})
	if stopErr == nil {
		err = errors.Join(err, scanErr)
	}

	s.mutex.Lock()
	if err == nil {
		maps.DeleteFunc(found, func(name string, _ refusalRow) bool { return index.changedNames[name] })
		for name, row := range found {
			index.setRow(name, row)
		}
		index.cursor, index.isComplete = cursor, stopErr == nil
	}
	if index.changedNames = nil; index.rows == nil {
		stopErr = ErrTooManyRefusals
	}
	s.mutex.Unlock()
	if err != nil {
		return nil, s.database.CheckError(err)
	}
	return index, stopErr
}

// discardRefusalIndex leaves a newer index in place.
func (s *Store) discardRefusalIndex(index *refusalIndex) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.refusalIndex == index {
		s.refusalIndex = nil
	}
}
