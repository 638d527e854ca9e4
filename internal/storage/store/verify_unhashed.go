package store

import (
	"errors"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/filehashes"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// disputedBasesName is a directory among the snapshot files. It holds the bases that contradict the tables,
// where no rebuild uses them, and it keeps the store from opening until a rebuild has replaced both.
const disputedBasesName = "disputed-bases"

var errDisputedState = fmt.Errorf("%w: the tables and the snapshot files have the same keys and values, but other request outcomes, terms or deletes", ErrDamaged)

// verifyUnhashedRows implements engine.Options.VerifyUnhashedRows for a store from before release 0.2.0. That release hashes
// such tables without verifying them. It writes no lists of hashes, so an intact list shows that this check has passed.
//
// The rows must have the state digest, which covers keys, versions and values, and the state hash of the snapshot files,
// which covers everything. A wrong digest is ordinary damage, unless the snapshot files hold the same rows. Its cause may
// then be a committed record, which no rebuild repairs. Only that case is a DigestMismatchError, since the voters compare
// the rows of their snapshot files, and their agreement would say nothing about other rows in the tables.
func (s *Store) verifyUnhashedRows(view *engine.View, isManifestHashed bool) error {
	if _, copyCount, _ := filehashes.ReadList(s.options.FS, s.snapshots.GetPath("")); isManifestHashed && copyCount > 0 {
		return nil
	}
	contents, err := s.snapshots.ListContents()
	if err != nil {
		return err
	}
	if isDisputed, err := checkExists(s.options.FS, s.snapshots.GetPath(disputedBasesName)); err != nil {
		return err
	} else if isDisputed {
		return s.disputeBases(contents.Bases) // A crash may have interrupted the previous call.
	}
	point, err := readMetadata(view, s.options.Genesis)
	if err != nil {
		return err
	}
	if s.options.OnUnhashedTables != nil {
		if err := s.options.OnUnhashedTables(); err != nil {
			return err
		}
	}
	logger, startedAt := s.options.Logger, time.Now()
	logger.Info("the store has tables from before release 0.2.0; verifying its state digest once before it opens", "key_count", point.KeyCount)
	reader := &StateReader{options: s.options, point: point, view: view}
	actual, mismatch, err := CutDigestMismatch(reader.ComputeStatementInParallel(s.options.OpenThrottle))
	if err != nil {
		return err
	}
	retained, err := s.hashSnapshotFiles(contents, point.Log.Index, mismatch != nil)
	switch {
	case err != nil:
		return err
	case mismatch == nil && retained != nil && *retained != actual:
		return s.disputeBases(contents.Bases)
	case mismatch == nil:
		logger.Info("verified the state digest of the store", "duration", time.Since(startedAt), "compared_with_snapshot_files", retained != nil)
		return nil
	case retained == nil || *retained != actual:
		return fmt.Errorf("%w: the tables differ from the state digest, and the snapshot files do not hold the same rows: %s", ErrDamaged, mismatch.Error())
	case s.options.IsDigestMismatchRecorded:
		return nil
	}
	return mismatch
}

// hashSnapshotFiles returns the statement of the rows that the snapshot files hold at index, or nil if none of them are usable.
// It prefers the deltas alone, and then the oldest base, since a base that was linked after a swap of two tables has that swap too.
func (s *Store) hashSnapshotFiles(contents snapshot.Contents, index cluster.LogIndex, acceptsWrongDigest bool) (*ledger.StateStatement, error) {
	bases := selectThrough(contents.Bases, index)
	for baseCount := range len(bases) + 1 {
		contents.Bases = bases[:baseCount]
		var statement ledger.StateStatement
		var mismatch *DigestMismatchError
		reader, err := openListedState(s.options, s.snapshots, contents, index)
		if err == nil {
			statement, mismatch, err = CutDigestMismatch(reader.ComputeStatementInParallel(s.options.OpenThrottle))
			err = errors.Join(err, reader.Close())
		}
		if err == nil && (mismatch == nil || acceptsWrongDigest) {
			return &statement, nil
		} else if err != nil && !errors.Is(err, ErrNotRetained) && !errors.Is(engine.ClassifyError(err), ErrDamaged) {
			return nil, err
		}
	}
	return nil, nil
}

// disputeBases returns errDisputedState. Either the tables or a base may have the swap, so only the deltas or a peer can repair the store.
func (s *Store) disputeBases(bases []cluster.LogIndex) error {
	fs, directory := s.options.FS, s.snapshots.GetPath(disputedBasesName)
	err := durable.CreateDirectory(fs, directory, directoryMode)
	for index := 0; index < len(bases) && err == nil; index++ {
		name := snapshot.FormatBaseName(bases[index])
		err = fs.Rename(s.snapshots.GetPath(name), fs.PathJoin(directory, name))
	}
	if err = errors.Join(err, durable.SyncDirectory(fs, directory), s.snapshots.Sync()); err != nil {
		return err
	}
	return errDisputedState
}
