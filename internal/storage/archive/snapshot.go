package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

const (
	SnapshotDirectory     = "snapshots"
	SnapshotFileDirectory = "snapshot-files"
	snapshotSuffix        = ".json"
	directoryMode         = 0o750
	// downloadConcurrency files are downloaded and hashed at a time.
	downloadConcurrency = 16
)

// Snapshot describes the files that store.RestoreSignedSnapshot needs for one
// snapshot point: a base, unless it is the empty store, the deltas after it, and
// the manifest. It is archived after them.
type Snapshot struct {
	FormatVersion int               `json:"format_version"`
	Manifest      snapshot.Manifest `json:"manifest"`
	NodeID        ledger.NodeID     `json:"node_id"`
	CreatedAt     time.Time         `json:"created_at"`
	Files         []SnapshotFile    `json:"files"`
	// Statement is the signed note of a ledger.StateStatement. Release 0.1.0 writes none, and ignores it.
	Statement string `json:"statement,omitempty"`
	// IsInterim is set if only the amount of records since the previous snapshot made this one due.
	IsInterim bool `json:"interim,omitempty"`
}

// SnapshotFile is one file of a Snapshot.
type SnapshotFile struct {
	// Name is relative to a snapshots directory.
	Name      string      `json:"name"`
	SizeBytes int64       `json:"size_bytes"`
	SHA256    ledger.Hash `json:"sha256"`
	// ModifiedAt, in Unix nanoseconds, lets the same node recognize the file without reading it.
	ModifiedAt int64 `json:"modified_at"`
	// Generation is the version of the snapshot that was newest when the file was uploaded, or 0.
	Generation ledger.Version `json:"generation"`
}

// GetVersion returns the snapshot point, or 0 for the zero Snapshot.
func (s Snapshot) GetVersion() ledger.Version {
	return s.Manifest.TransactionID.Version
}

func (f SnapshotFile) getDigest() objectstore.Digest {
	return objectstore.Digest{SizeBytes: f.SizeBytes, SHA256: f.SHA256}
}

func (a *Archive) GetSnapshotName(version ledger.Version) string {
	return a.GetObjectName(SnapshotDirectory, fmt.Sprintf("%020d%s", version, snapshotSuffix))
}

func (a *Archive) GetSnapshotFileName(file SnapshotFile) string {
	return a.GetObjectName(SnapshotFileDirectory, fmt.Sprintf("%020d-%x", file.Generation, file.SHA256[:]))
}

// ListSnapshots returns the versions of the archived snapshots in ascending order.
func (a *Archive) ListSnapshots(ctx context.Context) (versions []ledger.Version, err error) {
	for object, err := range objectstore.IterateObjects(ctx, a.Bucket, a.GetObjectName(SnapshotDirectory), "") {
		if err != nil {
			return nil, err
		}
		version, _ := strconv.ParseUint(strings.TrimSuffix(path.Base(object.Name), snapshotSuffix), 10, 64)
		if object.Name == a.GetSnapshotName(ledger.Version(version)) {
			versions = append(versions, ledger.Version(version))
		}
	}
	return versions, nil
}

// ReadSnapshot returns the snapshot of version. It authenticates nothing.
func (a *Archive) ReadSnapshot(ctx context.Context, version ledger.Version) (stored Snapshot, err error) {
	if err := a.readJSON(ctx, a.GetSnapshotName(version), &stored); err != nil {
		return Snapshot{}, err
	}
	if stored.GetVersion() != version || stored.Manifest.LedgerID != a.ledgerID {
		return Snapshot{}, fmt.Errorf("%w: object %q describes another snapshot", ErrDamaged, a.GetSnapshotName(version))
	}
	if err := stored.validateFiles(); err != nil {
		return Snapshot{}, fmt.Errorf("%w: object %q %w", ErrDamaged, a.GetSnapshotName(version), err)
	}
	return stored, nil
}

// ReadNewestSnapshot returns the zero Snapshot if there is none.
func (a *Archive) ReadNewestSnapshot(ctx context.Context) (Snapshot, error) {
	versions, err := a.ListSnapshots(ctx)
	if err != nil || len(versions) == 0 {
		return Snapshot{}, err
	}
	return a.ReadSnapshot(ctx, versions[len(versions)-1])
}

