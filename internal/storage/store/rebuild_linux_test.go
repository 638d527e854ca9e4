package store

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/datadir"
)

func TestRebuildMovesADirectoryWithACorruptInodeAside(t *testing.T) {
	for _, name := range []string{datadir.StoreDirectoryName, datadir.SnapshotsDirectoryName} {
		memoryFS := vfs.NewMem()
		states, options := generateHistory(24, 200), newTestOptions(memoryFS)
		store, path := openTestStore(t, options), options.getPath(name)
		states.applyThrough(t, store, states.getLastIndex())
		require.NoError(t, store.Close())
		failRemoval := func(errno syscall.Errno) vfs.FS {
			return errorfs.Wrap(memoryFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpRemoveAll && operation.Path == path {
					return &fs.PathError{Op: "unlinkat", Path: path, Err: errno}
				}
				return nil
			}))
		}

		options.FS = failRemoval(syscall.EIO)
		_, err := RebuildLocally(options, ReplayBounds{LogEndIndex: states.getLastIndex()}, nil)
		require.ErrorIs(t, err, syscall.EIO)

		// Open completes the committed rebuild.
		options.FS = failRemoval(syscall.EUCLEAN)
		store = openTestStore(t, options)
		states.applyThrough(t, store, states.getLastIndex())
		states.requireState(t, store)
		require.NoError(t, store.Close())
		keptNames, err := memoryFS.List(path + datadir.DamagedSuffix)
		require.NoError(t, err)
		require.Len(t, keptNames, 1)
	}
}
