package archiver

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

func TestEachMemberReadsAChunkBeforeItPrunesIt(t *testing.T) {
	c, name := newCompressingCluster(t)
	for _, node := range c.nodes {
		node.countTransfer()
	}
	first, third := c.nodes[0], c.nodes[2]
	third.archiveAndPrune()
	require.Equal(t, name.LastVersion+1, third.Chunks.GetFirstLocalVersion())
	c.flipByte(c.getChunkPath(name), 500_000)
	first.archiveAndPrune()
	require.Equal(t, name.FirstVersion, first.Chunks.GetFirstLocalVersion(), "the last intact copy is pruned")
	require.Len(t, first.GetStatus().Alarms, 1)
}

func TestChunkThatWasHashedWhileWrittenIsNotReadAgain(t *testing.T) {
	c := newTestCluster(t, 1<<20, 60_000)
	c.nodes[1].Chunks.EnableAttestations()
	c.commitSnapshots(14)
	sealed := c.nodes[0].Chunks.ListSealedChunks()
	require.Greater(t, len(sealed), 2)
	c.nodes[0].countTransfer()
	savedBytes := 0
	for _, name := range sealed[1:] {
		savedBytes += len(c.readFile(c.getChunkPath(name)))
	}
	require.Equal(t, savedBytes, c.nodes[2].countTransfer()-c.nodes[1].countTransfer())
	report, err := archiveaudit.NewSource(t.Context(), c.nodes[0].archive, c.directory).CompareAttestations(c.genesis, 0)
	require.NoError(t, err)
	require.Equal(t, len(sealed), report.Replicas[1].ChunkCount)
}

func TestDetachedChunkOfAnAcceptedLossIsKeptWithoutAnAlarm(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(4)
	stale := c.nodes[2]
	c.nodes = c.nodes[:2]
	c.commitSnapshots(4)
	lost := c.nodes[0].Chunks.ListSealedChunks()[0]
	c.nodes[0].archiveAndPrune()
	start, err := c.nodes[0].Chunks.ReadChunkHeader(1)
	require.NoError(t, errors.Join(err, stale.Chunks.DeferChunksBefore(&start, true), stale.Chunks.EndDeferral(), os.Remove(c.getChunkPath(lost))))
	stale.options.AcceptedLossVersion = lost.LastVersion
	stale.restartArchiver()
	stale.archiveAndPrune()
	remaining, err := stale.Chunks.ListDetachedChunks()
	require.NoError(t, err)
	require.Len(t, remaining, 1)
	require.Empty(t, stale.GetStatus().Alarms)
}

func TestDetachedDamagedFileIsKeptUnlessItsArchivedChunkIsIntact(t *testing.T) {
	for _, expectedCount := range []int{0, 1} {
		c := newTestCluster(t, 4096, 600)
		c.commitSnapshots(4)
		stale := c.nodes[2]
		c.nodes = c.nodes[:2]
		c.commitSnapshots(4)
		first := c.nodes[0].Chunks.ListSealedChunks()[0]
		c.nodes[0].archiveAndPrune()
		start, err := c.nodes[0].Chunks.ReadChunkHeader(1)
		require.NoError(t, errors.Join(err, stale.Chunks.DeferChunksBefore(&start, true), stale.Chunks.EndDeferral(), stale.Chunks.RemoveDetachedChunk(first)))
		require.NoError(t, durable.ReplaceFile(stale.options.FS, stale.Chunks.GetDetachedPath(first)+".damaged", []byte("damaged")))
		if expectedCount > 0 {
			c.flipByte(c.getChunkPath(first), 100)
		}
		stale.archiveAndPrune()
		remaining, err := stale.Chunks.ListDetachedDamagedFiles()
		require.NoError(t, err)
		require.Len(t, remaining, expectedCount, "remaining damaged files")
	}
}

