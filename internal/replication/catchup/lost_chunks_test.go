package catchup

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/ledger"
)

func TestNewReplicaWithoutAnArchiveSkipsTheChunksThatNoPeerHas(t *testing.T) {
	for _, lostIndexes := range [][]int{{0}, {4}, {4, 5}, {1, 8}} {
		h, source, peer := newDeferringFixture(t)
		sealed := source.chunks.ListSealedChunks()
		for _, index := range lostIndexes {
			require.NoError(t, source.options.FS.Remove(source.getPath("ledger", sealed[index].String())))
		}
		node := h.newNode(t, 0)
		options := node.getOptions(peer, peer)
		options.Silences = &SilenceTracker{}
		require.NoError(t, Run(t.Context(), options), "lost chunks %v", lostIndexes)
		node.openFiles()
		require.Equal(t, source.committed.GetPosition(), node.committed.GetPosition())
		require.Equal(t, source.readFiles("ledger", ".chunk"), node.readFiles("ledger", ".chunk"))
		node.closeFiles()
	}
}

func TestChunkIsNotSkippedWhileASilentPeerIsAwaited(t *testing.T) {
	h, source, peer := newDeferringFixture(t)
	require.NoError(t, source.options.FS.Remove(source.getPath("ledger", source.chunks.ListSealedChunks()[4].String())))
	silent := Client{PeerID: 2, StallTimeout: time.Minute, Get: func(context.Context, ledger.NodeID, string, http.Header) (*http.Response, error) {
		return nil, errors.New("connection refused")
	}}
	options := h.newNode(t, 0).getOptions(peer, silent)
	options.Silences = &SilenceTracker{}
	options.Silences.recordSurvey(silent.PeerID, true, time.Now().Add(time.Hour))
	require.ErrorIs(t, Run(t.Context(), options), ErrNoSource, "the silent peer may have the chunk")

	options.Silences = &SilenceTracker{}
	options.Silences.recordSurvey(silent.PeerID, true, time.Now().Add(-membership.SilentMemberTimeout))
	require.NoError(t, Run(t.Context(), options))
}

// copyChunksAcrossGaps returns the first error of a deferred copy without an archive.
func (n *testNode) copyChunksAcrossGaps(peers ...Peer) (err error) {
	n.chunks.SetArchive(NewPeerChunks(n.t.Context(), func() []Peer { return peers }))
	for err == nil && n.chunks.IsIncomplete() {
		if CopyDeferredChunk(n.t.Context(), n.chunks, peers, nil) != nil {
			err = CopyDeferredChunkBeforeGap(n.t.Context(), n.chunks, 1, peers, nil)
		}
	}
	return err
}

func TestDeferredCopySkipsTheChunksThatNoPeerHas(t *testing.T) {
	for _, lostIndexes := range [][]int{{0}, {1}, {4, 5}, {0, 2, 8}, {5, 6, 7}} {
		h, source, peer := newDeferringFixture(t)
		sealed := source.chunks.ListSealedChunks()
		for _, index := range lostIndexes {
			require.NoError(t, source.options.FS.Remove(source.getPath("ledger", sealed[index].String())))
		}
		node := h.newNode(t, 0)
		require.NoError(t, node.runDeferring(peer, peer))
		node.openSource()
		require.NoError(t, node.copyChunksAcrossGaps(peer, peer), "lost chunks %v", lostIndexes)
		require.Equal(t, source.readFiles("ledger", ".chunk"), node.readFiles("ledger", ".chunk"))

		intact := h.newNode(t, len(h.batches))
		sources := ChunkSources{Peers: []Peer{intact.openSource()}}
		missing, err := node.chunks.ListMissingChunks()
		require.NoError(t, err)
		for _, damage := range missing {
			require.NoError(t, RepairChunk(t.Context(), node.chunks, damage, sources, nil))
		}
		require.Equal(t, intact.readFiles("ledger", ".chunk"), node.readFiles("ledger", ".chunk"), "a copy that appears later fills the gaps")
	}
}

func TestDeferredCopySkipsNoChunkThatAPeerMayHave(t *testing.T) {
	h, source, peer := newDeferringFixture(t)
	name := source.chunks.ListSealedChunks()[4]
	node := h.newNode(t, 0)
	require.NoError(t, node.runDeferring(peer, peer))
	node.openSource()
	source.flipByte(source.getPath("ledger", name.String()), 1000)
	require.ErrorIs(t, node.copyChunksAcrossGaps(peer), ErrNoSource, "the damaged file still authenticates earlier records")

	require.NoError(t, source.options.FS.Remove(source.getPath("ledger", name.String())))
	silent := Client{PeerID: 2, StallTimeout: time.Minute, Get: func(context.Context, ledger.NodeID, string, http.Header) (*http.Response, error) {
		return nil, errors.New("connection refused")
	}}
	require.ErrorIs(t, node.copyChunksAcrossGaps(peer, silent), ErrNoSource, "the silent peer may have the chunk")
	require.Equal(t, name.LastVersion, node.chunks.GetLastDeferredVersion())
}
