package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/liverows"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/statehash"
	"hubbard.example/ledgerkv/ledger"
)

// minPartitionBytes is far above the error of an estimate.
const minPartitionBytes = 64 << 20

// errScanStopped ends a scan whose consumer needs no more rows.
var errScanStopped = errors.New("scan stopped")

// StateReader reads the logical rows of one flush point. One goroutine uses it, apart from PollProgress.
type StateReader struct {
	options Options
	point   metadata
	view    *engine.View
	// linkDirectory, unless empty, holds the reader's own links.
	linkDirectory string
	// cursorPath, unless empty, is where ComputeStatement keeps its position.
	cursorPath  string
	hasProgress atomic.Bool
}

// PollProgress reports whether r has read a row since the previous call. That includes rows which
// no Throttle receives: expired ones, and those before a part boundary. Any goroutine may call it, also after Close.
func (r *StateReader) PollProgress() bool {
	return r.hasProgress.Swap(false)
}

func (r *StateReader) recordProgress() {
	// The load keeps parallel tasks from contending for the cache line.
	if !r.hasProgress.Load() {
		r.hasProgress.Store(true)
	}
}

// GetClusterVersion returns the cluster version of the flush point.
func (r *StateReader) GetClusterVersion() ledger.ClusterVersion {
	return r.point.ClusterVersion
}

// Close releases the files of r.
func (r *StateReader) Close() error {
	if r.view != nil {
		r.view.Release()
		r.view = nil
	}
	if r.linkDirectory == "" {
		return nil
	}
	return r.options.FS.RemoveAll(r.linkDirectory)
}

// ComputeStatement reads every row once. It fails with a DigestMismatchError if the keys
// do not have the recorded state digest.
func (r *StateReader) ComputeStatement(throttle pacing.Throttle) (ledger.StateStatement, error) {
	if r.cursorPath != "" {
		return r.resumeStatement(throttle)
	}
	return r.hashState(nil, throttle, nil)
}

// ComputeStatementInParallel uses several processors, and more CPU time in total, for a large base.
func (r *StateReader) ComputeStatementInParallel(throttle pacing.Throttle) (ledger.StateStatement, error) {
	boundaries, err := r.findPartBoundaries(minPartitionBytes)
	if err != nil {
		return ledger.StateStatement{}, err
	}
	return r.hashState(boundaries, throttle.SerializeCalls(), nil)
}

// GetPosition returns the position of the flush point, which the state hash covers.
func (r *StateReader) GetPosition() Position {
	return r.point.Position
}

// VisitKeys is ComputeStatement, and passes the last write of each key to visit in order. A delete has no value.
func (r *StateReader) VisitKeys(visit func(key, value []byte, id ledger.TransactionID, isDelete bool) error) (ledger.StateStatement, error) {
	return r.hashState(nil, nil, func(_ int, row statehash.Row) error {
		if row.Kind != statehash.KindKey {
			return nil
		}
		entry, err := liverows.DecodeEntry(row.Value[1:])
		if err != nil {
			return engine.MarkDamage(err)
		}
		return visit(row.Key, entry.Value, entry.ID, row.Value[0] != 0)
	})
}

// findPartBoundaries returns live keys that start a segment, and divide the state into ranges of about minBytes or more.
func (r *StateReader) findPartBoundaries(minBytes uint64) (boundaries [][]byte, err error) {
	estimates, err := r.view.PartitionKeyspace(liverows.Keyspace, minBytes, r.recordProgress)
	if err != nil {
		return nil, err
	}
	return r.findSegmentStarts(estimates, nil)
}

// findSegmentStarts returns the first live key that starts a segment in each range from one of estimates,
// which are database keys of live rows, to the next. The last range ends before the logical key endKey, unless that is nil.
func (r *StateReader) findSegmentStarts(estimates [][]byte, endKey []byte) ([][]byte, error) {
	boundaries := make([][]byte, len(estimates))
	err := r.options.RunTasks(len(estimates), func(index int) error {
		keys := engine.KeyRange{Start: estimates[index][1:], End: endKey}
		if index+1 < len(estimates) {
			keys.End = estimates[index+1][1:]
		}
		if err := r.point.Expiry.scanUnexpiredRows(r.view, keyspaceLive, keys, r.recordProgress, func(key, _ []byte) error {
			if r.recordProgress(); !statehash.StartsSegment(key) {
				return nil
			}
			boundaries[index] = bytes.Clone(key)
			return errScanStopped
		}); !errors.Is(err, errScanStopped) {
			return err
		}
		return nil
	})
	return slices.DeleteFunc(boundaries, func(key []byte) bool { return key == nil }), err
}

