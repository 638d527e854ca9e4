package store

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// File is an immutable file. Name is relative to the snapshots directory, with
// a slash after the name of a base.
type File struct {
	Name      string
	SizeBytes int64
}

// Base is the whole store at one flush point.
type Base struct {
	Index cluster.LogIndex
	Files []File
}

// Delta leads from the flush point at PreviousIndex to the one at Position.
type Delta struct {
	PreviousIndex cluster.LogIndex
	Position      Position
	// Root is the ledger's tree root at Position.
	Root ledger.Hash
}

func (m *metadata) describeDelta() Delta {
	return Delta{PreviousIndex: m.previousIndex, Position: m.Position, Root: m.root}
}

// DeltaFile is a retained delta.
type DeltaFile struct {
	File
	Delta
	metadata metadata
}

// Listing holds the snapshot files through DurableIndex, each kind oldest first.
// A receiver needs no manifests: it derives them from the base and the deltas.
type Listing struct {
	DurableIndex cluster.LogIndex
	// OldestBaseIndex is where every replica's retained files started when the pin was taken.
	OldestBaseIndex cluster.LogIndex
	Bases           []Base
	// Deltas may start before OldestBaseIndex.
	Deltas    []DeltaFile
	Manifests []File
}

// Pin prevents the removal of the bases that are retained at its start, and of
// every delta and manifest that follows the oldest of them.
type Pin struct {
	store   *Store
	pinned  snapshot.Retained
	release func() (isOutdated bool)

	// mutex guards deltas, which saves a repeated listing from reading each file again.
	mutex  sync.Mutex
	deltas map[cluster.LogIndex]DeltaFile
	// filePath is set by Persist. mutex guards it.
	filePath string
}

// PinSnapshots retains the current snapshot files. Disk use grows until Release,
// by the later deltas and by at most the size of the pinned bases.
func (s *Store) PinSnapshots() *Pin {
	return s.newPin(s.snapshots.Pin())
}

func (s *Store) newPin(pinned snapshot.Retained, release func() (isOutdated bool)) *Pin {
	return &Pin{store: s, pinned: pinned, release: release, deltas: map[cluster.LogIndex]DeltaFile{}}
}

// Release ends the pin, and removes the files that expired meanwhile. It is idempotent.
func (p *Pin) Release() {
	if p.removeFile(); !p.release() {
		return
	}
	s := p.store
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	// Open applies retention to a store that is closed or damaged now.
	if s.checkUsable() == nil {
		if err := s.freeExpiredBases(s.snapshots.RemoveUnpinnedFiles()); err != nil {
			s.database.RecordFailure(err)
		}
	}
}

// OpenFile opens a file of a Listing for reading. Its ReadAt calls add nothing to the page cache.
func (p *Pin) OpenFile(name string) (vfs.File, error) {
	if !filepath.IsLocal(name) {
		return nil, fmt.Errorf("open snapshot file: name %.128q is outside the snapshots directory", name)
	}
	file, err := host.BypassPageCache(p.store.options.FS).Open(p.store.snapshots.GetPath(name))
	if err != nil {
		return nil, fmt.Errorf("open snapshot file %.128q: %w", name, err)
	}
	return file, nil
}

// VerifyFile checks the block checksums of a file of a Listing, if it has any.
func (p *Pin) VerifyFile(name string) error {
	return VerifyTable(p.store.options, p.store.snapshots.GetPath(name), nil)
}

// ListFiles lists the pinned files that exist now. A later call extends an earlier one.
func (p *Pin) ListFiles() (Listing, error) {
	durable := p.store.getDurableMetadata()
	contents, err := p.store.snapshots.ListPinned(p.pinned)
	if err != nil {
		return Listing{}, err
	}
	listing := Listing{DurableIndex: durable.Log.Index, OldestBaseIndex: max(p.pinned.OldestBase.Index, cluster.GenesisPosition.Index)}
	for _, index := range selectThrough(contents.Bases, durable.Log.Index) {
		base, err := p.describeBase(index)
		if err != nil {
			return Listing{}, err
		}
		listing.Bases = append(listing.Bases, base)
	}
	listing.Deltas = p.listSpareDeltas(selectThrough(contents.Deltas, listing.OldestBaseIndex), listing.OldestBaseIndex)
	for _, index := range selectAfter(selectThrough(contents.Deltas, durable.Log.Index), listing.OldestBaseIndex) {
		delta, err := p.describeDelta(index)
		if err != nil {
			return Listing{}, err
		}
		listing.Deltas = append(listing.Deltas, delta)
	}
	for _, version := range selectThrough(contents.Manifests, durable.LastID.Version) {
		file, err := p.describeFile(snapshot.FormatManifestName(version))
		if err != nil {
			return Listing{}, err
		}
		listing.Manifests = append(listing.Manifests, file)
	}
	return listing, nil
}

