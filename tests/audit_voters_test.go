//go:build process

package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestAuditCompareFailsIfAVoterHasNotAttested(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	c, _ := startArchivingCluster(t, location)
	stopped := c.Nodes[2]
	require.NoError(t, stopped.Kill())
	archivedVersion := c.getArchiveStatus(c.Nodes[0]).ArchivedVersion
	waitUntil(c.ctx, t, "more chunks are archived", func() bool {
		c.writeKeys(1)
		return c.getArchiveStatus(c.Nodes[0]).ArchivedVersion > archivedVersion+20
	})
	arguments := []string{"audit", "compare", "--archive", location, "--trust", c.TrustPath}
	output := runWithInput(c.ctx, t, 1, nil, arguments...)
	require.Contains(t, output, "voter 3 has not attested")
	require.NotContains(t, output, "ok:")
	require.NotRegexp(t, "voter [12] has not", output)
	require.Regexp(t, `^{"ok":false,.*"missing":\[{"node_id":3,`, runWithInput(c.ctx, t, 1, nil, append(arguments, "--json")...))
	require.Contains(t, runCommand(c.ctx, t, append(arguments, "--allow-missing-attestations")...), "voter 3 has not attested")
}

func TestAuditCompareExcusesAStoppedVoterOnlyOnceItIsRemoved(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, ChunkSizeBytes: 4 << 10, Archive: config.ArchiveOptions{Location: t.TempDir()}})
	writer := newClient(t, cluster.GetEndpoints()[:2]...)
	archiveChunks := func() {
		result, err := writer.Put(ctx, "key", make([]byte, 3000))
		require.NoError(t, err)
		waitUntil(ctx, t, "nodes 1 and 2 have attested the write", func() bool {
			_, err := writer.Put(ctx, "key", make([]byte, 3000))
			require.NoError(t, err)
			return min(getStatus(ctx, t, cluster.Nodes[0]).Archive.ArchivedVersion, getStatus(ctx, t, cluster.Nodes[1]).Archive.ArchivedVersion) >= result.TransactionID.Version
		})
	}
	genesis, err := config.LoadGenesis(cluster.GetConfigDirectory())
	require.NoError(t, err)
	nodeConfig, err := config.Load(config.GetConfigPath(cluster.GetConfigDirectory(), 1))
	require.NoError(t, err)
	bucket, err := nodeConfig.OpenArchive()
	require.NoError(t, err)
	countGaps := func() (missingCount, removedCount int) {
		source := archiveaudit.NewSource(ctx, archive.NewWithAncestors(bucket, genesis), "")
		report, err := source.CompareAttestations(genesis, 0)
		require.NoError(t, err)
		for _, gap := range report.Missing {
			if gap.NodeID == 3 {
				missingCount++
			}
		}
		return missingCount, len(report.Removed)
	}
	killNodes(t, cluster.Nodes[2])
	archiveChunks()
	missingCount, removedCount := countGaps()
	require.Equal(t, []int{1, 0}, []int{missingCount, removedCount}, "a voter that was never removed is excused")

	waitUntil(ctx, t, "node 3 is removed", func() bool {
		_, err := writer.RemoveMemberWithLostDisk(ctx, 3)
		return err == nil
	})
	archiveChunks()
	missingCount, removedCount = countGaps()
	require.Equal(t, []int{0, 1}, []int{missingCount, removedCount})
}
