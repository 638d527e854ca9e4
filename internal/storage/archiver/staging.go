package archiver

import (
	"iter"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// Staging retains one snapshot of a node as hard links in Directory, which the caller removes.
type Staging struct {
	FS            vfs.FS
	DataDirectory string
	Directory     string
	Genesis       *ledger.Genesis
	NodeID        ledger.NodeID
}

// StageSnapshot links the files of the newest snapshot point through lastVersion.
// It returns the zero Snapshot if no retained base leads to one.
func (s Staging) StageSnapshot(committed Store, lastVersion ledger.Version) (archive.Snapshot, error) {
	pin := committed.PinSnapshots()
	defer pin.Release()
	listing, err := pin.ListFiles()
	if err != nil {
		return archive.Snapshot{}, err
	}
	for _, delta := range slices.Backward(listing.Deltas) {
		version := delta.Position.LastID.Version
		if version = s.Genesis.GetLastSnapshotVersion(version); version == 0 || version > lastVersion {
			continue
		}
		index := slices.IndexFunc(listing.Manifests, func(file store.File) bool { return file.Name == snapshot.FormatManifestName(version) })
		if index < 0 {
			break
		}
		manifest, err := s.getLocalDirectory().ReadManifest(version)
		if err != nil {
			return archive.Snapshot{}, err
		}
		if files, isComplete := selectFiles(listing, manifest.LogIndex); isComplete {
			return s.linkFiles(pin, manifest, append(files, listing.Manifests[index]))
		}
		break
	}
	return archive.Snapshot{}, nil
}

// StageFlushPoint is StageSnapshot for the newest flush point. The ledger has no digest of its state, so only a statement authenticates it.
func (s Staging) StageFlushPoint(committed Store, lastVersion ledger.Version) (archive.Snapshot, error) {
	return s.stageDelta(committed, slices.Backward, func(version ledger.Version) bool { return version <= lastVersion })
}

// StageOldestSnapshot is StageSnapshot for the oldest snapshot point that every replica retains.
func (s Staging) StageOldestSnapshot(committed Store, lastVersion ledger.Version) (archive.Snapshot, error) {
	return s.stageDelta(committed, slices.All, func(version ledger.Version) bool {
		return version <= lastVersion && s.Genesis.IsSnapshotVersion(version)
	})
}

// stageDelta links the first state in the order of iterateDeltas whose version isSelected accepts, and writes its manifest.
func (s Staging) stageDelta(committed Store, iterateDeltas func([]store.DeltaFile) iter.Seq2[int, store.DeltaFile], isSelected func(ledger.Version) bool) (archive.Snapshot, error) {
	pin := committed.PinSnapshots()
	defer pin.Release()
	listing, err := pin.ListFiles()
	if err != nil {
		return archive.Snapshot{}, err
	}
	for _, delta := range iterateDeltas(listing.Deltas) {
		position := delta.Position
		files, isComplete := selectFiles(listing, position.Log.Index)
		if !isComplete || position.Log.Index < listing.OldestBaseIndex || !isSelected(position.LastID.Version) {
			continue
		}
		staged, err := s.linkFiles(pin, snapshot.Manifest{
			FormatVersion: snapshot.ManifestFormatVersion, LedgerID: s.Genesis.LedgerID, TransactionID: position.LastID, LogIndex: position.Log.Index,
			StateDigest: position.Digest.String(), KeyCount: position.KeyCount, TreeRoot: delta.Root.String(),
		}, files)
		if err == nil {
			err = snapshot.NewDirectory(s.FS, s.Directory).WriteManifest(staged.Manifest)
		}
		if err == nil {
			err = addSnapshotFile(&staged, s.FS, s.Directory, snapshot.FormatManifestName(position.LastID.Version))
		}
		return staged, err
	}
	return archive.Snapshot{}, nil
}

func (s Staging) getLocalDirectory() *snapshot.Directory {
	return snapshot.NewDirectory(s.FS, s.FS.PathJoin(s.DataDirectory, datadir.SnapshotsDirectoryName))
}

func (s Staging) linkFiles(pin *store.Pin, manifest snapshot.Manifest, files []store.File) (archive.Snapshot, error) {
	local := s.getLocalDirectory()
	staged := archive.Snapshot{FormatVersion: archive.FormatVersion, Manifest: manifest, NodeID: s.NodeID, CreatedAt: time.Now().UTC()}
	for _, file := range files {
		if err := addSnapshotFile(&staged, s.FS, local.GetPath(""), file.Name); err != nil {
			return archive.Snapshot{}, err
		}
	}
	if err := pin.LinkFiles(files, s.Directory); err != nil {
		return archive.Snapshot{}, err
	}
	return staged, nil
}

func addSnapshotFile(staged *archive.Snapshot, fileSystem vfs.FS, directory, name string) error {
	info, err := fileSystem.Stat(fileSystem.PathJoin(directory, name))
	if err == nil {
		staged.Files = append(staged.Files, archive.SnapshotFile{Name: name, SizeBytes: info.Size(), ModifiedAt: info.ModTime().UnixNano()})
	}
	return err
}

// selectFiles returns the newest base through lastIndex, and the deltas from there to lastIndex.
func selectFiles(listing store.Listing, lastIndex cluster.LogIndex) (files []store.File, isComplete bool) {
	index := cluster.GenesisPosition.Index
	for _, base := range listing.Bases {
		if base.Index <= lastIndex {
			files, index = slices.Clone(base.Files), base.Index
		}
	}
	for _, delta := range listing.Deltas {
		if delta.PreviousIndex == index && index < lastIndex {
			files, index = append(files, delta.File), delta.Position.Log.Index
		}
	}
	return files, index == lastIndex
}
