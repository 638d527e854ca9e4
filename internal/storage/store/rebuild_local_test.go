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

	_, err = RebuildLocally(options, ReplayBounds{LogStartIndex: intactIndex + 1, LogEndIndex: lastIndex}, nil)
	require.ErrorIs(t, err, ErrDamaged, "the log starts too late")
	_, err = RebuildLocally(options, ReplayBounds{LogStartIndex: intactIndex, LogEndIndex: damagedIndex - 1}, nil)
	require.ErrorIs(t, err, ErrDamaged, "the log ends too early")

	store, err = RebuildLocally(options, ReplayBounds{LogStartIndex: intactIndex, LogEndIndex: lastIndex}, nil)
	require.NoError(t, err)
	require.Equal(t, intactIndex, store.GetDurableIndex())
	states.applyThrough(t, store, lastIndex)
	states.requireState(t, store)
	require.NoError(t, store.Close())
}

func TestLocalRebuildKeepsItsBaseAndStartsAfterThePrunedVersion(t *testing.T) {
	states, options := generateHistory(24, 1000), newTestOptions(vfs.NewMem())
	store := openTestStore(t, options)
	states.applyThrough(t, store, states.getLastIndex())
	durable := store.getDurableMetadata()
	require.NotZero(t, durable.retention.OldestBase.Index, "the first deltas have expired")
	require.NoError(t, store.Close())

	bounds := ReplayBounds{LogEndIndex: states.getLastIndex(), PrunedVersion: durable.LastID.Version + 1}
	_, err := RebuildLocally(options, bounds, nil)
	require.ErrorIs(t, err, ErrDamaged)

	// The log is whole, so the empty store would do too.
	bounds.PrunedVersion = 0
	store, err = RebuildLocally(options, bounds, nil)
	require.NoError(t, err)
	require.Equal(t, durable.Log.Index, store.GetDurableIndex())
	require.NoError(t, store.VerifySnapshotFiles(nil))
	require.NoError(t, store.Close())
}
