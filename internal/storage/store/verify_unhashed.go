package store

import (
	"errors"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/ledger"
)

// verifyUnhashedRows implements engine.Options.VerifyUnhashedRows with the state digest and the key count.
//
// A mismatch is ordinary damage, unless the snapshot files hold the same rows. Its cause may then be a committed
// record, which no rebuild repairs. Only that case is a DigestMismatchError, since the voters compare the rows
// of their snapshot files, and their agreement would say nothing about other rows in the tables.
func (s *Store) verifyUnhashedRows(view *engine.View) error {
	point, err := readMetadata(view, s.options.Genesis)
	if err != nil {
		return err
	}
	logger, startedAt := s.options.Logger, time.Now()
	logger.Info("the store has no hash of its tables; verifying its state digest once before it opens", "key_count", point.KeyCount)
	reader := &StateReader{options: s.options, point: point, view: view}
	actual, mismatch, err := CutDigestMismatch(reader.ComputeStatementInParallel(s.options.OpenThrottle))
	if err != nil {
		return err
	} else if mismatch == nil {
		logger.Info("verified the state digest of the store", "duration", time.Since(startedAt))
		return nil
	}
	retained, err := s.hashSnapshotFiles(point.Log.Index)
	switch {
	case err != nil && !errors.Is(err, ErrNotRetained) && !errors.Is(engine.ClassifyError(err), ErrDamaged):
		return err
	case err != nil || retained != actual:
		return fmt.Errorf("%w: the tables differ from the state digest, and the snapshot files do not hold the same rows: %s", ErrDamaged, mismatch.Error())
	case s.options.IsDigestMismatchRecorded:
		return nil
	}
	return mismatch
}

// hashSnapshotFiles returns the statement of the rows that the newest base and the deltas hold at index, whatever their digest.
func (s *Store) hashSnapshotFiles(index cluster.LogIndex) (ledger.StateStatement, error) {
	contents, err := s.snapshots.ListContents()
	if err != nil {
		return ledger.StateStatement{}, err
	}
	reader, err := openState(s.options, s.snapshots, contents, index, func(basePath string) (string, error) { return basePath, nil })
	if err != nil {
		return ledger.StateStatement{}, err
	}
	statement, _, err := CutDigestMismatch(reader.ComputeStatementInParallel(s.options.OpenThrottle))
	return statement, errors.Join(err, reader.Close())
}
