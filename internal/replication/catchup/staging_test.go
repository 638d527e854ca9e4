package catchup

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/snapshot"
)

// failingSyncFS fails one kind of sync of each downloaded delta.
type failingSyncFS struct {
	vfs.FS
	syncErr, syncToErr error
}

type failingSyncFile struct {
	vfs.File
	fs failingSyncFS
}

func (fs failingSyncFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	if err == nil && strings.HasSuffix(name, snapshot.DeltaSuffix) {
		file = failingSyncFile{file, fs}
	}
	return file, err
}

func (f failingSyncFile) Sync() error                { return f.fs.syncErr }
func (f failingSyncFile) SyncTo(int64) (bool, error) { return false, f.fs.syncToErr }

// Such a file would pass verification from the page cache, and a second fsync would not write it.
func TestDownloadIsNotResumedAfterAFailedSync(t *testing.T) {
	h := generateSmallHistory(t, 5, 2)
	source := h.newNode(t, 2)
	peer, name := source.openSource(), snapshot.FormatDeltaName(getFlushIndex(2))
	for _, failing := range []failingSyncFS{{syncErr: syscall.ENOSPC}, {syncToErr: syscall.ENOSPC}} {
		node := h.newNode(t, 1)
		options := node.getOptions(peer)
		failing.FS = node.options.FS
		options.Store.FS = failing
		require.ErrorIs(t, Run(t.Context(), options), syscall.ENOSPC)

		counter := newInterceptingPeer(peer, nil)
		require.NoError(t, Run(t.Context(), node.getOptions(counter)))
		require.Equal(t, len(source.readFiles("snapshots", name)[name]), counter.readBytes[name])
		node.requireEqual(source)
	}
}
