package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
)

func TestStoreWithADamagedDeltaIsPrunedAndRebuiltLocally(t *testing.T) {
	states, options := generateHistory(24, 200), newTestOptions(vfs.NewMem())
	store := openTestStore(t, options)
	lastIndex := states.getLastIndex()
	states.applyThrough(t, store, lastIndex)
	contents, err := store.snapshots.ListContents()
	require.NoError(t, err)
	require.NoError(t, store.Close())
	intactIndex, damagedIndex := contents.Deltas[len(contents.Deltas)-2], contents.Deltas[len(contents.Deltas)-1]
	require.NoError(t, durable.ReplaceFile(options.FS, store.snapshots.GetPath(snapshot.FormatDeltaName(damagedIndex)), []byte("damaged")))

	state, err := ReadPruningState(options)
	require.NoError(t, err)
	require.LessOrEqual(t, state.LastPrunableVersion, store.GetLastPrunableVersion())

	_, err = RebuildLocally(options, intactIndex+1, lastIndex, nil)
	require.ErrorIs(t, err, ErrDamaged, "the log starts too late")
	_, err = RebuildLocally(options, intactIndex, damagedIndex-1, nil)
	require.ErrorIs(t, err, ErrDamaged, "the log ends too early")

	store, err = RebuildLocally(options, intactIndex, lastIndex, nil)
	require.NoError(t, err)
	require.Equal(t, intactIndex, store.GetDurableIndex())
	states.applyThrough(t, store, lastIndex)
	states.requireState(t, store)
	require.NoError(t, store.Close())
}
