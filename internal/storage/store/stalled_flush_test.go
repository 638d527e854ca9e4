package store

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/engine"
)

func TestFlushWaitsForBlockedCompactionsUntilItIsAborted(t *testing.T) {
	states, options, unblocked := generateHistory(24, 200), newTestOptions(vfs.NewMem()), make(chan struct{})
	options.Deterministic = false
	options.DatabaseFS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, engine.TableSuffix) {
			<-unblocked
		}
		return nil
	}))
	store, unblockCompactions := openTestStore(t, options), sync.OnceFunc(func() { close(unblocked) })
	defer unblockCompactions()
	// Each wait ends although no compaction does, and is longer than the one before.
	for delay := time.Duration(0); delay < 300*time.Millisecond; delay = store.database.GetIngestDelay() {
		startTime := store.lastDeltaAt
		for durableIndex := store.GetDurableIndex(); store.GetDurableIndex() == durableIndex; {
			states.applyThrough(t, store, store.GetPosition().Log.Index+1)
		}
		require.GreaterOrEqual(t, store.lastDeltaAt.Sub(startTime), delay)
		require.True(t, delay == 0 || store.database.GetIngestDelay() > delay)
	}

	store.AbortStalledFlushes()
	store.lastDeltaAt = time.Now().Add(time.Hour)
	store.options.CheckCancellation = func() error { return context.Canceled }
	require.ErrorIs(t, store.waitForCompactions(), context.Canceled)
	store.options.CheckCancellation = nil
	require.ErrorIs(t, store.waitForCompactions(), ErrClosed)
	unblockCompactions()
	require.NoError(t, store.Close())
	require.NoError(t, store.GetWriteFailure())

	options.Deterministic = true
	store = openTestStore(t, options)
	store.AbortStalledFlushes() // It affects no flush that needs no delay.
	states.applyThrough(t, store, states.getLastIndex())
	states.requireState(t, store)
}
