//go:build process

package tests

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// Without its ledger, as after an interrupted catch-up, the replica opens only once a peer has supplied it.
func TestClosedReplicaLearnsOfNewMembers(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t, localcluster.Options{NodeCount: 3, SnapshotInterval: 10})
	target, writer := c.Nodes[2], c.connectClient()
	waitUntil(c.ctx, t, "the target has a flush point", func() bool {
		_, err := writer.Put(c.ctx, "key", []byte("value"))
		require.NoError(t, err)
		manifests, _ := filepath.Glob(filepath.Join(target.GetSnapshotDirectory(), "*.manifest"))
		return len(manifests) > 1
	})
	require.NoError(t, target.Terminate(c.ctx))
	require.NoError(t, os.RemoveAll(target.GetLedgerDirectory()))
	for _, replaced := range []*localcluster.Node{c.Nodes[0], c.Nodes[1]} {
		c.addNode(replaced.ID)
		c.requireRemoved(replaced)
	}

	require.NoError(t, target.Start())
	_, err := c.WaitUntilConverged(c.ctx)
	require.NoError(t, err)
}

func TestFullDiskIsFreedByPruning(t *testing.T) {
	t.Parallel()
	if os.Getenv(mountNamespaceVariable) == "" {
		runInMountNamespace(t)
		return
	}
	ctx, location := newContext(t), filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.Mkdir(location, 0o700))
	local := startCluster(ctx, t, localcluster.Options{NodeCount: 3, ChunkSizeBytes: 300 << 10, SnapshotInterval: 10, Archive: config.ArchiveOptions{Location: location}})
	c := &storageCluster{Cluster: local, ctx: ctx, t: t, target: local.Nodes[2], writer: newClient(t, local.GetEndpoints()[:2]...)}
	c.moveTargetToSmallDisk()

	// The archive is down while the ledger grows by more than a tenth of the disk.
	require.NoError(t, os.Rename(location, location+".unmounted"))
	writeValues := func(count, sizeBytes int) {
		for range count {
			_, err := c.writer.Put(ctx, "key", make([]byte, sizeBytes))
			require.NoError(t, err)
		}
	}
	writeValues(400, 64<<10)
	waitUntil(ctx, t, "a checkpoint covers the values", func() bool {
		committed, err := c.WaitUntilConverged(ctx)
		status, _ := c.target.GetStatus(ctx)
		return err == nil && status.CheckpointVersion+2 >= committed.Version
	})
	writeValues(500, 1)
	_, err := c.WaitUntilConverged(ctx)
	require.NoError(t, err)
	require.NoError(t, c.target.Kill())
	fillDisk(t, filepath.Join(c.target.DataDirectory, "filler"))
	require.NoError(t, c.target.Start())
	waitUntilRecovering(ctx, t, c.target, "disk is full")

	require.NoError(t, os.Rename(location+".unmounted", location))
	_, err = c.WaitUntilConverged(ctx)
	require.NoError(t, err)
	require.NotZero(t, c.getArchiveStatus(c.target).PrunedVersion)
}

// With three nodes, a rebooted one needs an answer from both peers.
func TestNodeWithFullDiskAnswersARebootedPeer(t *testing.T) {
	t.Parallel()
	if os.Getenv(mountNamespaceVariable) == "" {
		runInMountNamespace(t)
		return
	}
	c := startStorageCluster(t)
	c.moveTargetToSmallDisk()
	putValue(c.ctx, t, c.target, "earlier")
	require.NoError(t, c.target.Kill())
	fillDisk(t, filepath.Join(c.target.DataDirectory, "filler"))
	require.NoError(t, c.target.Start())
	waitUntilRecovering(c.ctx, t, c.target, "disk is full")
	fillDisk(t, filepath.Join(c.target.DataDirectory, "filler"))

	for _, node := range c.Nodes[:2] {
		require.NoError(t, errors.Join(node.Kill(), node.ClearRuntimeDirectory(), node.Start()))
		waitUntil(c.ctx, t, "the rebooted node is ready", func() bool {
			status, err := node.GetStatus(c.ctx)
			return err == nil && status.Ready
		})
		putValue(c.ctx, t, node, "later")
	}
	requireValue(c.ctx, t, c.Nodes[:2], "earlier")
	require.Equal(t, 1.0, c.getMetric("disk_full"))
}

// moveTargetToSmallDisk restarts the target on an empty tmpfs.
func (c *storageCluster) moveTargetToSmallDisk() {
	t, ctx := c.t, c.ctx
	require.NoError(t, c.target.Terminate(ctx))
	if err := syscall.Mount("tmpfs", c.target.DataDirectory, "tmpfs", 0, "size=128m"); err != nil {
		t.Skipf("mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(c.target.DataDirectory, syscall.MNT_DETACH)) })
	require.NoError(t, c.target.Start())
	require.NoError(t, c.WaitUntilReady(ctx))
}
