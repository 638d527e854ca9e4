package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestStalledFlushAndItsCompactionEndAtClose(t *testing.T) {
	states, options := generateHistory(24, 500), newTestOptions(vfs.NewMem())
	// Compactions block at their first output until the store is closing.
	var blocked atomic.Pointer[Store]
	options.Deterministic = false
	options.DatabaseFS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if store := blocked.Load(); store != nil && operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, tableSuffix) {
			for !store.database.isClosing.Load() {
				time.Sleep(time.Millisecond)
			}
		}
		return nil
	}))
	store := openTestStore(t, options)
	blocked.Store(store)
	for store.GetMetrics().L0Sublevels < int(bulkL0Limits.stall) {
		states.applyThrough(t, store, store.GetPosition().Log.Index+1)
	}
	store.AbortStalledFlushes()
	require.NoError(t, store.waitForCompactions(snapshotL0Limits))
	require.ErrorIs(t, store.waitForCompactions(bulkL0Limits), ErrClosed)
	require.True(t, store.database.isBehind.Load())
	require.NoError(t, store.Close())
	require.NoError(t, store.GetWriteFailure())

	blocked.Store(nil)
	store = openTestStore(t, options)
	states.applyThrough(t, store, states.getLastIndex())
	states.requireState(t, store)
}
