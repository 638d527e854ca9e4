package store

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func TestVisibleStateIgnoresLaterWrites(t *testing.T) {
	states := generateHistory(11, 200)
	store := openTestStore(t, newTestOptions(vfs.NewMem()))
	findEntries := func(state *visibleState) (entries []transaction.Entry) {
		for _, key := range listAllKeys() {
			entry, _ := state.FindEntry(key)
			entries = append(entries, entry)
		}
		return entries
	}
	for index := store.GetDurableIndex() + 1; index <= states.getLastIndex(); index += 3 {
		state := store.visible.Load()
		expected := findEntries(state)
		states.applyThrough(t, store, index)
		require.Equal(t, expected, findEntries(state), "version %d", state.LastID.Version)
	}
}

func TestReadsBesideAppliesAndFlushesSeeOneVersion(t *testing.T) {
	states := generateHistory(12, 300)
	reference, store := openTestStore(t, newTestOptions(vfs.NewMem())), openTestStore(t, newTestOptions(vfs.NewMem()))
	expected := map[ledger.TransactionID][]transaction.Item{}
	for index := reference.GetDurableIndex() + 1; index <= states.getLastIndex(); index++ {
		states.applyThrough(t, reference, index)
		page, err := reference.GetItems(listAllKeys(), 1<<30)
		require.NoError(t, err)
		expected[page.ReadAt] = page.Items
	}
	var isComplete atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isComplete.Store(true)
	for range 3 {
		readers.Go(func() {
			for isEqual := true; isEqual && !isComplete.Load(); {
				page, err := store.GetItems(listAllKeys(), 1<<30)
				isEqual = assert.NoError(t, err) && assert.Equal(t, expected[page.ReadAt], page.Items, "at %s", page.ReadAt)
			}
		})
	}
	states.applyThrough(t, store, states.getLastIndex())
}
