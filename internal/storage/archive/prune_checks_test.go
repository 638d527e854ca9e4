package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countPruneTransfer prunes with shared checks, and returns the bytes of the objects that the node read in full.
func (n *testNode) countPruneTransfer() (totalBytes int) {
	n.countTransfer()
	n.inspectArchive()
	n.pruner.minSharedCheckBytes, n.pruner.throttle = 0, func(bytes int) error {
		totalBytes += bytes
		return nil
	}
	if err := n.runUntilIdle(n.pruner.pruneChunks); err != nil {
		require.ErrorIs(n.t, err, errNotCurrent)
	}
	return totalBytes
}

func TestMembersShareOnlyARecentReadBeforePruning(t *testing.T) {
	c, name := newCompressingCluster(t)
	first, second, third := c.nodes[0], c.nodes[1], c.nodes[2]
	require.Zero(t, first.countPruneTransfer())
	require.Equal(t, name.FirstVersion, first.Chunks.GetFirstLocalVersion(), "node 1 waits for node 3")
	require.Positive(t, third.countPruneTransfer())
	require.Zero(t, first.countPruneTransfer())
	require.Equal(t, name.LastVersion+1, first.Chunks.GetFirstLocalVersion())

	markers, err := filepath.Glob(c.getObjectPath(first.archive.getName(pruneCheckDirectory, "*")))
	require.NoError(t, err)
	require.Len(t, markers, 1)
	for _, lifetimeCount := range []int{-2, 2} {
		at := time.Now().Add(first.getDelay(lifetimeCount * pruneCheckLifetimePolls))
		require.NoError(t, os.Link(markers[0], c.getObjectPath(first.archive.getPruneCheckName(at, name))))
	}
	require.NoError(t, os.Remove(markers[0]))
	c.flipByte(c.getChunkPath(name), 500_000)
	require.Zero(t, second.countPruneTransfer())
	second.pruner.waitingSince = time.Now().Add(-second.getSlowTransferTime())
	require.Positive(t, second.countPruneTransfer())
	require.Equal(t, name.FirstVersion, second.Chunks.GetFirstLocalVersion())
	require.Len(t, second.GetStatus().Alarms, 1)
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
	report, err := c.nodes[0].archive.NewAuditSource(t.Context(), c.directory).CompareAttestations(c.genesis, 0)
	require.NoError(t, err)
	require.Equal(t, len(sealed), report.Replicas[1].ChunkCount)
}
