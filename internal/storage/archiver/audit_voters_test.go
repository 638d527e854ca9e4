package archiver

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/ledger"
)

func TestComparisonNamesEachRangeThatAVoterHasNotAttested(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(8)
	sealed := c.nodes[0].Chunks.ListSealedChunks()
	c.nodes[0].archiveAndPrune()
	c.nodes[1].archiveAndPrune()
	archived := c.nodes[0].archive
	for _, index := range []int{1, 2, 4} {
		require.NoError(t, os.Remove(filepath.Join(c.directory, archived.GetAttestationName(archive.AttestationKey{LastVersion: sealed[index].LastVersion, NodeID: 2}))))
	}
	newRange := func(id ledger.NodeID, first, last int) archiveaudit.AttestedRange {
		return archiveaudit.AttestedRange{NodeID: id, ChunkCount: last - first + 1, FirstVersion: sealed[first].FirstVersion, LastVersion: sealed[last].LastVersion}
	}
	source := archiveaudit.NewSource(t.Context(), archived, c.directory)
	report, err := source.CompareAttestations(c.genesis, 0)
	require.NoError(t, err)
	require.Equal(t, []archiveaudit.AttestedRange{newRange(3, 0, len(sealed)-1)}, report.Missing)
	require.Equal(t, []archiveaudit.AttestedRange{newRange(2, 1, 2), newRange(2, 4, 4)}, report.Implied)

	// The comparison waits for node 3, which attests only after it has begun.
	source.AttestationTimeout = time.Minute
	attested := make(chan struct{})
	time.AfterFunc(archiveaudit.AttestationPollInterval, func() {
		defer close(attested)
		c.nodes[2].archiveAndPrune()
	})
	report, err = source.CompareAttestations(c.genesis, sealed[5].FirstVersion)
	<-attested
	require.NoError(t, err)
	require.Empty(t, report.Missing)
	require.Equal(t, newRange(3, 5, len(sealed)-1), report.Replicas[2])
}
