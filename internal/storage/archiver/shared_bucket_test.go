package archiver

import (
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

func TestChunksWithoutAttestationsAreAnArchiveButAreNotShared(t *testing.T) {
	c := newTestCluster(t, 4096, 100)
	c.commitSnapshots(20)
	node := c.nodes[0]
	requireAttestedEnd := func(expected ledger.Version) {
		t.Helper()
		actual, err := node.archive.FindAttestedEnd(t.Context(), 1, math.MaxUint64)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.NoError(t, node.runUntilIdle(node.uploader.uploadChunks))
	first, _ := node.Chunks.FindSealedChunk(1)
	second, _ := node.Chunks.FindSealedChunk(first.LastVersion + 1)
	require.FileExists(t, c.getChunkPath(second))
	isArchive, err := node.archive.IsWrittenByNodes(t.Context())
	require.NoError(t, err)
	require.True(t, isArchive)
	requireAttestedEnd(0)

	require.NoError(t, node.runUntilIdle(node.archiveChunks))
	last := node.getProgress().ArchivedVersion
	require.Greater(t, last, second.LastVersion)
	requireAttestedEnd(last)
	require.NoError(t, os.Remove(c.getObjectPath(node.archive.GetAttestationName(archive.AttestationKey{LastVersion: second.LastVersion, NodeID: 1}))))
	requireAttestedEnd(first.LastVersion)
}
