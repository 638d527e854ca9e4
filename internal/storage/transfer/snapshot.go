package transfer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// ErrWrongSnapshot reports a snapshot that contradicts the signed records.
var ErrWrongSnapshot = errors.New("the snapshot is not that of the ledger")

// CheckManifest compares an unsigned manifest with the record in frame, the last leaf of tree. Only a snapshot record has a state digest.
func CheckManifest(manifest snapshot.Manifest, frame []byte, tree *ledger.Tree) error {
	var record ledger.Record
	if err := record.DecodeBody(frame[ledger.FrameHeaderBytes:]); err != nil {
		return err
	}
	digest, root := fmt.Sprintf("%.32x", record.Payload), tree.GetRootHash().String()
	if record.Kind != ledger.KindSnapshot {
		digest = manifest.StateDigest
	}
	if record.ID != manifest.TransactionID || digest != manifest.StateDigest || root != manifest.TreeRoot {
		return fmt.Errorf("%w: its manifest has transaction %s, state digest %.64q and root %.64q, expected %s, %q and %q",
			ErrWrongSnapshot, manifest.TransactionID, manifest.StateDigest, manifest.TreeRoot, record.ID, digest, root)
	}
	return nil
}

// RestoreSnapshot creates the store of options from the files of stored. It fails unless their rows have the hash in statement.
func RestoreSnapshot(ctx context.Context, source *archive.Archive, stored archive.Snapshot, statement ledger.StateStatement, options store.Options) (*store.Store, error) {
	return UseSnapshotFiles(ctx, source, stored, options.DataDirectory, func(files string) (*store.Store, error) {
		return store.RestoreSignedSnapshot(options, files, statement)
	})
}

// UseSnapshotFiles downloads the files of stored below dataDirectory, passes their directory to open, and removes them.
func UseSnapshotFiles(ctx context.Context, source *archive.Archive, stored archive.Snapshot, dataDirectory string, open func(files string) (*store.Store, error)) (*store.Store, error) {
	files := filepath.Join(dataDirectory, "download")
	if err := source.DownloadSnapshot(ctx, stored, vfs.Default, files, nil); err != nil {
		return nil, err
	}
	opened, err := open(files)
	if err == nil {
		if err = os.RemoveAll(files); err != nil {
			return nil, errors.Join(err, opened.Close())
		}
	}
	return opened, err
}
