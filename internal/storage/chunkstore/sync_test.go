package chunkstore

import (
	"maps"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// pageCacheFS models one file on Linux, where a failed writeback leaves the
// pages readable and clean, so that no later fsync writes them.
type pageCacheFS struct {
	vfs.FS
	// dirty and onDisk map offsets to bytes.
	dirty, onDisk map[int64]byte
	writebackErr  error
}

type pageCacheFile struct {
	vfs.File
	fs *pageCacheFS
}

func (fs *pageCacheFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	return pageCacheFile{file, fs}, err
}

func (fs *pageCacheFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return pageCacheFile{file, fs}, err
}

func (f pageCacheFile) WriteAt(data []byte, offset int64) (int, error) {
	for index, value := range data {
		f.fs.dirty[offset+int64(index)] = value
	}
	return f.File.WriteAt(data, offset)
}

func (f pageCacheFile) SyncData() error {
	if f.fs.writebackErr == nil {
		maps.Copy(f.fs.onDisk, f.fs.dirty)
	}
	clear(f.fs.dirty)
	return f.fs.writebackErr
}

func (f pageCacheFile) SyncTo(int64) (bool, error) {
	return false, f.SyncData()
}

func TestRecordsThatOpenKeepsAfterAFailedSyncAreOnDisk(t *testing.T) {
	const lastVersion = 100
	genesis := newGenesis(t, 1, 1<<20)
	for name, syncStore := range map[string]func(*Store) error{"Sync": (*Store).Sync, "StartWriteback": (*Store).StartWriteback} {
		for failedOpenCount := range 2 {
			fs := &pageCacheFS{FS: vfs.NewMem(), dirty: map[int64]byte{}, onDisk: map[int64]byte{}}
			store, err := Open(fs, testDirectory, genesis)
			require.NoError(t, err)
			for version := ledger.Version(2); version <= lastVersion; version++ {
				require.NoError(t, store.AppendFrames(appendFrame(nil, ledger.TransactionID{Term: 2, Version: version}, make([]byte, 1024))))
			}
			fs.writebackErr = syscall.ENOSPC
			require.ErrorIs(t, syncStore(store), syscall.ENOSPC)
			require.ErrorIs(t, store.Close(), syscall.ENOSPC)
			for range failedOpenCount {
				_, err = Open(fs, testDirectory, genesis)
				require.ErrorIs(t, err, syscall.ENOSPC)
			}

			fs.writebackErr = nil
			store, err = Open(fs, testDirectory, genesis)
			require.NoError(t, err)
			require.Equal(t, ledger.Version(lastVersion), store.GetLastID().Version)
			cached := readFiles(t, fs, testDirectory)[ledger.ChunkName{FirstVersion: 1}.String()]
			require.Equal(t, len(cached), len(fs.onDisk), "bytes on disk after a failed %s and %d failed opens", name, failedOpenCount)
			for offset, expected := range cached {
				require.Equal(t, expected, fs.onDisk[int64(offset)], "offset=%d", offset)
			}
			require.NoError(t, store.Close())
		}
	}
}
