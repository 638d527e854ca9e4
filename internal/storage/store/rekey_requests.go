package store

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// The upgrade to cluster version 3 gives the request table new keys, in three steps:
//
//  1. While the store serves at the earlier version, PrepareUpgrade sorts the stored rows into a rekeyIndex.
//  2. The upgrade's entry adds what is in memory: the rows since step 1, and the active clients.
//     From then on, the index is a part of that entry's memtable, and a lookup merges the sources of its key.
//  3. The flush of that memtable writes all merged rows into its delta, and removes the index.
//
// Invariant: the merged rows depend only on the request table at the upgrade's entry. They are the same if step 1 ran
// at any earlier time, or if step 2 has to run it.

// rekeyDirectoryName holds the runs of each rekeyIndex. Open removes it.
const rekeyDirectoryName = "rekey" + snapshot.TemporarySuffix

// maxLaterRowCount bounds rekeying.laterRows while an upgrade waits for a member. Beyond it, step 1 starts again.
const maxLaterRowCount = 200_000

// rekeying is the state of the three steps.
type rekeying struct {
	index rekeyIndex
	// scanned is closed at the end of step 1, whose result is scanError.
	scanned   chan struct{}
	scanError error
	// laterRows holds the rows of every memtable since the start of step 1, oldest first. The apply goroutine appends to it.
	laterRows []map[string][]byte
	// memtable is that of the upgrade's entry, or nil before it. Store.mutex guards it.
	memtable *memtable.Table
	// lookups counts the readers of index. Each is added under Store.mutex.
	lookups sync.WaitGroup
}

func (r *rekeying) hasScanEnded() bool {
	select {
	case <-r.scanned:
		return true
	default:
		return false
	}
}

func needsRekeying(current, next ledger.ClusterVersion) bool {
	return current < ledger.ClusterVersion3 && next >= ledger.ClusterVersion3
}

// PrepareUpgrade starts the work that the upgrade to cluster version next would otherwise do while it is applied, and
// reports whether none remains. It changes no state of the store. Unless the store is Deterministic, it never waits.
func (s *Store) PrepareUpgrade(next ledger.ClusterVersion) (isPrepared bool) {
	if !needsRekeying(s.GetPosition().ClusterVersion, next) {
		return true
	}
	if current := s.rekeying.Load(); current != nil {
		return current.hasScanEnded()
	}
	if !s.mutex.TryRLock() {
		return false
	}
	var started *rekeying
	if needsRekeying(s.applied.ClusterVersion, next) {
		started = s.startRekeyingLocked()
	}
	s.mutex.RUnlock()
	if started != nil && s.options.Deterministic {
		s.scanSourceRows(started)
	} else if started != nil {
		go s.scanSourceRows(started)
	}
	return false
}

// startRekeyingLocked returns nil if a rekeying exists. Otherwise the caller passes the result to scanSourceRows.
func (s *Store) startRekeyingLocked() *rekeying {
	directory := s.options.FS.PathJoin(s.options.getPath(rekeyDirectoryName), strconv.FormatUint(s.readerCount.Add(1), 10))
	started := &rekeying{index: rekeyIndex{fs: s.options.DatabaseFS, directory: directory}, scanned: make(chan struct{})}
	// The memtables come first: one that is flushed meanwhile is then in the scan's view.
	for _, table := range append(slices.Clone(s.frozen), s.active) {
		started.laterRows = append(started.laterRows, table.Rows)
	}
	if !s.rekeying.CompareAndSwap(nil, started) {
		return nil
	}
	return started
}

// scanSourceRows is step 1.
func (s *Store) scanSourceRows(r *rekeying) {
	defer close(r.scanned)
	var indexError error
	r.scanError = s.readAtOnePosition(func(_ *visibleState, view *engine.View) error {
		err := scanRows(view, keyspaceInactive, engine.KeyRange{}, func(name, value []byte) error {
			if _, err := requesttable.DecodeInactiveClient(value); err != nil {
				return engine.MarkDamage(err)
			} else if s.isClosed.Load() {
				return ErrClosed
			}
			indexError = r.index.addRow(name, value, false)
			return indexError
		})
		if indexError != nil {
			return nil // It says nothing about the database.
		}
		return err
	})
	if r.scanError = errors.Join(r.scanError, indexError); r.scanError == nil {
		r.scanError = r.index.writeRun()
	}
}

