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

func TestResumedLookupReturnsAnEntrySinceItsStart(t *testing.T) {
	states, options := generateHistory(13, 120), newTestOptions(vfs.Default)
	options.DataDirectory = t.TempDir()
	store, resumedCount := openTestStore(t, options), 0
	for index := store.GetDurableIndex() + 1; index <= states.getLastIndex(); index++ {
		var lookups []smallLookup
		var initialEntries []transaction.Entry
		state, view := store.acquireState()
		for _, key := range listAllKeys() {
			entry, err := store.GetEntry(key)
			require.NoError(t, err)
			for candidate := range view.GetCachedView().FindCandidates(keyspaceLive.encodeKey(key)) {
				if _, isInMemory := state.findEntry(key); !isInMemory {
					lookups, initialEntries = append(lookups, smallLookup{store: store, key: key, isCachedOnly: true, pending: candidate}), append(initialEntries, entry)
				}
				break
			}
		}
		for _, path := range view.ListTablePaths() {
			file, err := os.Open(path)
			require.NoError(t, err)
			host.EvictPages(file.Fd(), 0, 0)
			require.NoError(t, file.Close())
		}
		view.Release()

		states.applyThrough(t, store, index)
		for lookupIndex, lookup := range lookups {
			actual, _, err := lookup.ResumeRead()
			for pending := (*pendingLookupError)(nil); errors.As(err, &pending); {
				actual, _, err = pending.ResumeRead()
			}
			require.NoError(t, err)
			current, err := store.GetEntry(lookup.key)
			require.NoError(t, err)
			require.Contains(t, []transaction.Entry{initialEntries[lookupIndex], current}, actual, "key %q at log index %d", lookup.key, index)
			resumedCount++
		}
	}
	require.Greater(t, resumedCount, 100)
}