func TestDetachedDamagedFileIsKeptIfItsArchivedChunkHasAnotherHistory(t *testing.T) {
	c, other := newTestCluster(t, 4096, 600), newTestCluster(t, 4096, 600)
	stale := c.nodes[2]
	commitSealed := func(history *testCluster) {
		history.commitSigned(60)
		for _, node := range history.nodes {
			require.NoError(t, node.Chunks.Sync())
		}
		history.commitSigned(1)
	}
	// Values of equal length give both histories the same chunk boundaries.
	for value, history := range map[string]*testCluster{"a": c, "b": other} {
		history.appendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{{Key: []byte("key"), Value: []byte(value)}}})
		commitSealed(history)
		history.nodes = history.nodes[:2]
		commitSealed(history)
	}
	first := c.nodes[0].Chunks.ListSealedChunks()[0]
	require.NoError(t, errors.Join(c.nodes[0].runUntilIdle(c.nodes[0].archiveChunks), other.nodes[0].runUntilIdle(other.nodes[0].archiveChunks)))
	start, err := c.nodes[0].Chunks.ReadChunkHeader(c.nodes[0].Chunks.GetLastSealedVersion() + 1)
	require.NoError(t, errors.Join(err, stale.Chunks.DeferChunksBefore(&start, true), stale.Chunks.EndDeferral(), stale.Chunks.RemoveDetachedChunk(first)))
	require.NoError(t, durable.ReplaceFile(stale.options.FS, stale.Chunks.GetDetachedPath(first)+".damaged", []byte("damaged")))
	attestationName := stale.archive.GetAttestationName(archive.AttestationKey{LastVersion: first.LastVersion, NodeID: 1})
	require.NoError(t, os.WriteFile(c.getChunkPath(first), other.readFile(other.getChunkPath(first)), 0o600))
	require.NoError(t, os.WriteFile(c.getObjectPath(attestationName), other.readFile(other.getObjectPath(attestationName)), 0o600))

	stale.pruner.removeDetachedDamagedFiles(t.Context())
	remaining, err := stale.Chunks.ListDetachedDamagedFiles()
	require.NoError(t, err)
	require.Len(t, remaining, 1, "damaged files that remain beside another history")
}

func TestChunkIsNotPrunedOnAnOwnAttestationOfOtherContent(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(8)
	node := c.nodes[0]
	first := node.Chunks.ListSealedChunks()[0]
	require.NoError(t, node.runUntilIdle(node.archiveChunks))
	node.inspectArchive()
	// The same key signs other content under the same name, as in another history.
	c.flipByte(c.getChunkPath(first), 1000)
	content := chunkstore.NewAttestationWriter()
	_, err := content.Write(c.readFile(c.getChunkPath(first)))
	require.NoError(t, err)
	attestationPath := c.getObjectPath(node.archive.GetAttestationName(archive.AttestationKey{LastVersion: first.LastVersion, NodeID: 1}))
	require.NoError(t, os.WriteFile(attestationPath, node.options.Signer.SignAttestation(content.BuildAttestation(first)), 0o600))

	require.NoError(t, node.runUntilIdle(node.pruner.pruneChunks))
	require.Equal(t, first.FirstVersion, node.Chunks.GetFirstLocalVersion(), "first local version beside other attested content")
	node.requireAlarm("does not match its local chunk")
}

func TestDamagedChunkIsPrunedOnlyIfItsArchivedCopyIsAuthentic(t *testing.T) {
	for _, hasOtherHistory := range []bool{false, true} {
		c, other := newTestCluster(t, 4096, 600), newTestCluster(t, 4096, 600)
		// Values of equal length give both histories the same chunk boundaries.
		for value, history := range map[string]*testCluster{"a": c, "b": other} {
			history.appendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{{Key: []byte("key"), Value: []byte(value)}}})
			history.commitSigned(120)
			require.NoError(t, history.nodes[0].Chunks.Sync())
			history.commitSigned(1)
			require.NoError(t, history.nodes[0].runUntilIdle(history.nodes[0].archiveChunks))
		}
		node := c.nodes[0]
		node.inspectArchive()
		first := node.Chunks.ListSealedChunks()[0]
		if hasOtherHistory {
			attestationName := node.archive.GetAttestationName(archive.AttestationKey{LastVersion: first.LastVersion, NodeID: 1})
			require.NoError(t, os.WriteFile(c.getChunkPath(first), other.readFile(other.getChunkPath(first)), 0o600))
			require.NoError(t, os.WriteFile(c.getObjectPath(attestationName), other.readFile(other.getObjectPath(attestationName)), 0o600))
		}
		node.destroyLocalChunk(first, true)

		require.NoError(t, node.runUntilIdle(node.pruner.pruneChunks))
		require.Equal(t, hasOtherHistory, node.Chunks.GetFirstLocalVersion() == first.FirstVersion, "retention of the damaged chunk")
		if hasOtherHistory {
			node.requireAlarm("Merkle tree")
		}
	}
}
