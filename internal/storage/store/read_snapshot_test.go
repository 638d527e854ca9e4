package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

func TestReadSnapshotOutlastsFlushesAndCompactions(t *testing.T) {
	states := generateHistory(7, 200)
	store := openTestStore(t, newTestOptions(vfs.NewMem()))
	snapshots := map[cluster.LogIndex]*ReadSnapshot{}
	for index := store.GetDurableIndex() + 1; index <= states.getLastIndex(); index += 7 {
		states.applyThrough(t, store, index)
		opened, err := store.OpenReadSnapshot()
		require.NoError(t, err)
		snapshots[index] = opened
	}
	require.Positive(t, store.GetMetrics().CompactionBytes)
	states.requireState(t, store)
	for index, opened := range snapshots {
		for prefix, startAfter := range map[string]string{"": "", "b": string(formatKey(13))} {
			page, err := opened.ScanItems(transaction.ScanRange{Prefix: []byte(prefix), StartAfter: []byte(startAfter), Limit: 1000, MaxBytes: 1 << 20})
			require.NoError(t, err)
			require.Equal(t, transaction.Page{Items: states[index].listItems(prefix, startAfter), ReadAt: states[index].position.LastID}, page)
		}
		opened.Close()
	}
}
