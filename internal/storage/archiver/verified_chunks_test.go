package archiver

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
)

func TestEarlierReadCountsOnlyForAnUnchangedObject(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(4)
	node := c.nodes[0]
	sealed := node.Chunks.ListSealedChunks()
	node.archiveAndPrune()
	versions, earlier := chunkstore.VersionRange{First: 1, Last: sealed[1].LastVersion}, new(VerifiedChunks)
	require.NoError(t, node.VerifyVersions(t.Context(), node.Replica, versions, earlier))
	c.bucket.shouldFail = func() bool { return true }
	require.NoError(t, node.VerifyVersions(t.Context(), node.Replica, versions, earlier), "unchanged objects are read again")
	c.bucket.shouldFail = nil

	// The damaged copy has the size and the modification time of the original.
	path := c.getChunkPath(sealed[0])
	original, err := os.Stat(path)
	require.NoError(t, err)
	content := c.readFile(path)
	content[len(content)/2] ^= 0xff
	copyPath := path + ".copy"
	require.NoError(t, errors.Join(os.WriteFile(copyPath, content, 0o600), os.Chtimes(copyPath, original.ModTime(), original.ModTime()), os.Rename(copyPath, path)))
	require.ErrorIs(t, node.VerifyVersions(t.Context(), node.Replica, versions, earlier), archive.ErrDamaged, "an exchanged object counts as verified")
}
