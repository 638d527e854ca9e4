package chunkstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLeafCacheSurvivesARestartAndIsNotTrusted(t *testing.T) {
	const version = 2004
	f, fs := newLargeFixture(t), vfs.NewMem()
	store := f.openStore(t, fs)
	require.NoError(t, store.AppendFrames(f.joinFrames(1, len(f.frames))))
	require.NoError(t, store.Close())
	store = f.openStore(t, fs)
	expected, found := store.readCachedLeaves(version)
	require.True(t, found)

	for name, corrupt := range map[string]func(*blockLeaves){
		"hash":         func(leaves *blockLeaves) { leaves[getLeafIndex(version)].hash[0]++ },
		"size":         func(leaves *blockLeaves) { leaves[getLeafIndex(version)].frameBytes++ },
		"earlier size": func(leaves *blockLeaves) { leaves[getLeafIndex(version)-1].frameBytes += 1 << 30 },
	} {
		corrupted := expected
		corrupt(&corrupted)
		store.writeLeafSlot(encodeLeafSlot(version, &corrupted))
		actual, err := store.ReadFrames(version, 1)
		require.NoError(t, err, name)
		require.Equal(t, f.frames[version-1], actual, name)
		repaired, _ := store.readCachedLeaves(version)
		require.Equal(t, expected[getLeafIndex(version)-1:][:2], repaired[getLeafIndex(version)-1:][:2], name)
	}
}
