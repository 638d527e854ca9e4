package archiver

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

func TestArchiverSuppliesOnlyAttestedChunksForARepair(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(5)
	node := c.nodes[0]
	name := node.Chunks.ListSealedChunks()[1]
	readChunk := func(first ledger.Version) ([]byte, error) {
		stream, err := node.OpenChunk(t.Context(), first)
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		return io.ReadAll(stream)
	}
	_, err := readChunk(name.FirstVersion)
	require.Error(t, err)
	require.Empty(t, node.GetStatus().Alarms, "the chunk is not archived yet")

	require.NoError(t, node.runUntilIdle(node.archiveChunks))
	content, err := readChunk(name.FirstVersion)
	require.NoError(t, err)
	require.NoError(t, node.Chunks.ReplaceChunk(name.FirstVersion, bytes.NewReader(content)))

	_, err = c.nodes[1].OpenChunk(t.Context(), name.FirstVersion)
	require.NoError(t, err, "a node may need the chunk before its first check of the location")

	c.commitSnapshots(3)
	sealed := node.Chunks.ListSealedChunks()
	_, err = readChunk(sealed[len(sealed)-1].FirstVersion)
	require.ErrorContains(t, err, "find version")
	require.Empty(t, node.GetStatus().Alarms, "the location has matched, and the chunk is not archived yet")

	c.flipByte(c.getChunkPath(name), 2000)
	_, err = readChunk(name.FirstVersion)
	require.ErrorIs(t, err, archive.ErrDamaged, "the content differs from the attestation")
}
