package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/statehash"
	"hubbard.example/ledgerkv/ledger"
)

// errScanStopped ends a scan whose consumer needs no more rows.
var errScanStopped = errors.New("scan stopped")

// StateReader reads the logical rows of one flush point. One goroutine uses it.
type StateReader struct {
	ledgerID string
	point    metadata
	// base is nil for the empty store; view is the reader of its rows.
	base *database
	view pebble.Reader
	// deltas lead from base to point.
	deltas []*sstable.Reader
	// closers run in order.
	closers []func() error
}

// Close releases the files of r.
func (r *StateReader) Close() (err error) {
	for _, closeFile := range r.closers {
		err = errors.Join(err, closeFile())
	}
	r.closers = nil
	return err
}

// ComputeStatement reads every row once. It fails with ErrDamaged if the keys
// do not have the recorded state digest, so that no replica signs a corrupt state.
func (r *StateReader) ComputeStatement(throttle Throttle) (ledger.StateStatement, error) {
	return r.hashState(throttle, func(statehash.Row) error { return nil })
}

// hashState is ComputeStatement that passes each hashed row to visit, which must not retain it.
func (r *StateReader) hashState(throttle Throttle, visit func(statehash.Row) error) (ledger.StateStatement, error) {
	hasher, pendingBytes := statehash.NewHasher(), 0
	var actual Position
	err := r.visitRows(&actual, func(row statehash.Row) error {
		if err := hasher.AddRow(row); err != nil {
			return markDamage(err)
		}
		if pendingBytes += len(row.Key) + len(row.Value); pendingBytes >= throttleUnitBytes {
			if err := throttle.waitForBytes(pendingBytes); err != nil {
				return err
			}
			pendingBytes = 0
		}
		return visit(row)
	})
	if err == nil {
		err = cmp.Or(throttle.waitForBytes(pendingBytes), actual.compareDigest(r.point.Position))
	}
	if err != nil {
		return ledger.StateStatement{}, fmt.Errorf("verify state at %s: %w", r.point.LastID, err)
	}
	return ledger.StateStatement{ID: r.point.LastID, Root: r.point.root, StateHash: hasher.GetHash()}, nil
}

// visitRows visits the logical rows in order, and adds the live keys to actual.
func (r *StateReader) visitRows(actual *Position, visit func(statehash.Row) error) error {
	newVisitor := func(kind statehash.Kind) func(key, value []byte) error {
		return func(key, value []byte) error { return visit(statehash.Row{Kind: kind, Key: key, Value: value}) }
	}
	pages := requesttable.PageMerger{Visit: newVisitor(statehash.KindActiveClient)}
	// The previous flush point and the retention describe files, and not the state.
	position := r.point
	position.previousIndex, position.retention = 0, snapshot.Retention{}
	for _, step := range []func() error{
		func() error { return r.scanKeyspace(keyspacePages, pages.AddPage) },
		pages.FinishPages,
		func() error { return r.scanKeyspace(keyspaceInactive, newVisitor(statehash.KindInactiveClient)) },
		func() error { return r.scanKeyspace(keyspaceTerms, newVisitor(statehash.KindTerm)) },
		func() error { return r.visitKeys(actual, newVisitor(statehash.KindKey)) },
		func() error { return newVisitor(statehash.KindPosition)(nil, position.encodeRow(r.ledgerID)) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// visitKeys merges the live rows and the tombstones. It omits a tombstone that a
// live row supersedes, since the flush points decide whether one exists.
func (r *StateReader) visitKeys(actual *Position, visit func(key, value []byte) error) error {
	var tombstoneErr error
	readTombstone, stop := iter.Pull2(func(yield func(key, value []byte) bool) {
		tombstoneErr = r.scanKeyspace(keyspaceTombstones, func(key, value []byte) error {
			if !yield(key, value) {
				return errScanStopped
			}
			return nil
		})
	})
	defer stop()
	var buffer []byte
	visitEntry := func(key, value []byte, isDeleted bool) error {
		buffer = append(codec.AppendBool(buffer[:0], isDeleted), value...)
		return visit(key, buffer)
	}
	deletedKey, deletedID, hasTombstone := readTombstone()
	err := r.scanKeyspace(keyspaceLive, func(key, value []byte) (err error) {
		for ; err == nil && hasTombstone && bytes.Compare(deletedKey, key) <= 0; deletedKey, deletedID, hasTombstone = readTombstone() {
			if !bytes.Equal(deletedKey, key) {
				err = visitEntry(deletedKey, deletedID, true)
			}
		}
		if err = cmp.Or(err, tombstoneErr, actual.addLiveRow(key, value)); err != nil {
			return err
		}
		return visitEntry(key, value, false)
	})
	for ; err == nil && hasTombstone; deletedKey, deletedID, hasTombstone = readTombstone() {
		err = visitEntry(deletedKey, deletedID, true)
	}
	return cmp.Or(err, tombstoneErr)
}

// scanKeyspace visits the stored rows of a keyspace in order, without the prefix byte.
func (r *StateReader) scanKeyspace(space keyspace, visit func(key, value []byte) error) (err error) {
	changes, err := newDeltaMerger(r.deltas, space.encodeKey(nil))
	defer func() { err = cmp.Or(err, changes.closeIterators()) }()
	if err == nil && r.base != nil {
		err = r.base.scanKeyspace(r.view, space, func(key, value []byte) error {
			if isChanged, err := changes.visitThrough(key, visit); err != nil || isChanged {
				return err
			}
			return visit(key, value)
		})
	}
	for err == nil && len(changes.cursors) > 0 {
		err = changes.visitFirst(visit)
	}
	return err
}
