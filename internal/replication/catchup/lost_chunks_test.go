package catchup

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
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
		require.NoError(t, Run(t.Context(), node.getOptions(peer, peer)), "lost chunks %v", lostIndexes)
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
	node := h.newNode(t, 0)
	require.ErrorIs(t, Run(t.Context(), node.getOptions(peer, silent)), ErrNoSource, "the silent peer may have the chunk")
	require.NoError(t, Run(t.Context(), node.getOptions(peer)))
}

func TestNewReplicaSkipsNoDamagedChunk(t *testing.T) {
	h, source, peer := newDeferringFixture(t)
	source.flipByte(source.getPath("ledger", source.chunks.ListSealedChunks()[4].String()), 1000)
	require.ErrorIs(t, Run(t.Context(), h.newNode(t, 0).getOptions(peer)), ErrNoSource, "the damaged file has intact records")
}

// fixedHolder answers every query with holding.
type fixedHolder struct {
	Peer
	holding chunkstore.Holding
}

func (h fixedHolder) OpenHolding(_ context.Context, query HoldingQuery) (io.ReadCloser, error) {
	h.holding.LastExaminedVersion = query.Versions.Last
	encoding, err := json.Marshal(h.holding)
	return newMemoryStream(encoding), err
}

func TestOnlyVersionsThatEveryPeerReportsAbsentAreSkipped(t *testing.T) {
	lacking := fixedHolder{holding: chunkstore.Holding{FirstVersion: 1, MissingStartVersion: 10, ChunkEndVersion: 49}}
	for name, test := range map[string]struct {
		holding  chunkstore.Holding
		expected chunkstore.VersionRange
	}{
		"shorter run": {chunkstore.Holding{FirstVersion: 1, MissingStartVersion: 20, ChunkEndVersion: 29}, chunkstore.VersionRange{First: 20, Last: 29}},
		"deferred":    {chunkstore.Holding{FirstVersion: 40, IsDeferred: true}, chunkstore.VersionRange{First: 10, Last: 39}},
		"pruned":      {holding: chunkstore.Holding{FirstVersion: 40}},
		"unsealed":    {holding: chunkstore.Holding{FirstVersion: 1, Verified: []chunkstore.VersionRange{{First: 20, Last: 25}}}},
		"detached":    {holding: chunkstore.Holding{FirstVersion: 60, IsDeferred: true, Detached: []chunkstore.VersionRange{{First: 30, Last: 39}}}},

		"possibly detached": {holding: chunkstore.Holding{FirstVersion: 60, IsDeferred: true, PossiblyDetached: []chunkstore.VersionRange{{First: 30, Last: 39}}}},
	} {
		holders, missing, err := findFileHolders(t.Context(), []Peer{lacking, fixedHolder{holding: test.holding}}, 20)
		require.Empty(t, holders, name)
		if test.expected.First == 0 {
			require.ErrorIs(t, err, ErrNoSource, "a copy may exist: %s", name)
		} else {
			require.NoError(t, err, name)
			require.Equal(t, test.expected, missing, name)
		}
	}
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
