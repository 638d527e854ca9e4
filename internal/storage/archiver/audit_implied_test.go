package archiver

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/ledger"
)

// forgeChunk returns a well-formed chunk in which each transaction has another salt.
func (c *testCluster) forgeChunk(name ledger.ChunkName) []byte {
	header, err := c.genesis.ParseChunkHeader(c.readFile(c.getChunkPath(name)), name.FirstVersion)
	require.NoError(c.t, err)
	content, builder := header.AppendEncoding(nil, c.genesis), ledger.NewChunkBuilder(c.genesis, &header)
	for _, frame := range c.frames[name.FirstVersion-1 : name.LastVersion] {
		var record ledger.Record
		require.NoError(c.t, record.DecodeBody(frame[ledger.FrameHeaderBytes:]))
		if record.Kind == ledger.KindTransaction {
			record.Salt ^= 1
		}
		forged := record.AppendFrame(nil)
		require.NoError(c.t, builder.AddFrame(forged))
		content = append(content, forged...)
	}
	return builder.AppendFooter(content)
}

func TestAlteredChunkOfOneVoterIsNotImplied(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(6)
	name, archived := c.nodes[0].Chunks.ListSealedChunks()[1], c.nodes[0].archive
	for _, node := range c.nodes {
		node.archiveAndPrune()
	}
	content := c.forgeChunk(name)
	require.NoError(t, os.Remove(c.getChunkPath(name)))
	for _, id := range c.liveIDs {
		require.NoError(t, os.Remove(c.getObjectPath(archived.GetAttestationName(archive.AttestationKey{LastVersion: name.LastVersion, NodeID: id}))))
	}
	require.NoError(t, archived.WriteInheritedChunk(t.Context(), name, content, []*ledger.Signer{c.nodes[2].options.Signer}))
	for _, lastVersion := range []ledger.Version{0, name.LastVersion} {
		source := archiveaudit.NewSource(t.Context(), archived, c.directory)
		source.LastComparedVersion = lastVersion
		_, err := source.CompareAttestations(c.genesis, 0)
		require.ErrorContains(t, err, "header does not match the term, time and Merkle tree")
	}
}

func TestComparisonNamesASelectedOpenChunk(t *testing.T) {
	c := newTestCluster(t, 8<<20, 100)
	c.commitSigned(30)
	require.NoError(t, c.nodes[0].archiveRecordsAtLag(testMaxLag))
	source := archiveaudit.NewSource(t.Context(), c.nodes[0].archive, c.directory)
	source.LastComparedVersion = 10
	report, err := source.CompareAttestations(c.genesis, 0)
	require.NoError(t, err)
	require.Equal(t, ledger.Version(1), report.FirstOpenVersion)
}
