//go:build process

package tests

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func (c *storageCluster) runStatus(expectedStatus int) string {
	return runWithInput(c.ctx, c.t, expectedStatus, nil, "status", "--endpoints", strings.Join(c.GetEndpoints(), ","), "--timeout", "1m")
}

func TestStatusFailsForADivergedNode(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.writeKeys(storageSnapshotInterval)
	c.stopTarget()
	require.NoError(t, os.WriteFile(filepath.Join(c.target.DataDirectory, datadir.DivergedFileName), []byte("replica differs from the cluster"), 0o600))
	require.NoError(t, c.target.Start())
	c.waitForMetric("diverged")
	require.Contains(t, c.runStatus(1), "THE LEDGERS DIFFER")
}

func TestStatusFailsForAChunkThatEveryNodeLacks(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.writeKeys(baseWriteCount)
	name := filepath.Base(c.listFiles("ledger/*.chunk")[1])
	// A start needs the chunks from the last checkpoint and flush point on.
	for range 2 {
		version := getStatus(c.ctx, t, c.target).Committed.Version
		waitUntil(c.ctx, t, "the writes are signed", func() bool { return getStatus(c.ctx, t, c.target).CheckpointVersion+1 >= version })
		c.writeKeys(baseWriteCount / 2)
	}
	c.waitUntilFlushed(c.Nodes...)
	require.NoError(t, c.Stop(c.ctx))
	for _, node := range c.Nodes {
		removeFile(t, filepath.Join(node.GetLedgerDirectory(), name))
	}
	forEachNode(t, c.Nodes, (*localcluster.Node).Start)
	require.NoError(t, c.WaitUntilReady(c.ctx))
	for _, node := range c.Nodes {
		waitUntil(c.ctx, t, "the node has found the loss", func() bool { return getStatus(c.ctx, t, node).DamagedChunkCount > 0 })
	}
	require.Contains(t, c.runStatus(1), "wait for a peer's copy")
}

func TestNodeHasAlarmsForLostSettings(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{
		NodeCount: 1, UseTLS: true, ChunkSizeBytes: 2 << 10, SnapshotInterval: 10, Archive: config.ArchiveOptions{Location: t.TempDir(), LocalRetention: "0"},
	})
	node, writer := c.Nodes[0], connectToCluster(t, c.GetClientOptions())
	waitForAlarm := func(text string) {
		waitUntil(ctx, t, "an alarm names "+text, func() bool {
			return slices.ContainsFunc(getStatus(ctx, t, node).Alarms, func(alarm string) bool { return strings.Contains(alarm, text) })
		})
	}
	waitUntil(ctx, t, "a chunk is pruned", func() bool {
		_, _ = writer.Put(ctx, "key", make([]byte, 200))
		return getStatus(ctx, t, node).Archive.PrunedVersion > 0
	})
	require.NoError(t, node.Terminate(ctx))
	editFile(t, config.GetConfigPath(c.GetConfigDirectory(), node.ID), func(content []byte) []byte {
		settings, _, found := strings.Cut(string(content), "\n[archive]")
		require.True(t, found)
		return []byte(settings)
	})
	require.NoError(t, node.Start())
	require.NoError(t, c.WaitUntilReady(ctx))
	waitForAlarm("[archive]")
	removeFile(t, filepath.Join(config.GetNodeDirectory(c.GetConfigDirectory(), node.ID), "node.key"))
	waitForAlarm("TLS files")
}
