package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/memtable"
)

func TestKeyScansListEachKeyOnce(t *testing.T) {
	random, states := rand.New(rand.NewPCG(1, 1)), generateHistory(1, 150)
	store := openTestStore(t, newTestOptions(vfs.NewMem()))
	var flushes []*Flush
	for _, state := range states[store.GetPosition().Log.Index+1:] {
		flush, err := store.ApplyEntry(state.position.Log, state.batch)
		require.NoError(t, err)
		if flush != nil {
			flushes = append(flushes, flush)
		}
		for len(flushes) > 0 && random.IntN(6) == 0 {
			require.NoError(t, writeTestFlush(store, flushes[0]))
			flushes = flushes[1:]
		}
		key := formatKey(random.IntN(testKeyCount))
		prefix := string(key[:2+random.IntN(len(key)-1)])
		var expected, actual []string
		for _, item := range state.listItems(prefix, "") {
			expected = append(expected, string(item.Key))
		}
		for start := prefix; start < prefix+"\xff"; {
			keys, end, err := store.ScanKeys(prefix, start, 1+random.IntN(8)+memtable.ScanIndexStep*(random.IntN(3)/2))
			require.NoError(t, err)
			require.Greater(t, end, start)
			actual, start = append(actual, keys...), end
		}
		require.ElementsMatch(t, expected, actual, "prefix=%q", prefix)
	}
}
