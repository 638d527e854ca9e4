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

func TestFlushDelayGrowsWithEachSublevel(t *testing.T) {
	limits := l0Limits{throttle: 10}
	for sublevels, expected := range map[int32]time.Duration{0: 0, 9: 0, 10: delayPerSublevel, 13: 4 * delayPerSublevel} {
		require.Equal(t, expected, limits.getFlushDelay(sublevels), "sublevels=%d", sublevels)
	}
}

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
	for store.GetMetrics().L0Sublevels < int(bulkL0Limits.throttle) {
		states.applyThrough(t, store, store.GetPosition().Log.Index+1)
	}
	// The wait ends although no compaction does.
	startTime := time.Now()
	require.NoError(t, store.waitForCompactions(bulkL0Limits))
	require.GreaterOrEqual(t, time.Since(startTime), delayPerSublevel)

	store.AbortStalledFlushes()
	require.NoError(t, store.waitForCompactions(snapshotL0Limits))
	require.ErrorIs(t, store.waitForCompactions(l0Limits{urgent: bulkL0Limits.urgent, throttle: -10_000}), ErrClosed)
	require.True(t, store.database.isBehind.Load())
	require.NoError(t, store.Close())
	require.NoError(t, store.GetWriteFailure())

	blocked.Store(nil)
	store = openTestStore(t, options)
	states.applyThrough(t, store, states.getLastIndex())
	states.requireState(t, store)
}
