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

// readersDirectoryName holds the links of each open StateReader that no restart resumes.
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
	reader, err := openState(options, source, manifest.LogIndex)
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
	fs := s.options.FS
	linked := snapshot.NewDirectory(fs, fs.PathJoin(s.options.getPath(readersDirectoryName), strconv.FormatUint(s.readerCount.Add(1), 10)))
	reader, err := s.retainState(linked, index)
	if err == nil {
		reader.linkDirectory = linked.GetPath("")
	}
	return reader, err
}

// retainState links the state at index into linked, and opens it. After a failure, linked is removed.
func (s *Store) retainState(linked *snapshot.Directory, index cluster.LogIndex) (reader *StateReader, err error) {
	if err = s.linkState(linked, index); err == nil {
		reader, err = openState(s.options, linked, index)
	}
	if err != nil {
		return nil, errors.Join(err, s.options.FS.RemoveAll(linked.GetPath("")))
	}
	return reader, nil
}

// linkState fills linked with the newest base through index, and the deltas from there to index.
func (s *Store) linkState(linked *snapshot.Directory, index cluster.LogIndex) error {
	// A rebuilding peer's lease may be all that keeps the base whose hash it requests.
	pin := s.newPin(s.snapshots.PinIncludingBase(index))
	defer pin.Release()
	contents, err := s.snapshots.ListPinned(pin.pinned)
	if err == nil {
		err = checkRetained(contents, index)
	}
	var base Base
	if bases := selectThrough(contents.Bases, index); err == nil && len(bases) > 0 {
		base, err = pin.describeBase(bases[len(bases)-1])
	}
	if err != nil {
		return err
	}
	files := base.Files
	for _, deltaIndex := range selectAfter(selectThrough(contents.Deltas, index), base.Index) {
		files = append(files, File{Name: snapshot.FormatDeltaName(deltaIndex)})
	}
	return pin.LinkFiles(files, linked.GetPath(""))
}

// LinkFiles gives directory unsynced hard links to pinned files. Every long read of an earlier state retains
// it in this way and then ends the pin, which would also retain each delta that is written meanwhile.
func (p *Pin) LinkFiles(files []File, directory string) error {
	fs := p.store.options.FS
	for _, file := range files {
		target := fs.PathJoin(directory, file.Name)
		if err := errors.Join(fs.MkdirAll(fs.PathDir(target), directoryMode), vfs.LinkOrCopy(fs, p.store.snapshots.GetPath(file.Name), target)); err != nil {
			return err
		}
	}
	return nil
}

func checkRetained(contents snapshot.Contents, index cluster.LogIndex) error {
	if !slices.Contains(contents.Deltas, index) && !slices.Contains(contents.Bases, index) {
		return fmt.Errorf("%w: no base or delta has log index %d", ErrNotRetained, index)
	}
	return nil
}

// openState opens the newest base of source through index, and the deltas after it.
func openState(options Options, source *snapshot.Directory, index cluster.LogIndex) (*StateReader, error) {
	contents, err := source.ListContents()
	if err != nil {
		return nil, err
	}
	return openListedState(options, source, contents, index)
}

// openListedState is openState with only the files in contents.
func openListedState(options Options, source *snapshot.Directory, contents snapshot.Contents, index cluster.LogIndex) (*StateReader, error) {
	err := checkRetained(contents, index)
	if err != nil {
		return nil, err
	}
	reader := &StateReader{options: options}
	var basePath string
	previousIndex := newGenesisMetadata(options.Genesis).Log.Index
	if bases := selectThrough(contents.Bases, index); len(bases) > 0 {
		previousIndex = bases[len(bases)-1]
		basePath = source.GetPath(snapshot.FormatBaseName(previousIndex))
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
