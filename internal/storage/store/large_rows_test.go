package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/ledger"
)

func TestSmallEntryReadsALargeValueOncePerTable(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	store := openTestStore(t, options)
	for index, valueBytes := range []int{1 << 20, transaction.MaxSmallValueBytes + 1, transaction.MaxSmallValueBytes} {
		id := ledger.TransactionID{Term: 2, Version: ledger.Version(index + 2)}
		writer, err := engine.CreateSSTable(options.FS, "/large.sst")
		require.NoError(t, err)
		require.NoError(t, writer.AddRow(keyspaceLive.encodeKey([]byte("key")), append(transaction.AppendID(nil, id), make([]byte, valueBytes)...)))
		require.NoError(t, writer.Close())
		require.NoError(t, store.database.Ingest("/large.sst"))
		seekCount := store.GetMetrics().SeekCount

		isLarge := valueBytes > transaction.MaxSmallValueBytes
		for range 3 {
			entry, omittedBytes, err := store.GetSmallEntry([]byte("key"), nil)
			require.NoError(t, err)
			require.Equal(t, []any{id, valueBytes, isLarge}, []any{entry.ID, len(entry.Value) + omittedBytes, entry.Value == nil})
		}
		if isLarge {
			require.EqualValues(t, 1, store.GetMetrics().SeekCount-seekCount)
		}
	}
}
