package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

func TestStoreIsNotReplacedByOneWithAPrunedPendingMembership(t *testing.T) {
	h := generateHistory(t, 1, 0, 4096, 20, 1)
	batch := &transaction.Batch{BatchHeader: transaction.BatchHeader{Term: 2, FirstVersion: 2, Time: 1}}
	var digest ledger.StateDigest
	for version, isSnapshot := ledger.Version(2), false; !isSnapshot; version++ {
		record := ledger.Record{Kind: ledger.KindSnapshot, ID: ledger.TransactionID{Term: 2, Version: version}, Time: 1, Payload: digest[:]}
		if isSnapshot = h.genesis.IsSnapshotVersion(version); version == 2 {
			record.Kind = ledger.KindMembership
		} else if !isSnapshot {
			record.Kind, record.Payload, record.Writes = ledger.KindTransaction, nil, []ledger.Write{{Key: []byte{byte(version)}, Value: make([]byte, 600)}}
			digest.ApplyRecord(&record)
		}
		batch.Frames = record.AppendFrame(batch.Frames)
		batch.RecordCount++
	}
	h.batches = append(h.batches, batch)
	node := h.newNode(t, 1)
	node.openFiles()
	require.NoError(t, node.chunks.Prune(node.chunks.ListSealedChunks()[1].FirstVersion))
	prunedVersion := node.chunks.GetFirstLocalVersion() - 1
	node.closeFiles()

	options := node.getOptions(h.newNode(t, 1).openSource())
	options.StoreDamaged = true
	require.ErrorIs(t, Run(t.Context(), options), ErrLaggingPeer)
	_, err := store.RebuildLocally(node.options, store.ReplayBounds{LogEndIndex: getFlushIndex(1), PrunedVersion: prunedVersion}, nil)
	require.ErrorIs(t, err, store.ErrDamaged)
}