func (p *Pin) describeFile(name string) (File, error) {
	info, err := p.store.options.FS.Stat(p.store.snapshots.GetPath(name))
	if err != nil {
		return File{}, fmt.Errorf("stat snapshot file %s: %w", name, engine.ClassifyError(err))
	}
	return File{Name: name, SizeBytes: info.Size()}, nil
}

func (p *Pin) describeBase(index cluster.LogIndex) (Base, error) {
	baseName := snapshot.FormatBaseName(index)
	names, err := p.store.options.FS.List(p.store.snapshots.GetPath(baseName))
	if err != nil {
		return Base{}, fmt.Errorf("list %s: %w", baseName, engine.ClassifyError(err))
	}
	slices.Sort(names)
	base := Base{Index: index, Files: make([]File, len(names))}
	for fileIndex, name := range names {
		if base.Files[fileIndex], err = p.describeFile(path.Join(baseName, name)); err != nil {
			return Base{}, err
		}
	}
	return base, nil
}

func (p *Pin) describeDelta(index cluster.LogIndex) (delta DeltaFile, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delta, isKnown := p.deltas[index]; isKnown {
		return delta, nil
	}
	if delta.File, err = p.describeFile(snapshot.FormatDeltaName(index)); err != nil {
		return DeltaFile{}, err
	}
	delta.metadata, err = readDelta(p.store.options, p.store.snapshots.GetPath(delta.Name), nil)
	if delta.Delta = delta.metadata.describeDelta(); err == nil {
		p.deltas[index] = delta
	}
	return delta, err
}

// selectThrough returns the elements of sorted that are at most limit.
func selectThrough[Number cmp.Ordered](sorted []Number, limit Number) []Number {
	count, found := slices.BinarySearch(sorted, limit)
	if found {
		count++
	}
	return sorted[:count]
}

// selectAfter returns the elements of sorted that exceed limit.
func selectAfter[Number cmp.Ordered](sorted []Number, limit Number) []Number {
	return sorted[len(selectThrough(sorted, limit)):]
}

// ApplyDeltas verifies the deltas at paths, in order, and advances the store by
// them. The first must follow the durable index, and supersedes the entries
// applied after it. The files are linked or copied, never modified. The apply
// goroutine calls it, when every Flush has been written. If it fails, a prefix
// of the deltas may have been applied.
func (s *Store) ApplyDeltas(paths ...string) error {
	deltas := make([]metadata, len(paths))
	err := s.options.RunTasks(len(paths), func(index int) (err error) {
		if s.options.HasVerifiedDeltas {
			deltas[index], err = readDelta(s.options, paths[index], nil)
		} else {
			deltas[index], err = verifyDeltaFile(s.options, paths[index], nil)
		}
		return err
	})
	if err != nil {
		return err
	}

	// The deltas have rows that a prepared index would lack.
	if s.GetPosition().ClusterVersion < ledger.ClusterVersion3 {
		s.discardRekeying()
	}
	s.databaseMutex.Lock()
	defer s.databaseMutex.Unlock()
	if len(s.frozen) > 0 {
		return fmt.Errorf("apply deltas: %d flushes have not been written", len(s.frozen))
	}
	if len(deltas) > 0 && deltas[0].Log.Index <= s.applied.Log.Index {
		return fmt.Errorf("apply delta %s: it ends at log index %d, but the applied index is %d", paths[0], deltas[0].Log.Index, s.applied.Log.Index)
	}
	for index := 0; index < len(deltas) && err == nil; index++ {
		err = s.addDelta(deltas[index], func(target string) error { return linkDurably(s.options.FS, paths[index], target) })
		if err != nil {
			err = fmt.Errorf("apply delta %s: %w", paths[index], err)
		}
	}
	if s.durable.Log.Index > s.applied.Log.Index {
		// Without the reload, memory would shadow newer rows on disk.
		err = errors.Join(err, s.reportIfInvalid(s.loadDurableState()))
	}
	return err
}
