package chunkstore

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func appendLargeRecords(t *testing.T, store *Store, count int) {
	t.Helper()
	for range count {
		id := ledger.TransactionID{Term: 2, Version: store.GetLastID().Version + 1}
		require.NoError(t, store.AppendFrames(appendFrame(nil, id, make([]byte, 8<<10))))
	}
	require.NoError(t, store.WriteBuffered())
}

func TestOpenRewritesThePagesOfAFailedWriteback(t *testing.T) {
	genesis := newGenesis(t, 1, 64<<20)
	for name, syncedCount := range map[string]int{"without an open index": 0, "with an open index": openIndexStepBytes >> 13} {
		fs := &pageCacheFS{FS: vfs.NewMem(), dirty: map[int64]byte{}, onDisk: map[int64]byte{}}
		killed, err := Open(fs, testDirectory, genesis)
		require.NoError(t, err)
		appendLargeRecords(t, killed, syncedCount)
		require.NoError(t, killed.Sync())
		appendLargeRecords(t, killed, 20)
		// The writeback fails, and the process is killed before it can react.
		clear(fs.dirty)

		store, err := Open(fs, testDirectory, genesis)
		require.NoError(t, err)
		require.Equal(t, killed.GetLastID(), store.GetLastID())
		cached := readFiles(t, fs, testDirectory)[ledger.ChunkName{FirstVersion: 1}.String()]
		require.Equal(t, len(cached), len(fs.onDisk), "bytes on disk %s", name)
		require.NoError(t, store.Close())
	}
}

// reportedErrorFS models writeback errors that another process has received. Linux reports them only to older descriptors.
type reportedErrorFS struct {
	vfs.FS
	errorCount int
}

type reportedErrorFile struct {
	vfs.File
	fs             *reportedErrorFS
	seenErrorCount int
}

func (fs *reportedErrorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	return reportedErrorFile{file, fs, fs.errorCount}, err
}

func (f reportedErrorFile) SyncData() error {
	if f.seenErrorCount != f.fs.errorCount {
		return syscall.EIO
	}
	return f.File.SyncData()
}

func TestSyncReportsAWritebackErrorThatAnotherProcessHasReceived(t *testing.T) {
	fs := &reportedErrorFS{FS: vfs.NewMem()}
	store, err := Open(fs, testDirectory, newGenesis(t, 1, 1<<20))
	require.NoError(t, err)
	appendLargeRecords(t, store, 1)
	fs.errorCount++
	require.ErrorIs(t, store.Sync(), syscall.EIO)
	require.ErrorIs(t, store.Close(), syscall.EIO)
}
