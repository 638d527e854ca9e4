package archive

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/model/cluster"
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
func (s Staging) StageSnapshot(committed Store, lastVersion ledger.Version) (Snapshot, error) {
	pin := committed.PinSnapshots()
	defer pin.Release()
	listing, err := pin.ListFiles()
	if err != nil {
		return Snapshot{}, err
	}
	local := snapshot.NewDirectory(s.FS, s.FS.PathJoin(s.DataDirectory, datadir.SnapshotsDirectoryName))
	staged := Snapshot{FormatVersion: formatVersion, NodeID: s.NodeID, CreatedAt: time.Now().UTC()}
	var files []store.File
	for _, delta := range slices.Backward(listing.Deltas) {
		version := delta.Position.LastID.Version
		if version = s.Genesis.GetLastSnapshotVersion(version); version == 0 || version > lastVersion {
			continue
		}
		index := slices.IndexFunc(listing.Manifests, func(file store.File) bool { return file.Name == snapshot.FormatManifestName(version) })
		if index < 0 {
			return Snapshot{}, nil
		}
		if staged.Manifest, err = local.ReadManifest(version); err != nil {
			return Snapshot{}, err
		}
		var isComplete bool
		if files, isComplete = selectFiles(listing, staged.Manifest.LogIndex); !isComplete {
			return Snapshot{}, nil
		}
		files = append(files, listing.Manifests[index])
		break
	}
	for _, file := range files {
		stagedPath := s.FS.PathJoin(s.Directory, file.Name)
		info, err := s.FS.Stat(local.GetPath(file.Name))
		if err != nil {
			return Snapshot{}, err
		}
		if err := errors.Join(s.FS.MkdirAll(s.FS.PathDir(stagedPath), directoryMode), vfs.LinkOrCopy(s.FS, local.GetPath(file.Name), stagedPath)); err != nil {
			return Snapshot{}, err
		}
		staged.Files = append(staged.Files, SnapshotFile{Name: file.Name, SizeBytes: info.Size(), ModifiedAt: info.ModTime().UnixNano()})
	}
	return staged, nil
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
