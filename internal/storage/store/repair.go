package store

import (
	"cmp"
	"errors"
	"os"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/filehashes"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
)

// The calls in this file replace damaged snapshot files while the store is in
// use. Each is atomic or leaves the file missing, which VerifySnapshotFiles reports.

// GetRetention returns the retention at the durable index.
func (s *Store) GetRetention() snapshot.Retention {
	return s.getDurableMetadata().retention
}

// ReplaceDelta links the verified delta at path into the snapshot files.
func (s *Store) ReplaceDelta(index cluster.LogIndex, path string) error {
	err := s.snapshots.CreateAtomically(snapshot.FormatDeltaName(index), func(target string) error { return linkDurably(s.options.FS, path, target) })
	if err != nil {
		return err
	}
	// Another release may have written the peer's file, which then has the same rows and another hash.
	return s.rewriteFileHashes(filehashes.Key{IsDelta: true, Number: uint64(index)})
}

// ReplaceBase links the verified base at path into the snapshot files.
func (s *Store) ReplaceBase(index cluster.LogIndex, path string) error {
	return s.snapshots.ReplaceBase(index, func(target string) error { return linkBase(s.options.FS, path, target) })
}

// RemoveBase removes a damaged base.
func (s *Store) RemoveBase(index cluster.LogIndex) error {
	return s.snapshots.ReplaceBase(index, nil)
}

// RepairManifests derives each damaged or missing manifest from its delta or base, and writes the file hashes again.
func (s *Store) RepairManifests() error {
	pin := s.PinSnapshots()
	defer pin.Release()
	listing, err := pin.ListFiles()
	if err != nil {
		return err
	}
	points, err := s.listSnapshotPoints(listing)
	if err != nil {
		return err
	}
	for _, point := range points {
		if s.verifyManifest(point) != nil {
			if err := writeManifest(s.snapshots, s.options.Genesis, point); err != nil {
				return err
			}
		}
	}
	return cmp.Or(s.snapshots.Sync(), s.rewriteFileHashes())
}

// VerifyTables checks every block of the database, whose tables may be links to
// a damaged snapshot file. GetDamage then reports a failure.
func (s *Store) VerifyTables(throttle pacing.Throttle) error {
	s.scrubMutex.Lock()
	defer s.scrubMutex.Unlock()
	if err := s.checkUsable(); err != nil {
		return err
	}
	for _, path := range s.listTablePaths() {
		// A compaction that has removed the table has also checked it.
		if err := VerifyTable(s.options, path, s.endAtClose(throttle)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return s.database.CheckError(err)
		}
	}
	return nil
}
