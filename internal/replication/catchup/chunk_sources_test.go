package catchup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// failingArchive counts its streams, each of which ends as a broken connection does.
type failingArchive struct{ openCount int }

func (a *failingArchive) OpenChunk(context.Context, ledger.Version) (io.ReadCloser, error) {
	a.openCount++
	return io.NopCloser(iotest.ErrReader(fmt.Errorf("read object: %w", io.EOF))), nil
}

func TestRepairUsesAnySourceThatHasTheChunk(t *testing.T) {
	h := generateSmallHistory(t, 12, 30)
	source, pruned := h.newNode(t, 30), h.newNode(t, 30)
	holder, prunedPeer := source.openSource(), pruned.openSource()
	require.NoError(t, pruned.chunks.Prune(pruned.chunks.ListSealedChunks()[6].FirstVersion))
	peerArchiveReadCount := 0
	peerArchive := rangePeer{holder, func() error {
		peerArchiveReadCount++
		return nil
	}}
	pruned.chunks.SetArchive(NewPeerChunks(t.Context(), func() []Peer { return []Peer{peerArchive} }))
	repairNode := func(archive ChunkSource, peers ...Peer) error {
		node := h.newNode(t, 30)
		paths := node.listFiles("ledger", ".chunk")
		require.NoError(t, errors.Join(node.options.FS.Remove(paths[1]), node.options.FS.Remove(paths[2])))
		node.flipByte(paths[4], 1000)
		node.openFiles()
		defer node.closeFiles()
		for _, name := range node.chunks.ListSealedChunks() {
			if damage, isDamaged := errors.AsType[*chunkstore.DamageError](node.chunks.VerifyChunk(name.FirstVersion, nil)); isDamaged {
				if err := RepairChunk(t.Context(), node.chunks, damage, ChunkSources{Peers: peers, Archive: archive}, nil); err != nil {
					return err
				}
			}
		}
		require.Equal(t, source.readFiles("ledger", ".chunk"), node.readFiles("ledger", ".chunk"))
		return nil
	}

	failing := &failingArchive{}
	require.NoError(t, repairNode(failing, prunedPeer, holder))
	earlierRelease := struct{ Peer }{holder}
	require.NoError(t, repairNode(failing, prunedPeer, earlierRelease))
	require.Zero(t, failing.openCount+peerArchiveReadCount, "an archive is read although a peer has the file")

	require.NoError(t, repairNode(holder), "the only voter reads its archive")
	require.NoError(t, repairNode(nil, prunedPeer), "a peer serves a pruned chunk")
	require.NoError(t, repairNode(failing, prunedPeer), "a peer can read the archive")
	require.ErrorIs(t, repairNode(failing), ErrNoSource, "a failure of the archive is no local error")
}

func TestRepairInstallsOnlyAuthenticatedChunksFromTheArchive(t *testing.T) {
	node := generateSmallHistory(t, 12, 30).newNode(t, 30)
	for _, path := range node.listFiles("ledger", ".chunk")[:4] {
		require.NoError(t, node.options.FS.Remove(path))
	}
	node.openFiles()
	defer node.closeFiles()
	expectedPaths := node.listFiles("ledger", ".chunk")
	damage, _ := errors.AsType[*chunkstore.DamageError](node.chunks.VerifyChunk(1, nil))
	otherHistory := generateHistory(t, 12, 30, 4096, 5, 700).newNode(t, 30).openSource()
	pruned := generateHistory(t, 12, 30, 4096, 5, 700).newNode(t, 30)
	prunedPeer := pruned.openSource()
	require.NoError(t, pruned.chunks.Prune(pruned.chunks.ListSealedChunks()[6].FirstVersion))
	pruned.chunks.SetArchive(NewPeerChunks(t.Context(), func() []Peer { return []Peer{otherHistory} }))
	err := RepairChunk(t.Context(), node.chunks, damage, ChunkSources{Peers: []Peer{prunedPeer}, Archive: otherHistory}, nil)
	require.Equal(t, expectedPaths, node.listFiles("ledger", ".chunk"), "a chunk of another history is installed")
	require.ErrorIs(t, err, ErrNoSource)
}

func TestRepairFromTheArchiveWaitsForAnUnreadableInode(t *testing.T) {
	h := generateSmallHistory(t, 12, 30)
	node := h.newNode(t, 30)
	node.reopenWithDeviceError(node.listFiles("ledger", ".chunk")[0])
	defer node.closeFiles()
	damage, _ := errors.AsType[*chunkstore.DamageError](node.chunks.VerifyChunk(1, nil))
	err := RepairChunk(t.Context(), node.chunks, damage, ChunkSources{Archive: h.newNode(t, 30).openSource()}, nil)
	require.ErrorIs(t, err, ErrNoSource, "a failed rename would close the replica")
}

func TestPeersSupplyTheEndOfAMissingRangeWithoutAnArchive(t *testing.T) {
	h := generateSmallHistory(t, 12, 30)
	source, pruned, node := h.newNode(t, 30), h.newNode(t, 30), h.newNode(t, 30)
	holder, prunedPeer := source.openSource(), pruned.openSource()
	names := pruned.chunks.ListSealedChunks()
	require.NoError(t, pruned.chunks.Prune(names[3].FirstVersion))
	paths := node.listFiles("ledger", ".chunk")
	for _, path := range paths[1:6] {
		require.NoError(t, node.options.FS.Remove(path))
	}
	node.openFiles()
	defer node.closeFiles()
	damage, _ := errors.AsType[*chunkstore.DamageError](node.chunks.VerifyChunk(names[1].FirstVersion, nil))
	failing := &failingArchive{}
	for _, isSplitExpected := range []bool{true, false} {
		isSplit, err := RepairHeldSuffix(t.Context(), node.chunks, damage, ChunkSources{Peers: []Peer{prunedPeer}, Archive: failing}, nil)
		require.NoError(t, err)
		require.Equal(t, slices.Concat(paths[:1], paths[3:]), node.listFiles("ledger", ".chunk"), "the files of the peer are not copied")
		require.Equal(t, isSplitExpected, isSplit)
	}
	err := RepairChunk(t.Context(), node.chunks, damage, ChunkSources{Peers: []Peer{prunedPeer}, Archive: failing, OmitsArchive: true}, nil)
	require.Zero(t, failing.openCount, "the pass for the files of the peers reads the archive")
	require.ErrorIs(t, err, ErrNoSource)

	require.NoError(t, RepairChunk(t.Context(), node.chunks, damage, ChunkSources{Peers: []Peer{prunedPeer}, Archive: holder}, nil))
	require.Equal(t, names, node.chunks.ListSealedChunks())
	require.Equal(t, source.readFiles("ledger", ".chunk"), node.readFiles("ledger", ".chunk"))
}
