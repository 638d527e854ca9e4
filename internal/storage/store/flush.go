package store

import (
	"cmp"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

const compactionPollInterval = 10 * time.Millisecond

// Flush is the frozen state of one flush point.
type Flush struct {
	// fillTime serves only to pace the flush.
	fillTime time.Duration
	metadata metadata
	memtable *memtable.Table
	pages    requesttable.Changes
	// rekeyedRows is nil unless memtable has the upgrade to cluster version 3.
	rekeyedRows *rekeyIndex
}

// GetPosition returns the position at the flush point.
func (f *Flush) GetPosition() Position {
	return f.metadata.Position
}

// WriteFlush makes a flush point durable. Flushes are written in order, by one
// goroutine, after the ledger is synced through the flush point; root is the
// tree root there. It is delayed while compactions are behind. After an error
// the caller closes the store.
func (s *Store) WriteFlush(flush *Flush, root ledger.Hash) error {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	flush.metadata.root = root
	startTime := time.Now()
	err := s.addDelta(flush.metadata, func(path string) error { return s.writePacedDelta(path, flush) })
	if err != nil {
		return fmt.Errorf("write flush at %s: %w", flush.metadata.Log, err)
	}
	s.flushCount.Add(1)
	s.flushDuration.Add(uint64(time.Since(startTime)))
	s.scanner.AdvanceEmptyRanges()
	s.mutex.Lock()
	s.dropFlushedMemtableLocked()
	s.flushLoad.recordFlush(len(s.frozen) > 0)
	s.mutex.Unlock()
	if flush.rekeyedRows != nil {
		s.discardRekeying()
	}
	return nil
}

// addDelta advances the on-disk store by the delta that create writes. The
// caller holds databaseMutex.
func (s *Store) addDelta(delta metadata, create func(path string) error) error {
	if durableIndex := s.GetDurableIndex(); delta.previousIndex != durableIndex {
		return fmt.Errorf("delta follows log index %d, but the durable index is %d", delta.previousIndex, durableIndex)
	}
	if err := s.waitForCompactions(); err != nil {
		return err
	}
	if err := s.snapshots.CreateAtomically(snapshot.FormatDeltaName(delta.Log.Index), create); err != nil {
		return err
	}
	return s.commitDelta(delta)
}

// AbortStalledFlushes makes WriteFlush fail instead of waiting for compactions.
// It precedes Close.
func (s *Store) AbortStalledFlushes() {
	s.isStopping.Store(true)
}

func (s *Store) waitForCompactions() error {
	for {
		if err := cmp.Or(s.checkUsable(), s.database.GetWriteFailure()); err != nil {
			return err
		}
		if s.options.CheckCancellation != nil {
			if err := s.options.CheckCancellation(); err != nil {
				return err
			}
		}
		if time.Since(s.lastDeltaAt) >= s.database.GetIngestDelay() {
			s.lastDeltaAt = time.Now()
			return nil
		}
		if s.isStopping.Load() {
			return ErrClosed
		}
		time.Sleep(compactionPollInterval)
	}
}

// commitDelta ingests a complete delta in the snapshots directory. Each step is
// idempotent: Open repeats the call if a crash precedes the end of the ingest,
// and repeats the later steps otherwise.
func (s *Store) commitDelta(delta metadata) error {
	if err := writeManifest(s.snapshots, s.options.Genesis, delta); err != nil {
		return err
	}
	if err := s.snapshots.Sync(); err != nil {
		return err
	}
	deltaPath := s.snapshots.GetPath(snapshot.FormatDeltaName(delta.Log.Index))
	info, err := s.options.FS.Stat(deltaPath)
	if err == nil {
		err = s.database.Ingest(deltaPath)
	}
	if err != nil {
		return fmt.Errorf("ingest %s: %w", deltaPath, err)
	}
	s.setCompactionFilter(delta.Expiry)
	s.deltaBytes.Add(uint64(info.Size()))
	s.mutex.Lock()
	s.durable = delta
	s.mutex.Unlock()
	if err := s.maintainSnapshots(false); err != nil {
		return err
	}
	return s.updateFileHashes()
}

// writeManifest writes the manifest of a flush point that is a snapshot point.
func writeManifest(directory *snapshot.Directory, genesis *ledger.Genesis, point metadata) error {
	if !point.isSnapshot {
		return nil
	}
	return directory.WriteManifest(point.buildManifest(genesis.LedgerID))
}

// maintainSnapshots creates the base that is due at the durable flush point, if
// any, and removes the files that are no longer retained.
func (s *Store) maintainSnapshots(isOpening bool) error {
	durable := s.getDurableMetadata()
	if durable.retention.NewestBase.Index == durable.Log.Index {
		name := snapshot.FormatBaseName(durable.Log.Index)
		exists, err := checkExists(s.options.FS, s.snapshots.GetPath(name))
		if isOpening && iofault.Classify(err) == iofault.Unreadable {
			// The store does not need the base, and the scrub reports it. If no store opened, no node could supply a copy.
			exists, err = true, nil
		}
		if err == nil && !exists {
			err = s.snapshots.CreateAtomically(name, s.database.WriteCheckpoint)
		}
		if err == nil {
			err = s.snapshots.Sync()
		}
		if err != nil {
			return err
		}
	}
	return s.freeExpiredBases(s.snapshots.ApplyRetention(durable.retention, s.getSpareDeltaBytes()))
}

// freeExpiredBases takes the results of a call that applies retention.
func (s *Store) freeExpiredBases(hasExpiredBases bool, err error) error {
	if err != nil || !hasExpiredBases {
		return err
	}
	if s.options.Deterministic {
		return s.snapshots.RemoveExpiredBases()
	}
	// A base holds the last link to every table that was compacted during its
	// life. In a large store, freeing them takes longer than a flush may.
	s.removals.Go(func() {
		if err := s.snapshots.RemoveExpiredBases(); err != nil {
			s.database.RecordFailure(err)
		}
	})
	return nil
}
