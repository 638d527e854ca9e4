package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/snapshot"
)

func listFiles(t *testing.T, store *Store) Listing {
	t.Helper()
	pin := store.PinSnapshots()
	defer pin.Release()
	listing, err := pin.ListFiles()
	require.NoError(t, err)
	return listing
}

func TestEveryRetainedSnapshotRestores(t *testing.T) {
	states, options := generateHistory(7, 260), newTestOptions(vfs.NewMem())
	store := openTestStore(t, options)
	for _, lastIndex := range []int{40, 260} {
		states.applyThrough(t, store, states[lastIndex].position.Log.Index)
		contents, err := store.snapshots.ListContents()
		require.NoError(t, err)
		require.NotEmpty(t, contents.Manifests)
		for _, version := range contents.Manifests {
			options.DataDirectory = fmt.Sprintf("/restored/%d/%d", lastIndex, version)
			restored, err := RestoreSnapshot(options, snapshotsPath, version)
			require.NoError(t, err)
			require.Equal(t, version, restored.GetPosition().LastID.Version)
			states.requireState(t, restored)
			require.NoError(t, restored.VerifySnapshotFiles(nil))
			require.NoError(t, restored.Close())
			_, err = RestoreSnapshot(options, snapshotsPath, version)
			require.ErrorContains(t, err, "must not exist")
		}
	}
}

func TestRetentionIsBoundedUnlessPinned(t *testing.T) {
	const maxDeltaCount = snapshot.BaseIntervalFlushes + snapshot.BaseOverlapFlushes
	states := generateHistory(8, 860)
	store := openTestStore(t, newTestOptions(vfs.NewMem()))
	for len(listFiles(t, store).Bases) == 0 || listFiles(t, store).OldestBaseIndex != listFiles(t, store).Bases[0].Index {
		states.applyThrough(t, store, store.GetPosition().Log.Index+1)
	}
	pin, pinnedBases := store.PinSnapshots(), listFiles(t, store).Bases
	states.applyThrough(t, store, 640)
	listing, err := pin.ListFiles()
	require.NoError(t, err)
	require.Greater(t, len(listing.Deltas), 2*maxDeltaCount)
	require.Equal(t, pinnedBases, listing.Bases)
	require.NoError(t, store.verifyListing(listing, store.verifyManifest))
	contents, err := store.snapshots.ListContents()
	require.NoError(t, err)
	require.Equal(t, len(listFiles(t, store).Bases)+1, len(contents.Bases), "a pin retains no later base")
	file, err := pin.OpenFile(listing.Bases[0].Files[0].Name)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	_, err = pin.OpenFile("../store.lock")
	require.ErrorContains(t, err, "outside the snapshots directory")
	pin.Release()
	// Without another flush, the files are those of a store that had no pin.
	unpinned := openTestStore(t, newTestOptions(vfs.NewMem()))
	states.applyThrough(t, unpinned, 640)
	expected, err := unpinned.snapshots.ListContents()
	require.NoError(t, err)
	contents, err = store.snapshots.ListContents()
	require.NoError(t, err)
	require.Equal(t, expected, contents)

	for _, state := range states[650:] {
		states.applyThrough(t, store, state.position.Log.Index)
		contents, err := store.snapshots.ListContents()
		require.NoError(t, err)
		require.LessOrEqual(t, len(contents.Bases), 2)
		require.LessOrEqual(t, len(contents.Manifests), maxDeltaCount)
		require.Less(t, len(contents.Deltas), maxDeltaCount)
		require.GreaterOrEqual(t, len(contents.Deltas), snapshot.BaseOverlapFlushes)
	}
}

func TestApplyDeltasAdvancesAnOpenStore(t *testing.T) {
	states, options := generateHistory(9, 100), newTestOptions(vfs.NewMem())
	source := openTestStore(t, options)
	states.applyThrough(t, source, 80)
	deltas := listFiles(t, source).Deltas
	var paths []string
	for _, delta := range deltas {
		paths = append(paths, source.snapshots.GetPath(delta.Name))
	}
	verified, err := VerifyDelta(options, paths[3])
	require.NoError(t, err)
	require.Equal(t, deltas[3].Delta, verified)

	options.DataDirectory = "/follower"
	follower := openTestStore(t, options)
	states.applyThrough(t, follower, deltas[3].Position.Log.Index-1)
	require.ErrorContains(t, follower.ApplyDeltas(paths[4:]...), "but the durable index is")
	require.ErrorContains(t, follower.ApplyDeltas(paths[2:]...), "but the applied index is")
	require.NoError(t, follower.ApplyDeltas(paths[3:]...))
	require.Equal(t, source.GetDurableIndex(), follower.GetDurableIndex())
	for _, store := range []*Store{source, follower} {
		states.requireState(t, store)
		states.applyThrough(t, store, states.getLastIndex())
	}
	for _, suffix := range []string{".manifest", ".delta"} {
		require.Equal(t, readFiles(t, options.FS, snapshotsPath, suffix), readFiles(t, options.FS, "/follower/snapshots", suffix))
	}
}

func TestCrashDuringRebuildLeavesTheOldStoreOrTheNew(t *testing.T) {
	states := generateHistory(10, 200)
	recorder, fs := newCrashRecorder(vfs.NewCrashableMem())
	options, sourceOptions := newTestOptions(fs), newTestOptions(fs)
	sourceOptions.DataDirectory = "/source"
	source, old := openTestStore(t, sourceOptions), openTestStore(t, options)
	for source.getDurableMetadata().retention.FlushOrdinal <= snapshot.BaseIntervalFlushes {
		states.applyThrough(t, source, source.GetPosition().Log.Index+1)
	}
	baseIndex := listFiles(t, source).Bases[0].Index
	hashed, err := VerifyBase(options, source.snapshots.GetPath(snapshot.FormatBaseName(baseIndex)), nil)
	require.NoError(t, err)
	require.Equal(t, states[baseIndex].position.LastID, hashed.Statement.ID)
	require.Equal(t, HashedState{Index: baseIndex, Statement: computeRetainedStatement(t, source, baseIndex)}, hashed)
	states.applyThrough(t, old, 20)
	require.NoError(t, old.Close())

	recorder.isEnabled.Store(true)
	rebuilt, err := Rebuild(options, "/source/snapshots")
	require.NoError(t, err)
	recorder.isEnabled.Store(false)
	require.NoError(t, rebuilt.Close())

	seen := map[uint64]bool{}
	for _, clone := range recorder.clones {
		recovered := openTestStore(t, newTestOptions(clone))
		seen[uint64(recovered.GetDurableIndex())] = true
		states.requireState(t, recovered)
		require.NoError(t, recovered.VerifySnapshotFiles(nil))
		require.NoError(t, recovered.Close())
	}
	require.Equal(t, map[uint64]bool{uint64(old.GetDurableIndex()): true, uint64(source.GetDurableIndex()): true}, seen)
}
