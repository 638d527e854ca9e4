package store

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/liverows"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// A scan state is a directory of links to the base and the deltas of the last flush point at or before a version. It outlasts a restart.
// The caller serializes the calls for one version.

func (s *Store) getScanStateDirectory(asOf ledger.Version) *snapshot.Directory {
	return snapshot.NewDirectory(s.options.FS, s.options.FS.PathJoin(s.options.getPath(datadir.ScanStatesDirectoryName), strconv.FormatUint(uint64(asOf), 10)))
}

// CreateScanState fails with ErrNotRetained if that flush point has expired, or the store is so small that a scan needs none.
func (s *Store) CreateScanState(asOf ledger.Version) error {
	pin := s.PinSnapshots()
	defer pin.Release()
	listing, err := pin.ListFiles()
	if err != nil {
		return err
	}
	var index cluster.LogIndex
	if oldest := pin.pinned.OldestBase; oldest.Version <= asOf {
		index = oldest.Index
		for _, delta := range listing.Deltas {
			if delta.Position.LastID.Version <= asOf {
				index = max(index, delta.Position.Log.Index)
			}
		}
	}
	if index == 0 || !s.isPassResumable() {
		return fmt.Errorf("%w: no state is kept for a scan as of version %d", ErrNotRetained, asOf)
	}
	if err := s.linkState(s.getScanStateDirectory(asOf), index); err != nil {
		return errors.Join(err, s.RemoveScanState(asOf))
	}
	return nil
}

// OpenScanState returns the result of CreateScanState, which a crash may have left incomplete. The caller closes it before RemoveScanState.
func (s *Store) OpenScanState(asOf ledger.Version) (*ReadSnapshot, error) {
	linked := s.getScanStateDirectory(asOf)
	contents, err := linked.ListContents()
	if err != nil {
		return nil, err
	}
	reader, err := openState(s.options, linked, slices.Max(slices.Concat(contents.Bases, contents.Deltas, []cluster.LogIndex{0})))
	if err != nil {
		return nil, err
	}
	if version := reader.point.LastID.Version; version > asOf {
		return nil, errors.Join(fmt.Errorf("%w: the scan state is at version %d, expected at most %d", ErrNotRetained, version, asOf), reader.Close())
	}
	opened := &ReadSnapshot{store: s, rows: liverows.NewSnapshot((&visibleState{Position: reader.point.Position}).describeLiveRows(), reader.view), scanStateBytes: int64(s.GetMetrics().DiskBytes)}
	s.scanStateBytes.Add(opened.scanStateBytes)
	return opened, nil
}

// ListScanStates returns the argument of each CreateScanState whose result remains.
func (s *Store) ListScanStates() (versions []ledger.Version) {
	names, _ := s.options.FS.List(s.options.getPath(datadir.ScanStatesDirectoryName)) // The directory is usually absent.
	for _, name := range names {
		if version, err := strconv.ParseUint(name, 10, 64); err == nil {
			versions = append(versions, ledger.Version(version))
		}
	}
	return versions
}

// RemoveScanState frees the result of CreateScanState, if any.
func (s *Store) RemoveScanState(asOf ledger.Version) error {
	return s.options.FS.RemoveAll(s.getScanStateDirectory(asOf).GetPath(""))
}

// GetVersion returns the version of the snapshot.
func (r *ReadSnapshot) GetVersion() ledger.Version {
	return r.rows.GetState().LastID.Version
}