// trackActiveMemtableLocked follows each replacement of the active memtable. It reports whether the caller must discard the rekeying.
func (s *Store) trackActiveMemtableLocked() (isOutdated bool) {
	r := s.rekeying.Load()
	if r == nil || r.memtable != nil {
		return false
	}
	r.laterRows = append(slices.DeleteFunc(r.laterRows, func(rows map[string][]byte) bool { return len(rows) == 0 }), s.active.Rows)
	rowCount := 0
	for _, rows := range r.laterRows {
		rowCount += len(rows)
	}
	return rowCount > maxLaterRowCount && r.hasScanEnded()
}

// prepareRekeying does the reads and writes of step 2 if next is the first cluster version with sessions, and otherwise
// returns nil. It changes no state. The caller passes the result to rekeyRequestsLocked with the same entry.
func (s *Store) prepareRekeying(next ledger.ClusterVersion) (*rekeying, error) {
	if !needsRekeying(s.applied.ClusterVersion, next) {
		return nil, nil
	}
	if prepared := s.rekeying.Load(); prepared != nil {
		// The cause of an earlier error, such as a full disk, may have ended.
		if <-prepared.scanned; prepared.scanError != nil {
			s.discardRekeying()
		}
	}
	s.mutex.RLock()
	started := s.startRekeyingLocked()
	s.mutex.RUnlock()
	if started != nil {
		s.scanSourceRows(started)
	}
	r := s.rekeying.Load()
	<-r.scanned
	err := r.scanError
	if err == nil {
		err = s.completeIndex(r)
	}
	if err != nil {
		s.discardRekeying()
		return nil, fmt.Errorf("sort the request table by the keys of cluster version %d: %w", next, err)
	}
	return r, nil
}

func (s *Store) completeIndex(r *rekeying) error {
	for _, rows := range r.laterRows {
		for _, rowKey := range slices.Sorted(maps.Keys(rows)) {
			if keyspace(rowKey[0]) != keyspaceInactive {
				continue
			}
			if err := r.index.addRow([]byte(rowKey[1:]), rows[rowKey], false); err != nil {
				return err
			}
		}
	}
	if err := s.requests.VisitActiveRows(func(name string, row requesttable.InactiveClient) error {
		return r.index.addRow([]byte(name), row.Encode(), true)
	}); err != nil {
		return err
	}
	principals, err := s.ScanItems(transaction.ScanRange{Prefix: []byte(transaction.PrincipalKeyPrefix), Limit: math.MaxInt, MaxBytes: math.MaxInt})
	if err != nil {
		return err
	}
	var names []string
	for _, item := range principals.Items {
		names = append(names, string(item.Key[len(transaction.PrincipalKeyPrefix):]))
	}
	return r.index.openRuns(requesttable.NewRowMerger(names), s.applied.Expiry.ForgottenDates)
}

// rekeyRequestsLocked makes the index of r visible. It does nothing if r is nil.
func (s *Store) rekeyRequestsLocked(r *rekeying) {
	if r == nil {
		return
	}
	s.requests.RemoveRekeyedClients()
	// A row that stays in this memtable takes precedence over the index.
	maps.DeleteFunc(s.active.Rows, func(rowKey string, _ []byte) bool { return isRekeyedRow([]byte(rowKey)) })
	r.memtable, r.laterRows = s.active, nil
}

func isRekeyedRow(rowKey []byte) bool {
	return keyspace(rowKey[0]) == keyspaceInactive && requesttable.IsRekeyedName(rowKey[1:])
}

// getVisibleRekeyingLocked returns the rekeying between steps 2 and 3, or nil.
func (s *Store) getVisibleRekeyingLocked() *rekeying {
	if r := s.rekeying.Load(); r != nil && r.memtable != nil {
		return r
	}
	return nil
}

// acquireRekeyingLocked returns nil unless the index may have the newest value of rowKey. The caller ends with lookups.Done.
func (s *Store) acquireRekeyingLocked(rowKey []byte) *rekeying {
	r := s.getVisibleRekeyingLocked()
	if r == nil || !isRekeyedRow(rowKey) {
		return nil
	}
	for _, table := range slices.Backward(append(slices.Clone(s.frozen), s.active)) {
		if table.Rows[string(rowKey)] != nil {
			return nil
		} else if table == r.memtable {
			r.lookups.Add(1)
			return r
		}
	}
	return nil // The memtable has been flushed.
}

// discardRekeying waits for the users of the index, and removes it.
func (s *Store) discardRekeying() {
	s.mutex.Lock()
	r := s.rekeying.Swap(nil)
	s.mutex.Unlock()
	if r != nil {
		<-r.scanned
		r.lookups.Wait()
		r.index.removeRuns()
	}
}
