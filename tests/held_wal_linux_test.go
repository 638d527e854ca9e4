//go:build process

package tests

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/volume"
	"hubbard.example/ledgerkv/internal/storage/datadir"
)

// heldWALBytes exceeds the 51 MiB that a node on the disk of startClusterWithHeldWAL needs to resume.
const heldWALBytes = 96 << 20

// startClusterWithHeldWAL returns a cluster whose target holds heldWALBytes for a node that is down. Each commit needs the target.
func startClusterWithHeldWAL(t *testing.T) (_ *storageCluster, fillerPath string) {
	c := startStorageCluster(t)
	editFile(t, c.getConfigPath(c.target), func(content []byte) []byte { return append([]byte("wal_retention_minutes = 20\n"), content...) })
	c.moveTargetToSmallDisk()
	require.NoError(t, syscall.Mount("", c.target.DataDirectory, "", syscall.MS_REMOUNT, "size=512m"))
	require.NoError(t, c.Nodes[1].Terminate(c.ctx))
	const valueBytes = 64 << 10
	for range heldWALBytes / valueBytes {
		_, err := c.writer.Put(c.ctx, "key", make([]byte, valueBytes))
		require.NoError(t, err)
	}
	require.Greater(t, c.measureTargetWAL(), uint64(heldWALBytes))
	return c, filepath.Join(c.target.DataDirectory, "filler")
}

func (c *storageCluster) measureTargetWAL() (sizeBytes uint64) {
	for _, fileBytes := range volume.MeasureFiles([]string{filepath.Join(c.target.DataDirectory, datadir.WALDirectoryName)}, nil) {
		sizeBytes += fileBytes
	}
	return sizeBytes
}

func TestLowDiskReleasesTheHeldWALWithoutAFlushPoint(t *testing.T) {
	t.Parallel()
	if os.Getenv(mountNamespaceVariable) == "" {
		runInMountNamespace(t)
		return
	}
	c, fillerPath := startClusterWithHeldWAL(t)
	var usage syscall.Statfs_t
	require.NoError(t, syscall.Statfs(c.target.DataDirectory, &usage))
	require.NoError(t, os.WriteFile(fillerPath, make([]byte, int64(usage.Bavail)*usage.Bsize-24<<20), 0o600))
	waitUntil(c.ctx, t, "the target has released its held WAL", func() bool { return c.measureTargetWAL() < heldWALBytes*2/3 })
	require.Zero(t, c.getMetric("disk_full"))
	putValue(c.ctx, t, c.target, "later")
}

func TestNodeWithFullDiskReleasesTheHeldWALAndResumes(t *testing.T) {
	t.Parallel()
	if os.Getenv(mountNamespaceVariable) == "" {
		runInMountNamespace(t)
		return
	}
	c, fillerPath := startClusterWithHeldWAL(t)
	require.NoError(t, c.target.Kill())
	fillDisk(t, fillerPath)
	require.NoError(t, c.target.Start())
	waitUntil(c.ctx, t, "the target is ready", func() bool {
		status, err := c.target.GetStatus(c.ctx)
		return err == nil && status.Ready
	})
	putValue(c.ctx, t, c.target, "later")
	require.NoError(t, c.Nodes[1].Start())
	_, err := c.WaitUntilConverged(c.ctx)
	require.NoError(t, err)
}
