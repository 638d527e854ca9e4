package archiver

import (
	"bytes"
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/storage/chunkzip"
	"hubbard.example/ledgerkv/ledger"
)

// newCompressingCluster returns a cluster that has archived all chunks but the returned one, which is large enough to have several segments.
func newCompressingCluster(t *testing.T) (*testCluster, ledger.ChunkName) {
	t.Parallel()
	c := newTestCluster(t, 1<<20, 1)
	c.commitSigned(archive.FirstRangeVersion * (testSnapshotInterval - 1) / testSnapshotInterval)
	c.maxValueBytes = 4000
	sealChunk := func() (name ledger.ChunkName) {
		for version := ledger.Version(len(c.frames)); !name.IsSealed() || name.LastVersion > c.nodes[0].GetCheckpointVersion(); {
			c.commitSigned(20)
			for _, node := range c.nodes {
				require.NoError(t, node.Chunks.Sync())
			}
			name, _ = c.nodes[0].Chunks.FindSealedChunk(version)
		}
		return name
	}
	sealChunk()
	for _, node := range c.nodes {
		node.archiveAndPrune()
	}
	return c, sealChunk()
}

func (c *testCluster) readFile(path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	return content
}

// countTransfer returns the bytes that the node reads and writes to archive and attest the pending chunks.
func (n *testNode) countTransfer() (totalBytes int) {
	n.attester.throttle = pacing.Throttle(func(bytes int) error {
		totalBytes += bytes
		return nil
	}).SerializeCalls()
	n.options.NewThrottle = func(context.Context, Transfer) pacing.Throttle { return n.attester.throttle }
	require.NoError(n.t, n.runUntilIdle(n.archiveChunks))
	return totalBytes
}

func TestEncodingsOfOneChunkAreInterchangeable(t *testing.T) {
	c, name := newCompressingCluster(t)
	var content bytes.Buffer
	require.NoError(t, c.nodes[0].Chunks.CopyVerifiedChunk(name.FirstVersion, &content, nil))
	uploaderBytes, path := c.nodes[0].countTransfer(), c.getChunkPath(name)
	stored := c.readFile(path)
	require.True(t, chunkzip.IsCompressed(stored))
	require.Equal(t, content.Len()+2*len(stored), uploaderBytes)
	require.Equal(t, content.Len(), c.nodes[1].countTransfer())

	require.NoError(t, c.nodes[0].archiveRecordsAtLag(testMaxLag))
	require.True(t, chunkzip.IsCompressed(c.readFile(c.getObjectPath(c.nodes[0].archive.GetIncrementName(c.listIncrements()[0])))))
	c.nodes[0].archiveAndPrune()
	c.requireArchiveComplete()
	_, err := c.nodes[0].Chunks.ReadFrames(name.FirstVersion, 1)
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(path, content.Bytes(), 0o600))
	for _, node := range c.nodes {
		node.archiveAndPrune()
		c.requireAllFrames(node)
		require.Empty(t, node.GetStatus().Alarms)
		require.Equal(t, name.LastVersion+1, node.Chunks.GetFirstLocalVersion())
	}
}

func TestDamagedSegmentIsNeitherAttestedNorPruned(t *testing.T) {
	c, name := newCompressingCluster(t)
	c.nodes[0].countTransfer()
	c.flipByte(c.getChunkPath(name), 500_000)

	// The node relies on the uploader's read, until it prunes.
	follower := c.nodes[1]
	follower.archiveAndPrune()
	require.Equal(t, name.FirstVersion, follower.Chunks.GetFirstLocalVersion())
	follower.restartArchiver()
	follower.countTransfer()
	require.Len(t, follower.GetStatus().Alarms, 1)

	_, err := c.auditArchive()
	require.ErrorIs(t, err, chunkzip.ErrCorrupt)
	require.NotErrorIs(t, err, audit.ErrArchiveUnreadable)
	object, err := archiveaudit.NewSource(t.Context(), follower.archive, "").OpenChunk(name)
	require.NoError(t, err)
	salvaged, err := archive.SalvageContent(object, 1)
	require.ErrorIs(t, err, archive.ErrDamaged)
	require.Len(t, salvaged, int(object.Size())-1)
	require.True(t, bytes.Contains(salvaged, c.frames[name.LastVersion-1]))

	// The same damage before any member's read.
	for _, id := range c.liveIDs {
		require.NoError(t, c.bucket.DeleteObject(t.Context(), follower.archive.GetAttestationName(archive.AttestationKey{LastVersion: name.LastVersion, NodeID: id})))
	}
	require.ErrorIs(t, c.nodes[0].attester.archiveChunk(t.Context(), name), archive.ErrDamaged)
	c.nodes[2].countTransfer()
	require.Equal(t, name.FirstVersion-1, c.nodes[2].GetStatus().ArchivedVersion, "a damaged object counts as archived")
}

func TestLargeChunkOfTheFirstVersionsIsCompressed(t *testing.T) {
	c := newTestCluster(t, archive.MinLargeChunkBytes, 1)
	for index := range 10 {
		c.appendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{{Key: []byte{byte('a' + index)}, Value: make([]byte, 1<<20)}}})
	}
	c.commitSigned(1)
	node := c.nodes[0]
	require.NoError(t, node.Chunks.Sync())
	name := node.Chunks.ListSealedChunks()[0]
	node.archiveAndPrune()
	require.Less(t, len(c.readFile(c.getChunkPath(name))), 1<<20)
	require.FileExists(t, c.getObjectPath(node.archive.GetObjectName(archive.LayoutMarkerName)))
	require.Empty(t, node.GetStatus().Alarms)
	require.Equal(t, name.LastVersion+1, node.Chunks.GetFirstLocalVersion())
	c.requireAllFrames(node)
}