func (s Snapshot) validateFiles() error {
	for _, file := range s.Files {
		if !fs.ValidPath(file.Name) || file.SizeBytes < 0 {
			return fmt.Errorf("lists the invalid file %.128q of %d bytes", file.Name, file.SizeBytes)
		}
	}
	return nil
}

// DownloadSnapshot writes the verified files of stored to directory, from which
// store.RestoreSignedSnapshot restores. After an error the caller removes directory.
func (a *Archive) DownloadSnapshot(ctx context.Context, stored Snapshot, fileSystem vfs.FS, directory string, throttle pacing.Throttle) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(downloadConcurrency)
	throttle = throttle.SerializeCalls()
	for _, listed := range stored.Files {
		filePath := fileSystem.PathJoin(directory, listed.Name)
		if err := durable.CreateDirectoryIfMissing(fileSystem, fileSystem.PathDir(filePath), directoryMode); err != nil || groupContext.Err() != nil {
			return cmp.Or(group.Wait(), err, ctx.Err())
		}
		group.Go(func() error {
			if err := RetryRequest(groupContext, func() error { return a.downloadFile(groupContext, listed, fileSystem, filePath, throttle) }); err != nil {
				return fmt.Errorf("download %s: %w", listed.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (a *Archive) downloadFile(ctx context.Context, listed SnapshotFile, fileSystem vfs.FS, filePath string, throttle pacing.Throttle) error {
	file, err := fileSystem.Create(filePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A vfs.File may modify the slice that it is given, so it comes last.
	err = a.CopyVerifiedObject(ctx, a.GetSnapshotFileName(listed), listed.getDigest(), io.MultiWriter(throttle, file))
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncDirectory(fileSystem, fileSystem.PathDir(filePath)))
}

// ExpireSnapshots keeps the newest keptCount snapshots, at least 2, and deletes the other files. Apart from the newest two,
// it keeps an interim snapshot only if that is the last of its period, so the kept ones span about keptCount periods at any load.
//
// An upload in progress uses only the newest snapshot's files and new ones of
// that generation, and is abandoned if another snapshot appears. Its files are
// therefore spared here even if one appears just before it completes.
func (a *Archive) ExpireSnapshots(ctx context.Context, keptCount int, period time.Duration) error {
	versions, err := a.ListSnapshots(ctx)
	if err != nil || len(versions) < 2 {
		return err
	}
	kept, readErr := a.selectKeptSnapshots(ctx, versions, keptCount, period)
	for _, version := range versions {
		if _, isKept := kept[version]; !isKept {
			if err := a.Bucket.DeleteObject(ctx, a.GetSnapshotName(version)); err != nil {
				return err
			}
		}
	}
	if readErr != nil {
		return readErr
	}
	isReferenced := map[string]bool{}
	for _, stored := range kept {
		for _, file := range stored.Files {
			isReferenced[a.GetSnapshotFileName(file)] = true
		}
	}
	firstSparedName := a.GetSnapshotFileName(SnapshotFile{Generation: versions[len(versions)-2]})
	for object, err := range objectstore.IterateObjects(ctx, a.Bucket, a.GetObjectName(SnapshotFileDirectory), "") {
		if err == nil && object.Name < firstSparedName && !isReferenced[object.Name] {
			err = a.Bucket.DeleteObject(ctx, object.Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// selectKeptSnapshots also returns its result with an error. A description that it cannot read is kept, and zero.
func (a *Archive) selectKeptSnapshots(ctx context.Context, versions []ledger.Version, keptCount int, period time.Duration) (kept map[ledger.Version]Snapshot, readErr error) {
	kept = map[ledger.Version]Snapshot{}
	var later Snapshot
	for _, version := range slices.Backward(versions) {
		if len(kept) == keptCount {
			break
		}
		stored, err := a.ReadSnapshot(ctx, version)
		readErr = cmp.Or(readErr, err)
		if len(kept) < 2 || !stored.IsInterim || !stored.CreatedAt.Truncate(period).Equal(later.CreatedAt.Truncate(period)) {
			kept[version], later = stored, stored
		}
	}
	return kept, readErr
}
