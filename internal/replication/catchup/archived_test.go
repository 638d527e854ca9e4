package catchup

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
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

func TestOnlyAReceiverWithoutRecentChunksSkipsTheRecordsOfTheDeltas(t *testing.T) {
	h := generateSmallHistory(t, 1, baseFlushCount+20)
	source := h.newNode(t, len(h.batches))
	peer := latestStartPeer{source.openSource()}
	sealed := source.chunks.ListSealedChunks()
	for flushCount, expectedFirst := range map[int]ledger.Version{0: sealed[len(sealed)-1].LastVersion + 1, baseFlushCount: 1} {
		node := h.newNode(t, flushCount)
		options := node.getOptions(peer)
		options.HasArchive = true
		require.NoError(t, Run(t.Context(), options))
		node.openFiles()
		require.Equal(t, expectedFirst, node.chunks.GetFirstLocalVersion())
		require.Equal(t, source.committed.GetPosition(), node.committed.GetPosition())
		require.Equal(t, source.readFiles("ledger", ".open"), node.readFiles("ledger", ".open"))
		node.closeFiles()
	}
}

// latestStartPeer stands for a source whose checkpoint and archive cover all sealed chunks.
type latestStartPeer struct{ *Source }

func (p latestStartPeer) OpenLatestStart(context.Context) (io.ReadCloser, error) {
	return p.openChunkHeader(p.chunks.GetLastID().Version)
}

func TestReceiverWithAnArchiveDefersAChunkThatNoPeerHas(t *testing.T) {
	h, source, peer := newDeferringFixture(t)
	lost := source.chunks.ListSealedChunks()[4]
	require.NoError(t, source.options.FS.Remove(source.getPath("ledger", lost.String())))
	node := h.newNode(t, 0)
	options := node.getOptions(peer, peer)
	options.HasArchive = true
	require.NoError(t, Run(t.Context(), options))
	node.openFiles()
	require.GreaterOrEqual(t, node.chunks.GetLastDeferredVersion(), lost.LastVersion)
	require.Equal(t, source.committed.GetPosition(), node.committed.GetPosition())
	node.closeFiles()
}

func TestDeferredCopyUsesTheDetachedChunkThatNoPeerHas(t *testing.T) {
	h, source, peer := newDeferringFixture(t)
	expected, fs := source.readFiles("ledger", ".chunk"), source.options.FS
	node := h.newNode(t, 6)
	heldCount, sealed := len(node.listFiles("ledger", ".chunk")), source.chunks.ListSealedChunks()
	// The node has the last copy of one chunk, and a later one is unavailable during the catch-up.
	unavailablePath, savedPath := source.getPath("ledger", sealed[heldCount+1].String()), source.getPath("saved")
	require.NoError(t, errors.Join(fs.Remove(source.getPath("ledger", sealed[heldCount-1].String())), fs.Rename(unavailablePath, savedPath)))
	options := node.getOptions(peer, peer)
	options.HasArchive = true
	require.NoError(t, errors.Join(Run(t.Context(), options), fs.Rename(savedPath, unavailablePath)))
	node.openFiles()
	defer node.closeFiles()
	require.Greater(t, node.chunks.GetLastDeferredVersion(), sealed[heldCount].LastVersion)
	for node.chunks.IsIncomplete() {
		require.NoError(t, CopyDeferredChunk(t.Context(), node.chunks, []Peer{peer}, nil), "the last copy is not used")
	}
	require.Equal(t, expected, node.readFiles("ledger", ".chunk"))
}
