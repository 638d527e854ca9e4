package tests

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// incompatibilityMessages are logged by a node that cannot read a peer's message or its own files.
const incompatibilityMessages = "dropped a message|damage|rebuilt|not serving"

func TestUpgradeUnderLoadCanGoBackUntilFinalized(t *testing.T) {
	t.Parallel()
	oldBinary := getOldBinary(t)
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{
		Binary: oldBinary, NodeCount: 3, UseTLS: true, ChunkSizeBytes: 4 << 10, SnapshotInterval: 40, Archive: config.ArchiveOptions{Location: t.TempDir()},
	})
	stopCounters := startCounters(ctx, t, c)
	// Each node leads, seals chunks and takes a snapshot beside the other build.
	runEachAsLeader := func() {
		for _, node := range c.Nodes {
			admin := connectToCluster(t, c.GetClientOptions())
			waitUntil(ctx, t, "the node leads", func() bool {
				_, err := admin.TransferLeadership(ctx, node.ID)
				return err == nil
			})
			version := getStatus(ctx, t, node).Committed.Version + 50
			waitUntil(ctx, t, "a later version is signed", func() bool { return getStatus(ctx, t, node).CheckpointVersion > version })
		}
	}
	replaceBinaries(ctx, t, c, binaryPath, c.Nodes[:2]...)
	runEachAsLeader()
	require.Contains(t, runUpgradeCommand(ctx, t, c, 0, "status"), "An upgrade is in progress")
	require.Contains(t, runUpgradeCommand(ctx, t, c, 1, "finalize"), "node 3 runs ledgerkv 0.1.0")

	replaceBinaries(ctx, t, c, binaryPath, c.Nodes[2])
	runEachAsLeader()
	require.Contains(t, runUpgradeCommand(ctx, t, c, 0, "status"), "The cluster version is 1. A finalize step is pending")
	require.Contains(t, runUpgradeCommand(ctx, t, c, 0, "finalize", "--dry-run"), "ready")
	replaceBinaries(ctx, t, c, oldBinary, c.Nodes...)
	requireArchiveProgress(ctx, t, c)
	output, err := exec.CommandContext(ctx, oldBinary, "audit", "verify", "--archive", c.Archive.Location.String(), "--trust", c.TrustPath, "--allow-unsigned").CombinedOutput()
	require.NoError(t, err, "%s", output)

	replaceBinaries(ctx, t, c, binaryPath, c.Nodes...)
	requireArchiveProgress(ctx, t, c)
	stopCounters()
	waitUntilFilesAreEqual(ctx, t, c)
	stopAndAudit(ctx, t, c)
	requireNoLogMessage(t, c, incompatibilityMessages+"|repair")
}

// requireArchiveProgress requires that every node finds what is committed now in the archive, without an alarm.
func requireArchiveProgress(ctx context.Context, t *testing.T, c *localcluster.Cluster) {
	t.Helper()
	version := getStatus(ctx, t, c.Nodes[0]).Committed.Version
	for _, node := range c.Nodes {
		waitUntil(ctx, t, "the committed records are archived", func() bool {
			archive := getStatus(ctx, t, node).Archive
			require.Empty(t, archive.Alarms)
			return archive.ArchivedVersion >= version
		})
	}
}

func TestUpgradeCopiesStateBetweenBuilds(t *testing.T) {
	t.Parallel()
	for name, isTargetOld := range map[string]bool{"from new to old": true, "from old to new": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStorageClusterWithOptions(t, localcluster.Options{Binary: getOldBinary(t)})
			upgraded := c.Nodes[2:]
			if isTargetOld {
				upgraded = c.Nodes[:2]
			}
			replaceBinaries(c.ctx, t, c.Cluster, binaryPath, upgraded...)
			c.writeKeys(baseWriteCount)
			c.stopTarget()
			c.writeKeys(baseWriteCount / 2)
			c.trimWALs(c.Nodes[:2]...)
			require.NoError(t, c.target.Start())
			c.waitForMetric(formatRepairSeries("catch_up"))
			require.NoError(t, c.WaitUntilReady(c.ctx))

			forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill, (*localcluster.Node).WipeDisk, (*localcluster.Node).Start)
			c.waitForMetric(formatRepairSeries("catch_up"))
			c.stopTarget()
			flipMiddleByte(t, c.listFiles("ledger/*.chunk")[0])
			require.NoError(t, c.target.Start())
			c.waitForMetric(formatRepairSeries("chunk"))
			c.requireRecovery()
			requireNoLogMessage(t, c.Cluster, "dropped a message|rebuilt|not serving")
			for _, path := range c.listFiles("snapshots/*.delta") {
				expected, err := os.ReadFile(path)
				require.NoError(t, err)
				if actual, err := os.ReadFile(filepath.Join(c.Nodes[0].GetSnapshotDirectory(), filepath.Base(path))); !errors.Is(err, os.ErrNotExist) {
					require.True(t, bytes.Equal(expected, actual), "%s differs between the builds", path)
				}
			}
		})
	}
}
