//go:build process

package tests

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestUpgradeFromVersion2ReleaseUnderLoad(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{
		Binary: getVersion2Binary(t), NodeCount: 3, UseTLS: true, ChunkSizeBytes: 4 << 10, SnapshotInterval: 40, Archive: config.ArchiveOptions{Location: t.TempDir()},
	})
	stopCounters := startCounters(ctx, t, c)
	replaceBinaries(ctx, t, c, binaryPath, c.Nodes[0])
	runEachAsLeader(ctx, t, c)
	requireArchiveProgress(ctx, t, c)

	// This build recovers the unfinished files of the released one.
	c.Nodes[1].SetBinary(binaryPath)
	require.NoError(t, errors.Join(c.Nodes[1].Kill(), c.Nodes[1].Start(), c.WaitUntilReady(ctx)))
	runEachAsLeader(ctx, t, c)

	replaceBinaries(ctx, t, c, binaryPath, c.Nodes[2])
	runEachAsLeader(ctx, t, c)
	requireArchiveProgress(ctx, t, c)
	stopCounters()
	waitUntilFilesAreEqual(ctx, t, c)
	stopAndAudit(ctx, t, c)
	requireNoLogMessage(t, c, incompatibilityMessages+"|repair")
}

func TestUpgradeFromVersion2ReleaseRebuildsNodeBetweenBuilds(t *testing.T) {
	t.Parallel()
	for name, isTargetOld := range map[string]bool{"from new to old": true, "from old to new": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStorageClusterWithOptions(t, localcluster.Options{Binary: getVersion2Binary(t)})
			upgraded := c.Nodes[2:]
			if isTargetOld {
				upgraded = c.Nodes[:2]
			}
			replaceBinaries(c.ctx, t, c.Cluster, binaryPath, upgraded...)
			c.writeKeys(baseWriteCount)
			c.trimWALs(c.Nodes[:2]...)
			forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill, (*localcluster.Node).WipeDisk, (*localcluster.Node).Start)
			c.waitForMetric(formatRepairSeries("catch_up"))
			c.requireRecovery()
			requireNoLogMessage(t, c.Cluster, "dropped a message|rebuilt|not serving")
		})
	}
}
