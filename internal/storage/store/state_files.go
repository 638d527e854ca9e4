package store

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readersDirectoryName holds hard links to the base of each open StateReader. A
// pin would also retain every delta that is written while a large state is read.
const readersDirectoryName = "state-readers" + snapshot.TemporarySuffix

// ErrNotRetained reports a log index to which no base and deltas lead.
var ErrNotRetained = errors.New("flush point is not retained")

// OpenSnapshot returns the reader of the snapshot point version in snapshotsDirectory.
// It authenticates nothing.
func OpenSnapshot(options Options, snapshotsDirectory string, version ledger.Version) (*StateReader, error) {
	options = options.applyDefaults()
	source := snapshot.NewDirectory(options.FS, snapshotsDirectory)
	manifest, err := source.ReadManifest(version)
	if err != nil {
		return nil, err
	}
	contents, err := source.ListContents()
	if err != nil {
		return nil, err
	}
	reader, err := openState(options, source, contents, manifest.LogIndex, func(basePath string) (string, error) { return basePath, nil })
	if err != nil {
		return nil, err
	}
	if err := compareManifest(manifest, reader.point, options.Genesis); err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return reader, nil
}

// OpenRetainedState returns the reader of the flush point at index, which stays
// readable after retention has removed it. The caller closes it before the store.
func (s *Store) OpenRetainedState(index cluster.LogIndex) (*StateReader, error) {
	if err := s.checkUsable(); err != nil {
		return nil, err
	}
	pin := s.PinSnapshots()
	defer pin.Release()
	contents, err := s.snapshots.ListPinned(pin.pinned)
	if err != nil {
		return nil, err
	}
	fs := s.options.FS
	linkPath := fs.PathJoin(s.options.getPath(readersDirectoryName), strconv.FormatUint(s.readerCount.Add(1), 10))
	reader, err := openState(s.options, s.snapshots, contents, index, func(basePath string) (string, error) {
		return linkPath, linkDirectory(fs, basePath, linkPath)
	})
	if err != nil {
		return nil, errors.Join(err, fs.RemoveAll(linkPath))
	}
	reader.linkDirectory = linkPath
	return reader, nil
}

// linkDirectory is linkBase without its sync per file, for links that no restart needs.
func linkDirectory(fs vfs.FS, source, target string) error {
	names, err := fs.List(source)
	if err == nil {
		err = fs.MkdirAll(target, directoryMode)
	}
	for index := 0; index < len(names) && err == nil; index++ {
		err = vfs.LinkOrCopy(fs, fs.PathJoin(source, names[index]), fs.PathJoin(target, names[index]))
	}
	return err
}

// openState opens the newest base through index, at the path that retainBase returns, and the deltas after it.
func openState(options Options, source *snapshot.Directory, contents snapshot.Contents, index cluster.LogIndex,
	retainBase func(basePath string) (string, error),
) (_ *StateReader, err error) {
	if !slices.Contains(contents.Deltas, index) && !slices.Contains(contents.Bases, index) {
		return nil, fmt.Errorf("%w: no base or delta has log index %d", ErrNotRetained, index)
	}
	reader := &StateReader{options: options}
	var basePath string
	previousIndex := newGenesisMetadata(options.Genesis).Log.Index
	if bases := selectThrough(contents.Bases, index); len(bases) > 0 {
		previousIndex = bases[len(bases)-1]
		basePath, err = retainBase(source.GetPath(snapshot.FormatBaseName(previousIndex)))
	}
	var deltaPaths []string
	for _, deltaIndex := range selectAfter(selectThrough(contents.Deltas, index), previousIndex) {
		path := source.GetPath(snapshot.FormatDeltaName(deltaIndex))
		var delta metadata
		if err == nil {
			delta, err = readDelta(options, path, nil)
		}
		if err == nil && delta.previousIndex != previousIndex {
			err = fmt.Errorf("%w: delta %s follows log index %d, expected %d", ErrNotRetained, path, delta.previousIndex, previousIndex)
		}
		deltaPaths, previousIndex = append(deltaPaths, path), delta.Log.Index
	}
	if err == nil {
		err = reader.openFiles(basePath, deltaPaths)
	}
	if err == nil && reader.point.Log.Index != index {
		err = fmt.Errorf("%w: the files lead to log index %d", ErrDamaged, reader.point.Log.Index)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the state at log index %d: %w", index, err), reader.Close())
	}
	return reader, nil
}

// openFiles takes an empty basePath for the empty store.
func (r *StateReader) openFiles(basePath string, deltaPaths []string) (err error) {
	options := r.options.getEngineOptions()
	options.FS = host.BypassPageCache(options.FS)
	if r.view, err = engine.OpenView(options, basePath, deltaPaths...); err == nil {
		r.point, err = readMetadata(r.view, r.options.Genesis)
	}
	return err
}
