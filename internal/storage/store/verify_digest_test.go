package store

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/ledger"
)

func TestDigestPassResumesAfterEveryRowWhileTheStoreChanges(t *testing.T) {
	errInterrupted := errors.New("interrupted")
	for seed := range uint64(4) {
		h, options := generateHistory(seed, 300), newTestOptions(vfs.NewMem())
		store := openTestStore(t, options)
		h.applyThrough(t, store, 150)
		require.NoError(t, store.VerifyDigest(nil))
		expected, restartCount := store.GetScrubbedState(), 0
		var cursor DigestCursor
		for err := errInterrupted; err != nil; restartCount++ {
			require.ErrorIs(t, err, errInterrupted)
			require.NoError(t, store.Close())
			store = openTestStore(t, options)
			h.applyThrough(t, store, min(150+cluster.LogIndex(restartCount), h.getLastIndex()))
			var interruption error
			err = store.ResumeDigestVerification(cursor, func(int) error { return interruption }, func(next DigestCursor) { cursor, interruption = next, errInterrupted })
		}
		require.Equal(t, expected, store.GetScrubbedState())
		require.Equal(t, testClusterVersion > ledger.ClusterVersion1, restartCount > 20)

		// The checkpoint of the last cursor is gone, so a new pass starts.
		require.NoError(t, store.ResumeDigestVerification(cursor, nil, func(DigestCursor) {}))
		require.Equal(t, store.GetDurableIndex(), store.GetScrubbedState().Index)
	}
}

func TestExportedStateHashResumesAfterItsFlushPointHasExpired(t *testing.T) {
	if testClusterVersion == ledger.ClusterVersion1 {
		t.Skip("a hash resumes from cluster version 2 on")
	}
	errInterrupted := errors.New("interrupted")
	h, options := generateHistory(1, 600), newTestOptions(vfs.NewMem())
	store := openTestStore(t, options)
	h.applyThrough(t, store, 150)
	require.NoError(t, store.VerifyDigest(nil))
	expected, restartCount := store.GetScrubbedState(), 0
	var actual ledger.StateStatement
	for err := errInterrupted; err != nil; restartCount++ {
		require.ErrorIs(t, err, errInterrupted)
		reader, openErr := store.OpenResumableState(expected.Index)
		require.NoError(t, openErr)
		callCount := 0
		actual, err = reader.ComputeStatement(func(int) error {
			if callCount++; callCount > 3 {
				return errInterrupted
			}
			return nil
		})
		require.NoError(t, errors.Join(reader.Close(), store.Close()))
		store = openTestStore(t, options)
		h.applyThrough(t, store, h.getLastIndex())
	}
	require.Equal(t, expected.Statement, actual)
	require.Greater(t, restartCount, 20)
	require.NoError(t, store.RemoveResumableState(expected.Index))
	_, err := store.OpenResumableState(expected.Index)
	require.ErrorIs(t, err, ErrNotRetained)
	require.Empty(t, store.ListResumableStates())
}

func TestDamageInARetiredTableOnlyRestartsThePass(t *testing.T) {
	if testClusterVersion == ledger.ClusterVersion1 {
		t.Skip("a pass is resumable only from cluster version 2")
	}
	for tableIndex, tableCount := 0, 1; tableIndex < tableCount; tableIndex++ {
		tableCount = resumeWithDamagedTable(t, tableIndex)
	}
}

// resumeWithDamagedTable returns the number of tables that only the interrupted pass has.
func resumeWithDamagedTable(t *testing.T, tableIndex int) int {
	errInterrupted := errors.New("interrupted")
	h, options := generateHistory(1, 600), newTestOptions(vfs.NewMem())
	store := openTestStore(t, options)
	h.applyThrough(t, store, 150)
	var cursor DigestCursor
	var interruption error
	err := store.ResumeDigestVerification(nil, func(int) error { return interruption }, func(next DigestCursor) { cursor, interruption = next, errInterrupted })
	require.ErrorIs(t, err, errInterrupted)
	h.applyThrough(t, store, h.getLastIndex())
	retired := readFiles(t, options.FS, "/data/scrub.tmp", engine.TableSuffix)
	for name := range readFiles(t, options.FS, "/data/store", engine.TableSuffix) {
		delete(retired, name)
	}
	name := slices.Sorted(maps.Keys(retired))[tableIndex]
	damaged := []byte(retired[name])
	damaged[10]++
	require.NoError(t, durable.ReplaceFile(options.FS, "/data/scrub.tmp/"+name, damaged))
	require.NoError(t, store.ResumeDigestVerification(cursor, nil, func(DigestCursor) {}))
	require.NoError(t, store.GetDamage())
	require.Equal(t, store.GetDurableIndex(), store.GetScrubbedState().Index)
	return len(retired)
}
