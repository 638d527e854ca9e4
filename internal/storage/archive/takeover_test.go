package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuccessorDoesNotRepeatPacedUploads(t *testing.T) {
	c := newTestCluster(t, 4096, 100)
	first, second := c.nodes[0], c.nodes[1]
	sealChunk := func() {
		for count := first.Chunks.CountSealedChunks(); first.Chunks.CountSealedChunks() == count; {
			c.commitSigned(1)
			for _, node := range c.nodes[:2] {
				require.NoError(t, node.archiveRecordsAtLag(testMaxLag/4))
				require.NoError(t, node.Chunks.Sync())
			}
		}
	}
	sealChunk()
	second.uploader.waitingSince = time.Now().Add(-testMaxLag)
	require.Zero(t, second.countTransfer())

	c.commitSigned(1)
	second.lag.requireVersion(second.Chunks.GetLastID().Version, time.Now().Add(-testMaxLag*6/10))
	require.Positive(t, second.countTransfer())
	sealChunk()
	require.Positive(t, second.countTransfer())

	first.countTransfer()
	sealChunk()
	require.Zero(t, second.countTransfer())
}
