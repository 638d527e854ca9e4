package archiver

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// The nodes of a testCluster hash no chunk as they write it, so each is like one that has restarted.
func TestArchivedCopyIsComparedWithoutTheLocalRecords(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(8)
	node := c.nodes[0]
	require.NoError(t, node.runUntilIdle(node.archiveChunks))
	for _, name := range node.Chunks.ListSealedChunks() {
		content := chunkstore.NewAttestationWriter()
		require.NoError(t, node.Chunks.CopyVerifiedChunk(name.FirstVersion, content, nil))
		require.NoError(t, node.pruner.compareWithoutLocalRead(t.Context(), content.BuildAttestation(name)))
	}
}

// No Merkle tree covers the time in a header, and the record that it repeats is pruned.
func TestChunkIsNotPrunedBesideAnAttestedObjectWithAnotherHeader(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(8)
	node := c.nodes[0]
	name := node.Chunks.ListSealedChunks()[1]
	require.NoError(t, node.runUntilIdle(node.archiveChunks))
	node.inspectArchive()
	require.NoError(t, node.Chunks.Prune(name.FirstVersion))
	stored := c.readFile(c.getChunkPath(name))
	header, _, err := ledger.ParseChunkHeader(stored)
	require.NoError(t, err)
	header.PreviousTime--
	altered := node.Chunks.EncodeChunkHeader(&header)
	altered = append(altered, stored[len(altered):]...)
	require.NoError(t, node.Chunks.AuthenticateCopy(name, bytes.NewReader(altered)))
	content := chunkstore.NewAttestationWriter()
	_, err = content.Write(altered)
	require.NoError(t, err)
	attestationPath := c.getObjectPath(node.archive.GetAttestationName(archive.AttestationKey{LastVersion: name.LastVersion, NodeID: 1}))
	require.NoError(t, os.WriteFile(c.getChunkPath(name), altered, 0o600))
	require.NoError(t, os.WriteFile(attestationPath, node.options.Signer.SignAttestation(content.BuildAttestation(name)), 0o600))

	require.NoError(t, node.runUntilIdle(node.pruner.pruneChunks))
	require.Equal(t, name.FirstVersion, node.Chunks.GetFirstLocalVersion(), "first local version beside another header")
	node.requireAlarm("does not match its local chunk")
}
