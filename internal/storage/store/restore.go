package store

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"

	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/statehash"
	"hubbard.example/ledgerkv/ledger"
)

// restoredTableSteps is the size, in compaction steps, at which a restore starts another table.
const restoredTableSteps = 4

// RestoreSignedSnapshot creates, in options.DataDirectory, the store that expected
// describes, from the files in snapshotsDirectory. It refuses to replace a store.
//
// It copies the rows that it hashes into new tables. The given tables could hold a
// filter, an index or a range deletion that shows a lookup other rows than a scan.
func RestoreSignedSnapshot(options Options, snapshotsDirectory string, expected ledger.StateStatement) (*Store, error) {
	return restoreRows(options, snapshotsDirectory, expected.ID.Version, func(actual ledger.StateStatement, _ *DigestMismatchError) error {
		if actual != expected {
			return fmt.Errorf("%w: the files hold %s, and the voters signed %s", ErrDamaged, actual, expected)
		}
		return nil
	})
}

// RestoreSnapshot is RestoreSignedSnapshot for files that the caller trusts. It
// compares their keys with their own state digest, which detects corruption only.
func RestoreSnapshot(options Options, snapshotsDirectory string, version ledger.Version) (*Store, error) {
	return restoreRows(options, snapshotsDirectory, version, func(_ ledger.StateStatement, mismatch *DigestMismatchError) error {
		if mismatch != nil {
			return mismatch
		}
		return nil
	})
}

// stateVerifier judges the copied rows. mismatch is nil if they have the recorded digest.
type stateVerifier func(actual ledger.StateStatement, mismatch *DigestMismatchError) error

func restoreRows(options Options, snapshotsDirectory string, version ledger.Version, verify stateVerifier) (*Store, error) {
	return openLocked(options, func(options Options) error {
		for _, name := range []string{datadir.StoreDirectoryName, datadir.SnapshotsDirectoryName} {
			if exists, err := checkExists(options.FS, options.getPath(name)); err != nil || exists {
				return errors.Join(err, fmt.Errorf("restore version %d: %s must not exist", version, options.getPath(name)))
			}
		}
		// Nothing else runs until the store exists.
		options.WorkerCount = cmp.Or(options.WorkerCount, runtime.GOMAXPROCS(0))
		reader, err := OpenSnapshot(options, snapshotsDirectory, version)
		if err != nil {
			return err
		}
		err = replaceFiles(options, func(stagingOptions Options) error {
			staged, err := Open(stagingOptions)
			if err != nil {
				return err
			}
			return errors.Join(staged.copyRows(reader, verify), staged.Close())
		})
		return errors.Join(err, reader.Close())
	})
}

// copyRows fills the database of an empty store. The next Open makes it the only base.
func (s *Store) copyRows(reader *StateReader, verify stateVerifier) error {
	point := reader.point
	base := snapshot.Point{Index: point.Log.Index, Version: point.LastID.Version}
	cadence := s.options.getParameters(point.ClusterVersion).baseCadence
	point.previousIndex, point.retention = 0, snapshot.Retention{FlushOrdinal: cadence.IntervalFlushes, NewestBase: base, OldestBase: base}
	boundaries, err := reader.findPartBoundaries(uint64(restoredTableSteps * s.options.Shape.StepBytes))
	if err != nil {
		return err
	}
	// Each range has tables of its own. Tombstones arrive among the live rows, but sort after those of all ranges.
	partCount := len(boundaries) + 1
	series := make([]*tableSeries, 2*partCount)
	for index := range series {
		series[index] = &tableSeries{store: s, name: fmt.Sprintf("rows-%d", index)}
	}
	statement, mismatch, err := CutDigestMismatch(reader.hashState(boundaries, nil, func(partIndex int, row statehash.Row) error {
		rows, tombstones := series[partIndex], series[partCount+partIndex]
		switch {
		case row.Kind == statehash.KindActiveClient:
			return rows.addRow(keyspacePages, requesttable.AppendPageKey(nil, row.Key, point.retention.FlushOrdinal), row.Value)
		case row.Kind == statehash.KindInactiveClient:
			return rows.addRow(keyspaceInactive, row.Key, row.Value)
		case row.Kind == statehash.KindTerm:
			return rows.addRow(keyspaceTerms, row.Key, row.Value)
		case row.Kind == statehash.KindPosition:
			return rows.addRow(keyspaceMetadata, nil, point.encodeRow(s.options.Genesis.LedgerID))
		case row.Value[0] == 0:
			return rows.addRow(keyspaceLive, row.Key, row.Value[1:])
		default:
			return tombstones.addRow(keyspaceTombstones, row.Key, row.Value[1:])
		}
	}))
	var paths []string
	for _, tables := range series {
		err, paths = errors.Join(err, tables.finishTable()), append(paths, tables.paths...)
	}
	if err == nil {
		err = verify(statement, mismatch)
	}
	if err == nil {
		err = s.database.Ingest(paths...)
	}
	if err != nil {
		return err
	}
	return cmp.Or(writeManifest(s.snapshots, s.options.Genesis, point), s.snapshots.Sync())
}

// tableSeries writes ascending rows to temporary tables of bounded size.
type tableSeries struct {
	store *Store
	name  string
	paths []string
	// table is nil between two tables.
	table engine.TableWriter
	key   []byte
}

func (t *tableSeries) addRow(space keyspace, key, value []byte) error {
	options := &t.store.options
	if t.table == nil {
		path := t.store.snapshots.GetPath(fmt.Sprintf("%s-%d%s", t.name, len(t.paths), snapshot.TemporarySuffix))
		table, err := engine.CreateTable(options.FS, path)
		if err != nil {
			return err
		}
		t.paths, t.table = append(t.paths, path), table
	}
	t.key = appendRowKey(t.key[:0], space, key)
	if err := t.table.AddRow(t.key, value); err != nil || t.table.EstimateBytes() < restoredTableSteps*options.Shape.StepBytes {
		return err
	}
	return t.finishTable()
}

func (t *tableSeries) finishTable() error {
	table := t.table
	if t.table = nil; table == nil {
		return nil
	}
	return table.Close()
}
