package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/ledger"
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
		var expected, actual []transaction.KeyVersion
		for _, item := range state.listItems(prefix, "") {
			expected = append(expected, transaction.KeyVersion{Key: string(item.Key), Version: item.ID.Version})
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

func TestUnchangedItemsAreThoseOfTheEarlierVersion(t *testing.T) {
	random, states := rand.New(rand.NewPCG(2, 1)), generateHistory(2, 150)
	store := openTestStore(t, newTestOptions(vfs.NewMem()))
	var flushes []*Flush
	var completeCount, incompleteCount int
	for index := int(store.GetPosition().Log.Index) + 1; index < len(states); index++ {
		flush, err := store.ApplyEntry(states[index].position.Log, states[index].batch)
		require.NoError(t, err)
		if flush != nil {
			flushes = append(flushes, flush)
		}
		for len(flushes) > 0 && random.IntN(6) == 0 {
			require.NoError(t, writeTestFlush(store, flushes[0]))
			flushes = flushes[1:]
		}
		for range 10 {
			earlier, key := states[max(index-random.IntN(1<<random.IntN(6)), 1)], formatKey(random.IntN(testKeyCount))
			scan := transaction.ScanRange{Prefix: key[:2+random.IntN(len(key)-1)], Limit: 1 + random.IntN(8), MaxBytes: 1 << 20}
			page, err := store.ScanUnchangedItems(scan, earlier.position.LastID.Version)
			require.NoError(t, err)
			var expected, actual []ledger.TransactionID
			for _, item := range earlier.listItems(string(scan.Prefix), "") {
				if !page.HasMore || string(item.Key) <= string(page.NextStartAfter) {
					expected = append(expected, item.ID)
				}
			}
			for _, item := range page.Items {
				actual = append(actual, item.ID)
			}
			require.Equal(t, expected, actual, "prefix=%q", scan.Prefix)
			if page.HasMore {
				incompleteCount++
			} else {
				completeCount++
			}
		}
	}
	require.Positive(t, min(completeCount, incompleteCount))
}
