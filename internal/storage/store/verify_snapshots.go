package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// VerifySnapshotFiles checks that the retained deltas lead from a base to the
// durable index, that the manifests match them, and every block checksum. A
// failure wraps ErrDamaged, but leaves the store usable unless it is in one of the database's own tables.
func (s *Store) VerifySnapshotFiles(throttle pacing.Throttle) error {
	return s.ResumeSnapshotVerification(FileCursor{}, throttle, func(FileCursor) {})
}

// VerifyCopiedFiles is VerifySnapshotFiles for a peer's copy of the store. It skips the manifests, which the peer derives itself.
// They are no evidence against a delta or a base either, since the stored hashes of those files show any change.
func (s *Store) VerifyCopiedFiles(throttle pacing.Throttle) error {
	return s.verifyFiles(FileCursor{}, throttle, func(FileCursor) {}, func(metadata) error { return nil })
}

// FileCursor is the position of a pass over the snapshot files. The zero value starts a pass.
type FileCursor struct {
	// EndIndex was the last flush point at the start of the pass, which omits later files.
	EndIndex cluster.LogIndex `json:"end_index"`
	// Name is the last verified file, in the order of the names.
	Name string `json:"name"`
	// TableName is the last verified table of the database, and EndTableName was its last one at the start of the pass.
	TableName    string `json:"table_name,omitempty"`
	EndTableName string `json:"end_table_name,omitempty"`
}

// ResumeSnapshotVerification is VerifySnapshotFiles after cursor. It calls recordCursor after each file.
func (s *Store) ResumeSnapshotVerification(cursor FileCursor, throttle pacing.Throttle, recordCursor func(FileCursor)) error {
	return s.verifyFiles(cursor, throttle, recordCursor, s.verifyManifest)
}

func (s *Store) verifyFiles(cursor FileCursor, throttle pacing.Throttle, recordCursor func(FileCursor), verifyManifest func(metadata) error) error {
	cursor.EndIndex, cursor.EndTableName = cmp.Or(cursor.EndIndex, s.GetDurableIndex()), cmp.Or(cursor.EndTableName, s.getLastTableName())
	// The pin covers the structure only: reading every block can take hours.
	pin := s.PinSnapshots()
	listing, err := pin.ListFiles()
	if err == nil {
		err = s.verifyListing(listing, verifyManifest)
	}
	pin.Release()
	if err != nil {
		return err
	}
	var names []string
	for _, delta := range listing.Deltas {
		if delta.Position.Log.Index <= cursor.EndIndex {
			names = append(names, delta.Name)
		}
	}
	for _, base := range listing.Bases {
		for _, file := range base.Files {
			if base.Index <= cursor.EndIndex {
				names = append(names, file.Name)
			}
		}
	}
	slices.Sort(names)
	for _, name := range slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name <= cursor.Name }) {
		if path := s.snapshots.GetPath(name); strings.HasSuffix(name, snapshot.DeltaSuffix) {
			_, err = verifyDeltaFile(s.options, path, throttle)
		} else {
			err = VerifyTable(s.options, path, throttle)
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		cursor.Name = name
		recordCursor(cursor)
	}
	return s.verifyLiveTables(names, cursor, throttle, recordCursor)
}

func (s *Store) verifyListing(listing Listing, verifyManifest func(metadata) error) error {
	points, err := s.listSnapshotPoints(listing)
	for index := 0; index < len(points) && err == nil; index++ {
		err = verifyManifest(points[index])
	}
	return err
}

// listSnapshotPoints checks that the deltas of listing lead from a base to its durable index.
func (s *Store) listSnapshotPoints(listing Listing) (points []metadata, err error) {
	for _, base := range listing.Bases {
		stored, err := readBase(s.options, s.snapshots.GetPath(snapshot.FormatBaseName(base.Index)), nil)
		if err != nil {
			return nil, err
		}
		// Pebble takes a corrupt MANIFEST record for a torn write, and opens the state before it.
		if stored.Log.Index != base.Index {
			return nil, fmt.Errorf("%w: %s is at log index %d", ErrDamaged, snapshot.FormatBaseName(base.Index), stored.Log.Index)
		}
		points = append(points, stored)
	}
	deltas := slices.DeleteFunc(slices.Clone(listing.Deltas), func(spare DeltaFile) bool { return spare.Position.Log.Index <= listing.OldestBaseIndex })
	index := cluster.GenesisPosition.Index
	if len(points) > 0 && (len(deltas) == 0 || deltas[0].PreviousIndex != index) {
		index = points[0].Log.Index
	}
	for _, delta := range deltas {
		if delta.PreviousIndex != index {
			break
		}
		points, index = append(points, delta.metadata), delta.Position.Log.Index
	}
	if index != listing.DurableIndex {
		return nil, fmt.Errorf("%w: snapshot files reach log index %d, expected the durable index %d", ErrDamaged, index, listing.DurableIndex)
	}
	return slices.DeleteFunc(points, func(point metadata) bool { return !point.isSnapshot }), nil
}

func (s *Store) verifyManifest(point metadata) error {
	manifest, err := s.snapshots.ReadManifest(point.LastID.Version)
	if err == nil {
		err = compareManifest(manifest, point, s.options.Genesis)
	}
	return engine.ClassifyParseError(err)
}

func compareManifest(manifest snapshot.Manifest, point metadata, genesis *ledger.Genesis) error {
	if expected := point.buildManifest(genesis.LedgerID); manifest != expected {
		return fmt.Errorf("%w: manifest is %q, but the state gives %q", ErrDamaged, fmt.Sprintf("%+v", manifest), fmt.Sprintf("%+v", expected))
	}
	return nil
}
