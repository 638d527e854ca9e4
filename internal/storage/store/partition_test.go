package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func TestRowsOfOverlappingDeltasArePartitionedEvenly(t *testing.T) {
	const deltaCount, rowsPerDelta = 4, 8000
	options := newTestOptions(vfs.NewMem())
	store := openTestStore(t, options)
	for deltaIndex := range deltaCount {
		position := store.GetPosition()
		record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: position.LastID.Version + 1}, Time: position.Time}
		for rowIndex := range rowsPerDelta {
			key := fmt.Appendf(nil, "shared/prefix/%06d", rowIndex*deltaCount+deltaIndex)
			record.Writes = append(record.Writes, ledger.Write{Key: key, Value: make([]byte, 100)})
		}
		batch := &transaction.Batch{BatchHeader: transaction.BatchHeader{Term: 2, FirstVersion: record.ID.Version, Time: record.Time}}
		batch.Frames, batch.RecordCount = record.AppendFrame(nil), 1
		flush, err := store.ApplyEntry(cluster.LogPosition{Term: 2, Index: position.Log.Index + 1}, batch)
		require.NoError(t, err)
		require.NoError(t, writeTestFlush(store, flush))
	}

	base := store.database
	boundaries, err := base.partitionLiveRows(1)
	require.NoError(t, err)
	require.True(t, slices.IsSortedFunc(boundaries, bytes.Compare))
	require.LessOrEqual(t, len(boundaries), partitionCount)
	require.NoError(t, base.verifyDigest(base.DB, boundaries, options, nil))
	start := keyspaceLive.encodeKey(nil)
	for _, end := range append(boundaries, (keyspaceLive + 1).encodeKey(nil)) {
		part, err := base.hashRows(base.DB, start, end, nil)
		require.NoError(t, err)
		require.LessOrEqual(t, part.KeyCount, uint64(2*deltaCount*rowsPerDelta/partitionCount), "range from %q", start)
		start = end
	}

	boundaries, err = base.partitionLiveRows(minPartitionBytes)
	require.NoError(t, err)
	require.Empty(t, boundaries)
}
