package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/ledger"
)

func TestFlushDoesNotPublishTheBatchThatIsBeingApplied(t *testing.T) {
	states, store := generateHistory(1, 100), openTestStore(t, newTestOptions(vfs.NewMem()))
	var flush *Flush
	for index := 2; flush == nil; index++ {
		var err error
		flush, err = store.ApplyEntry(states[index].position.Log, states[index].batch)
		require.NoError(t, err)
	}
	expected := states[store.GetPosition().Log.Index]

	// ApplyEntry does this before it takes the mutex, and the flush ends in between.
	nextID := ledger.TransactionID{Term: expected.position.Log.Term, Version: expected.position.LastID.Version + 1}
	for _, key := range listAllKeys() {
		store.active.AddWrites(nil, memtable.Write{Key: string(key), Entry: transaction.Entry{ID: nextID, Value: []byte("unpublished")}})
	}
	require.NoError(t, writeTestFlush(store, flush))

	states.requireState(t, store)
	for _, key := range listAllKeys() {
		entry, _, err := store.GetSmallEntry(key, nil)
		require.NoError(t, err)
		require.Equal(t, expected.entries[string(key)], entry)
	}
	opened, err := store.OpenReadSnapshot()
	require.NoError(t, err)
	defer opened.Close()
	page, err := opened.ScanItems(transaction.ScanRange{Limit: 100, MaxBytes: 1 << 20})
	require.NoError(t, err)
	require.Equal(t, transaction.Page{Items: expected.listItems("", ""), ReadAt: expected.position.LastID}, page)
}
