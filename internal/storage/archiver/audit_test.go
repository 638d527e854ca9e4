package archiver

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
)

func TestAuditNamesForeignFile(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(2)
	node := c.nodes[0]
	name := node.Chunks.ListSealedChunks()[0]
	node.archiveAndPrune()
	path := filepath.Join(filepath.Dir(c.getChunkPath(name)), "foreign.txt")
	require.NoError(t, os.WriteFile(path, nil, 0o600))

	chunks := archiveaudit.NewSource(t.Context(), node.archive, c.directory)
	_, err := chunks.ListChunks(0)
	require.NoError(t, err, "a restore ignores the file")
	chunks.RejectsForeignFiles = true
	_, verifyErr := audit.Source{Archive: chunks}.Verify(t.Context(), audit.VerifyOptions{Genesis: c.genesis})
	_, compareErr := chunks.CompareAttestations(c.genesis, 0)
	for _, err := range []error{verifyErr, compareErr} {
		var failure *audit.CheckError
		require.ErrorAs(t, err, &failure)
		require.NotErrorIs(t, err, audit.ErrArchiveUnreadable)
		require.Equal(t, path, failure.File)
	}
}
