package recovery

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// rebuildStore opens the newest flush point through version last to which the survivor's intact snapshot files lead.
func (s *Survivor) rebuildStore(options store.Options, last ledger.Version) (_ *store.Store, err error) {
	source := snapshot.NewDirectory(vfs.Default, filepath.Join(s.Directory, datadir.SnapshotsDirectoryName))
	contents, err := source.ListContents()
	if ledgercopy.IgnoreNotExist(err) != nil {
		return nil, objectstore.MarkUnreadable(err)
	}
	intact := snapshot.NewDirectory(vfs.Default, options.DataDirectory+".intact")
	defer func() { err = errors.Join(err, os.RemoveAll(intact.GetPath(""))) }()
	if err := os.MkdirAll(intact.GetPath(""), restore.DirectoryMode); err != nil {
		return nil, err
	}
	index, damage := cluster.GenesisPosition.Index, errors.New("no base or first delta is usable")
	var basePaths []string
	for _, baseIndex := range slices.Backward(contents.Bases) {
		basePaths = append(basePaths, source.GetPath(snapshot.FormatBaseName(baseIndex)))
	}
	// A compaction may have rewritten the damaged table of a base, so the store itself comes first.
	for _, path := range slices.Insert(basePaths, 0, filepath.Join(s.Directory, datadir.StoreDirectoryName)) {
		base, err := store.VerifyBase(options, path, nil)
		if damage = errors.Join(damage, objectstore.MarkUnreadable(err)); ledgercopy.IsOutage(damage) {
			return nil, damage
		} else if err != nil || base.Statement.ID.Version > last {
			continue
		}
		if err := restore.CloneDirectory(path, intact.GetPath(snapshot.FormatBaseName(base.Index)), restore.IsImmutableFile); err != nil {
			return nil, err
		}
		index = base.Index
		break
	}
	for _, deltaIndex := range contents.Deltas {
		if deltaIndex <= index {
			continue
		}
		name := snapshot.FormatDeltaName(deltaIndex)
		delta, err := store.VerifyDelta(options, source.GetPath(name))
		if damage = errors.Join(damage, objectstore.MarkUnreadable(err)); ledgercopy.IsOutage(damage) {
			return nil, damage
		} else if err != nil || delta.PreviousIndex != index || delta.Position.LastID.Version > last {
			break
		}
		if err := vfs.LinkOrCopy(vfs.Default, source.GetPath(name), intact.GetPath(name)); err != nil {
			return nil, err
		}
		index = deltaIndex
	}
	if index == cluster.GenesisPosition.Index {
		return nil, damage
	}
	return store.Rebuild(options, intact.GetPath(""))
}

// findLastFlushedID returns the last record of the newest delta, or the zero ID if there is no readable one.
// It shows records that both the ledger and the log have lost.
func (s *Survivor) findLastFlushedID(fileSystem vfs.FS, genesis *ledger.Genesis) (ledger.TransactionID, error) {
	source := snapshot.NewDirectory(fileSystem, filepath.Join(s.Directory, datadir.SnapshotsDirectoryName))
	contents, err := ledgercopy.RetryRead(&ledgercopy.ReadRetrier{}, source.ListContents)
	if err != nil || len(contents.Deltas) == 0 {
		return ledger.TransactionID{}, err
	}
	options, path := statewriter.GetStoreOptions(s.Directory, genesis), source.GetPath(snapshot.FormatDeltaName(slices.Max(contents.Deltas)))
	options.FS = fileSystem
	delta, err := ledgercopy.RetryRead(&ledgercopy.ReadRetrier{}, func() (store.Delta, error) { return store.VerifyDelta(options, path) })
	if err != nil {
		return ledger.TransactionID{}, err
	}
	return delta.Position.LastID, nil
}
