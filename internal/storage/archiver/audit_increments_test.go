package archiver

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
)

func TestAttestationRevealsThatTheLastChunkIsMissing(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(8)
	sealed := c.nodes[0].Chunks.ListSealedChunks()
	c.nodes[0].archiveAndPrune()
	_, err := c.auditArchive()
	require.NoError(t, err)
	require.NoError(t, os.Remove(c.getChunkPath(sealed[len(sealed)-1])))
	_, err = c.auditArchive()
	require.ErrorContains(t, err, "attests a chunk")
}

func TestBackupRunRevealsThatTheLastRecordsAreMissing(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(8)
	node := c.nodes[0]
	node.archiveAndPrune()
	require.NoError(t, node.archive.WriteRun(t.Context(), archive.BackupRun{LastVersion: node.Chunks.GetLastID().Version, Number: 1}))
	_, err := c.auditArchive()
	require.ErrorContains(t, err, "a backup reached that version")
}
