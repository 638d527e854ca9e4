//go:build process

package tests

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// requireRebootedPeersResume needs an answer from the target, since the cluster has three nodes.
func (c *storageCluster) requireRebootedPeersResume() {
	forEachNode(c.t, c.Nodes[:2], (*localcluster.Node).Kill, (*localcluster.Node).ClearRuntimeDirectory, (*localcluster.Node).Start)
	waitUntil(c.ctx, c.t, "a rebooted node is ready", func() bool {
		status, err := c.Nodes[0].GetStatus(c.ctx)
		return err == nil && status.Ready
	})
	putValue(c.ctx, c.t, c.Nodes[0], "later")
	requireValue(c.ctx, c.t, c.Nodes[:2], "earlier")
}

func TestDivergedNodeAnswersRebootedPeers(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	putValue(c.ctx, t, c.target, "earlier")
	require.NoError(t, c.target.Kill())
	require.NoError(t, os.WriteFile(filepath.Join(c.target.DataDirectory, datadir.DivergedFileName), []byte("the ledger differs"), 0o600))
	require.NoError(t, c.target.Start())
	waitUntilRecovering(c.ctx, t, c.target, "the ledger differs")
	c.requireRebootedPeersResume()
}

func TestNodeWithFullDiskAndNoReserveAnswersRebootedPeers(t *testing.T) {
	t.Parallel()
	if os.Getenv(mountNamespaceVariable) == "" {
		runInMountNamespace(t)
		return
	}
	c := startStorageCluster(t)
	c.moveTargetToSmallDisk()
	putValue(c.ctx, t, c.target, "earlier")
	require.NoError(t, c.target.Kill())
	fillerPath := filepath.Join(c.target.DataDirectory, "filler")
	fillDisk(t, fillerPath)
	require.NoError(t, c.target.Start())
	waitUntilRecovering(c.ctx, t, c.target, "disk is full")
	require.NoError(t, os.Remove(filepath.Join(c.target.DataDirectory, datadir.RejoinReserveFileName)))
	fillDisk(t, fillerPath)
	c.requireRebootedPeersResume()
	require.Contains(t, readNodeLog(t, c.target), "as a lost disk")

	require.NoError(t, os.Remove(fillerPath))
	requireValue(c.ctx, t, c.Nodes, "later")
}