// hashState is ComputeStatement with one task per range between boundaries. It passes
// each hashed row to observe, unless that is nil, with the index of its range.
func (r *StateReader) hashState(boundaries [][]byte, throttle pacing.Throttle, observe func(partIndex int, row statehash.Row) error) (ledger.StateStatement, error) {
	boundaries = slices.Concat([][]byte{nil}, boundaries, [][]byte{nil})
	sums := make([]Position, len(boundaries)-1)
	var parts []statehash.Part
	for index := range sums {
		parts = append(parts, func(addRow func(statehash.Row) error) error {
			var start statehash.Row
			if index > 0 {
				start = statehash.Row{Kind: statehash.KindKey, Key: boundaries[index]}
			}
			return r.visitPacedRows(start, boundaries[index+1], &sums[index], throttle, func(row statehash.Row) error {
				if err := engine.MarkDamage(addRow(row)); err != nil || observe == nil {
					return err
				}
				return observe(index, row)
			})
		})
	}
	stateHash, err := statehash.HashRows(r.options.RunTasks, parts...)
	var actual Position
	for _, sum := range sums {
		actual.addSum(sum)
	}
	return r.buildStatement(stateHash, actual, err)
}

// buildStatement takes the results of a pass over all rows.
func (r *StateReader) buildStatement(stateHash ledger.Hash, actual Position, err error) (ledger.StateStatement, error) {
	statement := ledger.StateStatement{ID: r.point.LastID, Root: r.point.root, StateHash: stateHash}
	if err == nil {
		err = r.compareDigest(actual, statement)
	}
	if err != nil {
		return ledger.StateStatement{}, fmt.Errorf("verify state at %s: %w", r.point.LastID, err)
	}
	return statement, nil
}

// visitPacedRows is visitRows. It calls throttle only between two rows.
func (r *StateReader) visitPacedRows(start statehash.Row, endKey []byte, actual *Position, throttle pacing.Throttle, visit func(statehash.Row) error) error {
	pendingBytes, unitBytes := 0, int(min(throttleUnitBytes, r.options.Shape.StepBytes/throttleUnitsPerStep))
	if err := r.visitRows(start, endKey, actual, func(row statehash.Row) error {
		r.recordProgress()
		err := visit(row)
		if pendingBytes += len(row.Key) + len(row.Value); err == nil && pendingBytes >= unitBytes {
			err, pendingBytes = throttle.WaitForBytes(pendingBytes), 0
		}
		return err
	}); err != nil {
		return err
	}
	return throttle.WaitForBytes(pendingBytes)
}

// visitRows visits the logical rows from start on, in order, and adds the live ones to actual.
// Unless endKey is nil, it ends before that key of statehash.KindKey.
func (r *StateReader) visitRows(start statehash.Row, endKey []byte, actual *Position, visit func(statehash.Row) error) (err error) {
	newVisitor := func(kind statehash.Kind) func(key, value []byte) error {
		return func(key, value []byte) error { return visit(statehash.Row{Kind: kind, Key: key, Value: value}) }
	}
	for kind := max(start.Kind, statehash.KindActiveClient); kind <= statehash.KindKey && err == nil; kind++ {
		var keys engine.KeyRange
		if kind == start.Kind {
			keys.Start = start.Key
		}
		switch kind {
		case statehash.KindActiveClient:
			pages := requesttable.PageMerger{Visit: newVisitor(kind)}
			if err = scanRows(r.view, keyspacePages, keys, pages.AddPage); err == nil {
				err = pages.FinishPages()
			}
		case statehash.KindInactiveClient:
			err = r.point.Expiry.scanUnexpiredRows(r.view, keyspaceInactive, keys, r.recordProgress, newVisitor(kind))
		case statehash.KindTerm:
			err = scanRows(r.view, keyspaceTerms, keys, newVisitor(kind))
		default:
			keys.End = endKey
			err = r.visitKeys(keys, actual, newVisitor(kind))
		}
	}
	if err != nil || endKey != nil {
		return err
	}
	// The previous flush point and the retention describe files, and not the state.
	position := r.point
	position.previousIndex, position.retention = 0, snapshot.Retention{}
	return newVisitor(statehash.KindPosition)(nil, position.encodeRow(r.options.Genesis.LedgerID))
}

// visitKeys merges the live rows and the tombstones. It omits a tombstone that a
// live row supersedes, since the flush points decide whether one exists.
func (r *StateReader) visitKeys(keys engine.KeyRange, actual *Position, visit func(key, value []byte) error) error {
	var tombstoneErr error
	readTombstone, stop := iter.Pull2(func(yield func(key, value []byte) bool) {
		tombstoneErr = r.point.Expiry.scanUnexpiredRows(r.view, keyspaceTombstones, keys, r.recordProgress, func(key, value []byte) error {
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
	err := r.point.Expiry.scanUnexpiredRows(r.view, keyspaceLive, keys, r.recordProgress, func(key, value []byte) (err error) {
		for ; err == nil && hasTombstone && bytes.Compare(deletedKey, key) <= 0; deletedKey, deletedID, hasTombstone = readTombstone() {
			if !bytes.Equal(deletedKey, key) {
				err = visitEntry(deletedKey, deletedID, true)
			}
		}
		if err = cmp.Or(err, tombstoneErr, actual.addLiveRow(key, value, r.point.Expiry.Retention.GetCuts())); err != nil {
			return err
		}
		return visitEntry(key, value, false)
	})
	for ; err == nil && hasTombstone; deletedKey, deletedID, hasTombstone = readTombstone() {
		err = visitEntry(deletedKey, deletedID, true)
	}
	return cmp.Or(err, tombstoneErr)
}
