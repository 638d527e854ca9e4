package store

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// VerifySnapshotFiles checks that the retained deltas lead from a base to the
// durable index, that the manifests match them, and every block checksum. A
// failure wraps ErrDamaged, but leaves the store itself usable.
func (s *Store) VerifySnapshotFiles(throttle Throttle) error {
	// The pin covers the structure only: reading every block can take hours.
	pin := s.PinSnapshots()
	listing, err := pin.ListFiles()
	if err == nil {
		err = s.verifyListing(listing)
	}
	pin.Release()
	if err != nil {
		return err
	}
	for _, delta := range listing.Deltas {
		if _, err := verifyDeltaFile(s.options, s.snapshots.GetPath(delta.Name), throttle); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	for _, base := range listing.Bases {
		for _, file := range base.Files {
			if err := VerifyTable(s.options, s.snapshots.GetPath(file.Name), throttle); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

func (s *Store) verifyListing(listing Listing) error {
	points, err := s.listSnapshotPoints(listing)
	for index := 0; index < len(points) && err == nil; index++ {
		err = s.verifyManifest(points[index])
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
	return classifyParseError(err)
}

func compareManifest(manifest snapshot.Manifest, point metadata, genesis *ledger.Genesis) error {
	if expected := point.buildManifest(genesis.LedgerID); manifest != expected {
		return fmt.Errorf("%w: manifest is %q, but the state gives %q", ErrDamaged, fmt.Sprintf("%+v", manifest), fmt.Sprintf("%+v", expected))
	}
	return nil
}
