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
