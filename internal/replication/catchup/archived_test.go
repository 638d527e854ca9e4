package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReceiverWithAnArchiveSkipsThePrunedLedger(t *testing.T) {
	h := generateSmallHistory(t, 1, baseFlushCount+2)
	source := h.newNode(t, len(h.batches))
	peer := startServer(t, NewHandler(source.openSource(), func(error) {}))
	first := source.chunks.ListSealedChunks()[8].FirstVersion
	require.NoError(t, source.chunks.Prune(first))

	for _, flushCount := range []int{0, 6} {
		node := h.newNode(t, flushCount)
		options := node.getOptions(peer)
		require.ErrorContains(t, Run(t.Context(), options), ErrNoSource.Error(), "without an archive nothing is skipped")
		options.HasArchive = true
		require.NoError(t, Run(t.Context(), options))
		require.Equal(t, source.readFiles("ledger", ".chunk"), node.readFiles("ledger", ".chunk"))
		node.openFiles()
		require.Equal(t, first, node.chunks.GetFirstLocalVersion())
		require.Equal(t, source.committed.GetPosition(), node.committed.GetPosition())
		node.closeFiles()
	}
}
