package store

import (
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
)

// Pebble expects a failed MANIFEST sync to end the process. It retries the
// compaction otherwise, and a move to the next level needs no new file.
func TestCompactionIsNotRepeatedInTheManifestAfterAFailedSync(t *testing.T) {
	states, memory := generateHistory(31, 40), vfs.NewMem()
	var failsNextSync atomic.Bool
	options := newTestOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && strings.Contains(operation.Path, manifestPrefix) && failsNextSync.Swap(false) {
			return syscall.ENOSPC
		}
		return nil
	})))
	store, err := Open(options)
	require.NoError(t, err)
	for store.GetMetrics().L0Sublevels == 0 {
		states.applyThrough(t, store, store.GetPosition().Log.Index+1)
	}
	require.NoError(t, store.Close())

	// With smaller levels, the level below L0 is empty, so the compaction is a move.
	options.sizeDivisor = 1 << 20
	store, err = Open(options)
	require.NoError(t, err)
	failsNextSync.Store(true)
	require.ErrorIs(t, store.database.Compact(context.Background(), []byte{0}, []byte{0xff}, false), syscall.ENOSPC)
	require.ErrorIs(t, store.database.Compact(context.Background(), []byte{0}, []byte{0xff}, false), syscall.ENOSPC)
	_ = store.Close() // It may repeat the error.

	reopened := openTestStore(t, options)
	require.Zero(t, reopened.GetMetrics().L0Sublevels, "the first move is in the MANIFEST")
	states.applyThrough(t, reopened, states.getLastIndex())
	states.requireState(t, reopened)
}

// Pebble takes a corrupt MANIFEST record for a torn write, and opens the state before it.
func TestScrubFindsEveryCorruptManifestRecordOfABase(t *testing.T) {
	states, options := generateHistory(32, 400), newTestOptions(vfs.NewMem())
	store := openTestStore(t, options)
	for baseCount := 1; baseCount <= 2; baseCount++ {
		for len(listFiles(t, store).Bases) < baseCount {
			states.applyThrough(t, store, store.GetPosition().Log.Index+1)
		}
		states.applyThrough(t, store, store.GetPosition().Log.Index+10)
		directory := store.snapshots.GetPath(snapshot.FormatBaseName(listFiles(t, store).Bases[baseCount-1].Index))
		for name, content := range readFiles(t, options.FS, directory, "") {
			if !strings.HasPrefix(name, manifestPrefix) {
				continue
			}
			path := options.FS.PathJoin(directory, name)
			for offset := len(content) - 1; offset >= 0; offset -= 199 {
				corrupt := []byte(content)
				corrupt[offset] ^= 0xff
				require.NoError(t, durable.ReplaceFile(options.FS, path, corrupt))
				require.ErrorIs(t, store.VerifySnapshotFiles(nil), ErrDamaged, "base_count=%d offset=%d size=%d", baseCount, offset, len(content))
			}
			require.NoError(t, durable.ReplaceFile(options.FS, path, []byte(content)))
		}
		require.NoError(t, store.VerifySnapshotFiles(nil))
	}
}
