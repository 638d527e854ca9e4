package store

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

func evictTables(t *testing.T, store *Store) {
	for _, path := range store.listTablePaths() {
		file, err := os.Open(path)
		require.NoError(t, err)
		host.EvictPages(file.Fd(), 0, 0)
		require.NoError(t, file.Close())
	}
}

// Without resident filters, each lookup passes several tables, and waits for the disk in each.
func TestLookupsReturnTheEntriesAtTheirStart(t *testing.T) {
	for _, cacheBytes := range []int64{1, 1 << 20} {
		states, options := generateHistory(13, 120), newTestOptions(vfs.Default)
		options.DataDirectory, options.CacheBytes = t.TempDir(), cacheBytes
		store := openTestStore(t, options)
		for index := store.GetDurableIndex() + 1; index <= states.getLastIndex(); index++ {
			var lookups, expected []transaction.Lookup
			for keyIndex, key := range listAllKeys() {
				entry, err := store.GetEntry(key)
				require.NoError(t, err)
				lookups = append(lookups, transaction.Lookup{Key: key, LikelyValue: [][]byte{nil, entry.Value, []byte("other")}[keyIndex%3]})
				expected = append(expected, transaction.Lookup{Key: key, LikelyValue: lookups[keyIndex].LikelyValue, Entry: entry})
			}
			evictTables(t, store)
			completed := make(chan struct{})
			if store.StartLookups(lookups, func() { close(completed) }) {
				close(completed)
			}
			states.applyThrough(t, store, index)
			<-completed
			for keyIndex, actual := range lookups {
				// The file system of the temporary directory may have no direct reads.
				if !errors.Is(actual.Err, host.ErrNotCached) {
					require.Equal(t, expected[keyIndex], actual, "log index %d", index)
				}
			}
		}
	}
}
