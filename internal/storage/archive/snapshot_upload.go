package archive

import (
	"context"
	"errors"
	"io"
	"path"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// SnapshotUpload stores the files of one staged snapshot.
type SnapshotUpload struct {
	// ReuseThrottle paces the reads of ReuseFile.
	ReuseThrottle pacing.Throttle

	archive    *Archive
	generation ledger.Version
	// reusable holds the files of the previous snapshot by base name, if the same node staged it.
	reusable map[string]SnapshotFile
}

// NewSnapshotUpload starts a snapshot from node nodeID. previous is the newest stored one, or zero.
func (a *Archive) NewSnapshotUpload(previous Snapshot, nodeID ledger.NodeID) *SnapshotUpload {
	upload := &SnapshotUpload{archive: a, generation: previous.GetVersion(), reusable: map[string]SnapshotFile{}}
	if previous.NodeID == nodeID {
		for _, file := range previous.Files {
			upload.reusable[path.Base(file.Name)] = file
		}
	}
	return upload
}

// FindReusableFile returns the file of the previous snapshot with the same content. Its object may be damaged.
func (u *SnapshotUpload) FindReusableFile(file SnapshotFile) (SnapshotFile, bool) {
	// Only tables and deltas are never rewritten under one name.
	isImmutable := strings.HasSuffix(file.Name, ".sst") || strings.HasSuffix(file.Name, snapshot.DeltaSuffix)
	previous, isKnown := u.reusable[path.Base(file.Name)]
	return previous, isImmutable && isKnown && previous.SizeBytes == file.SizeBytes && previous.ModifiedAt == file.ModifiedAt
}

// ReuseFile completes file and reports true if the previous snapshot has its
// content. It reads the object, which may have been damaged since its upload.
func (u *SnapshotUpload) ReuseFile(ctx context.Context, file *SnapshotFile) bool {
	previous, isKnown := u.FindReusableFile(*file)
	if !isKnown || u.archive.VerifySnapshotFile(ctx, previous, u.ReuseThrottle) != nil {
		return false
	}
	file.SHA256, file.Generation = previous.SHA256, previous.Generation
	return true
}

// UploadFile verifies the content at filePath and completes file. It uploads
// the content, unless an interrupted attempt left it, and reads it back.
func (u *SnapshotUpload) UploadFile(ctx context.Context, file *SnapshotFile, fileSystem vfs.FS, filePath string, throttle pacing.Throttle) error {
	file.Generation = u.generation
	// One failed request must not discard hours of work.
	return RetryRequest(ctx, func() error { return u.uploadFileOnce(ctx, file, fileSystem, filePath, throttle) })
}

func (u *SnapshotUpload) uploadFileOnce(ctx context.Context, file *SnapshotFile, fileSystem vfs.FS, filePath string, throttle pacing.Throttle) error {
	if err := store.VerifyTable(store.Options{FS: fileSystem}, filePath, throttle); err != nil {
		return err
	}
	content, err := fileSystem.Open(filePath)
	if err != nil {
		return err
	}
	defer func() { _ = content.Close() }() // The file is only read.
	// The verification has paid for reading the file into the page cache.
	digest := objectstore.NewDigestWriter()
	if _, err := io.Copy(digest, io.NewSectionReader(content, 0, file.SizeBytes)); err != nil {
		return err
	}
	file.SHA256 = digest.GetDigest().SHA256
	name := u.archive.GetSnapshotFileName(*file)
	if err = u.archive.VerifySnapshotFile(ctx, *file, throttle); !errors.Is(err, ErrDamaged) {
		return err
	}
	// The name holds the SHA-256, so no snapshot can use an object with other content.
	if !errors.Is(err, objectstore.ErrNotFound) {
		if deleteErr := u.archive.Bucket.DeleteObject(ctx, name); deleteErr != nil {
			return errors.Join(err, deleteErr)
		}
	}
	err = u.archive.Bucket.CreateObject(ctx, name, io.TeeReader(io.NewSectionReader(content, 0, file.SizeBytes), throttle), file.getDigest())
	if IgnoreExists(err) != nil {
		return err
	}
	return u.archive.VerifySnapshotFile(ctx, *file, throttle)
}

// VerifySnapshotFile reads the object of file, and fails with ErrDamaged if it is missing or differs.
func (a *Archive) VerifySnapshotFile(ctx context.Context, file SnapshotFile, throttle pacing.Throttle) error {
	return a.CopyVerifiedObject(ctx, a.GetSnapshotFileName(file), file.getDigest(), throttle)
}
