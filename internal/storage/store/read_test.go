package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

func TestLookupInStepsIgnoresLaterWrites(t *testing.T) {
	states := generateHistory(11, 200)
	store := openTestStore(t, newTestOptions(vfs.NewMem()))
	keys := slices.Repeat(listAllKeys(), 1+2*maxLockedLookups/len(listAllKeys()))
	for index := store.GetDurableIndex() + 1; index <= states.getLastIndex(); index += 3 {
		expected, actual := make([]transaction.Entry, len(keys)), make([]transaction.Entry, len(keys))
		for keyIndex, key := range keys {
			expected[keyIndex], _ = store.findEntryLocked(key)
		}
		version, memtables := store.applied.LastID.Version, store.listMemtablesLocked()
		states.applyThrough(t, store, index)
		store.findEntriesAt(version, memtables, keys, actual)
		require.Equal(t, expected, actual, "version %d", version)

		var expectedItems []transaction.Item
		for step := range slices.Chunk(keys, maxLockedLookups) {
			page, err := store.GetItems(step, 1<<30)
			require.NoError(t, err)
			expectedItems = append(expectedItems, page.Items...)
		}
		page, err := store.GetItems(keys, 1<<30)
		require.NoError(t, err)
		require.Equal(t, expectedItems, page.Items)
	}
}
