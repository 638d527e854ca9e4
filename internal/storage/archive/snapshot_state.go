package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	mountDirectory = "snapshot"
	// mountedSegmentCount covers the read-ahead of the deltas and levels that a scan merges.
	mountedSegmentCount = 64 * (ReadAheadSegments + 2)
)

// VerifySnapshotState compares the stored rows with the statement, as a restore does. Without a statement, it checks their state digest.
func (a *Archive) VerifySnapshotState(ctx context.Context, stored Snapshot, genesis *ledger.Genesis, verifier *ledger.Verifier, throttle pacing.Throttle) error {
	actual, err := a.hashSnapshot(ctx, stored, genesis, throttle)
	if err != nil || stored.Statement == "" {
		return err
	}
	if expected, err := stored.OpenStatement(verifier); err != nil || actual != expected {
		return errors.Join(fmt.Errorf("%w: the snapshot's files hold %s, and the voters signed %s", ErrDamaged, actual, expected), err)
	}
	return nil
}

func (a *Archive) hashSnapshot(ctx context.Context, stored Snapshot, genesis *ledger.Genesis, throttle pacing.Throttle) (statement ledger.StateStatement, _ error) {
	err := a.ReadSnapshotState(ctx, stored, genesis, func(reader *store.StateReader) (err error) {
		statement, err = reader.ComputeStatement(func(bytes int) error {
			if throttle == nil {
				return ctx.Err()
			}
			return throttle(bytes)
		})
		if stored.Statement != "" {
			// The voters' statement also authenticates rows that differ from the digest.
			statement, _, err = store.CutDigestMismatch(statement, err)
		}
		return err
	})
	return statement, err
}

// ReadSnapshotState lets read take the rows of stored from the bucket as a restore would, without
// local files. It fails with ErrDamaged if the files do not form that snapshot.
func (a *Archive) ReadSnapshotState(ctx context.Context, stored Snapshot, genesis *ledger.Genesis, read func(*store.StateReader) error) error {
	mounted, err := a.mountSnapshot(ctx, stored)
	var reader *store.StateReader
	if err == nil {
		reader, err = store.OpenSnapshot(store.Options{FS: mounted, Genesis: genesis}, mountDirectory, stored.GetVersion())
	}
	if err == nil {
		err = errors.Join(read(reader), reader.Close())
	}
	if failure := mounted.requestFailure.Load(); failure != nil {
		return *failure
	} else if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: read the snapshot of version %d: %w", ErrDamaged, stored.GetVersion(), err)
	}
	return ctx.Err()
}

// snapshotFS shows the objects of a snapshot as files. The embedded FS has an empty file for each.
type snapshotFS struct {
	vfs.FS
	objects map[string]*ChunkObject
	// requestFailure is kept here, because the store takes a failed read for damage.
	requestFailure atomic.Pointer[error]
}

func (a *Archive) mountSnapshot(ctx context.Context, stored Snapshot) (*snapshotFS, error) {
	mounted := &snapshotFS{FS: vfs.NewMem(), objects: map[string]*ChunkObject{}}
	segments := &recentItems[segment]{maxCount: mountedSegmentCount}
	for index, listed := range stored.Files {
		name := path.Join(mountDirectory, listed.Name)
		if err := mounted.MkdirAll(path.Dir(name), directoryMode); err != nil {
			return mounted, err
		}
		placeholder, err := mounted.Create(name, vfs.WriteCategoryUnspecified)
		if err == nil {
			err = placeholder.Close()
		}
		if err != nil {
			return mounted, err
		}
		cacheKey := ledger.ChunkName{FirstVersion: ledger.Version(index)}
		mounted.objects[name] = &ChunkObject{ctx: ctx, archive: a, name: cacheKey, tailName: a.GetSnapshotFileName(listed), SizeBytes: listed.SizeBytes, segments: segments}
	}
	return mounted, nil
}

// Open implements vfs.FS.
func (f *snapshotFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name)
	if object := f.objects[name]; err == nil && object != nil {
		return &objectFile{File: file, mounted: f, object: object}, nil
	}
	return file, err
}

// Stat implements vfs.FS.
func (f *snapshotFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(name)
	if object := f.objects[name]; object != nil {
		info = objectInfo{info, object.SizeBytes}
	}
	return info, err
}

type objectInfo struct {
	vfs.FileInfo
	sizeBytes int64
}

func (i objectInfo) Size() int64 {
	return i.sizeBytes
}

type objectFile struct {
	vfs.File
	mounted *snapshotFS
	object  *ChunkObject
	offset  int64
}

func (f *objectFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return objectInfo{info, f.object.SizeBytes}, err
}

func (f *objectFile) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *objectFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := io.NewSectionReader(retryingObject{f.object}, 0, f.object.SizeBytes).ReadAt(buffer, offset)
	if err != nil && err != io.EOF { // A wrapped io.EOF is a broken connection.
		f.mounted.requestFailure.Store(&err)
	}
	return count, err
}
