package catchup

import (
	"cmp"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

func TestReplacementNeedsAnIntactChunkOfAPeer(t *testing.T) {
	const flushCount = 6
	peer := generateSmallHistory(t, 1, flushCount).newNode(t, flushCount)
	check := ReplacementCheck{NodeID: 2, Peers: []Peer{peer.openSource()}, RequiredIndex: getFlushIndex(flushCount)}
	laggingCheck := check
	laggingCheck.RequiredIndex++
	for kind, suffix := range map[string]string{"open": ".open", "sealed": ".chunk"} {
		chunkPath := peer.listFiles("ledger", suffix)[0]
		name, _ := ledger.ParseChunkName(path.Base(chunkPath))
		require.True(t, check.HasChunkRecords(t.Context(), name.FirstVersion), "an intact %s chunk", kind)
		require.False(t, laggingCheck.HasChunkRecords(t.Context(), name.FirstVersion), "a lagging peer counts")
		peer.flipByte(chunkPath, 1000)
		require.False(t, check.HasChunkRecords(t.Context(), name.FirstVersion), "a damaged %s chunk counts", kind)
	}
}

func TestReplacementAcceptsAChunkThatThePeerHasPruned(t *testing.T) {
	h := generateSmallHistory(t, 1, baseFlushCount+2)
	peer := h.newNode(t, len(h.batches))
	sealed := peer.chunks.ListSealedChunks()
	require.NoError(t, peer.chunks.Prune(sealed[8].FirstVersion))
	check := ReplacementCheck{NodeID: 2, Peers: []Peer{startServer(t, NewHandler(peer.openSource(), func(error) {}))}}
	require.True(t, check.HasChunkRecords(t.Context(), sealed[7].FirstVersion))
}

func TestReplacementNeedsAnIntactBaseOfAPeer(t *testing.T) {
	h := generateSmallHistory(t, 1, baseFlushCount+2)
	peer := h.newNode(t, len(h.batches))
	check := ReplacementCheck{NodeID: 2, Peers: []Peer{startServer(t, NewHandler(peer.openSource(), func(error) {}))}}
	inventory, err := check.Peers[0].GetInventory(t.Context(), check.NodeID)
	require.NoError(t, err)
	table := slices.MaxFunc(inventory.BaseFiles, func(left, right File) int { return cmp.Compare(left.SizeBytes, right.SizeBytes) })
	baseNames, unlistedNames := []string{path.Dir(table.Name)}, []string{snapshot.FormatBaseName(inventory.BaseIndex + 1)}
	var deltaNames []string
	for _, delta := range inventory.selectDeltasAfter(inventory.BaseIndex) {
		deltaNames = append(deltaNames, delta.Name)
	}
	require.True(t, check.HasSnapshotFiles(t.Context(), baseNames), "an intact base")
	require.True(t, check.HasSnapshotFiles(t.Context(), unlistedNames), "an intact base and its deltas")
	peer.flipByte(peer.getPath("snapshots", table.Name), table.SizeBytes/2)
	require.False(t, check.HasSnapshotFiles(t.Context(), baseNames), "a damaged table counts")
	require.False(t, check.HasSnapshotFiles(t.Context(), unlistedNames), "a peer counts without a verified file")
	require.True(t, check.HasSnapshotFiles(t.Context(), deltaNames), "the deltas are intact")
}
