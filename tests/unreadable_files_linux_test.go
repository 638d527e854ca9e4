//go:build process

package tests

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestUnreadableWALIsReplacedAfterRebootOfAllNodes(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.trimWALs(c.Nodes...)
	_, err := c.WaitUntilConverged(c.ctx)
	require.NoError(t, err)
	c.stopTarget()
	forEachNode(t, c.Nodes[:2], (*localcluster.Node).Kill)
	forEachNode(t, c.Nodes, (*localcluster.Node).ClearRuntimeDirectory)
	makeUnreadable(t, c.listFiles("wal/MANIFEST")[0])
	forEachNode(t, c.Nodes, (*localcluster.Node).Start)
	c.requireRecovery()
}

func TestUnreadableStoreIsRebuiltWhileAVoterIsDown(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.trimWALs(c.Nodes...)
	forEachNode(t, c.Nodes[1:], (*localcluster.Node).Kill)
	makeUnreadable(t, c.listFiles("store/MANIFEST")[0])
	require.NoError(t, c.target.Start())
	waitUntil(c.ctx, t, "the target has a leader", func() bool {
		status, err := c.target.GetStatus(c.ctx)
		return err == nil && status.LeaderID != 0
	})
	c.writeKeys(1)
	require.NoError(t, c.Nodes[1].Start())
	c.requireRecovery()
}

func TestUnreadableWALIsReplacedOverDistantLinks(t *testing.T) {
	t.Parallel()
	c := startStorageClusterWithOptions(t, localcluster.Options{UseProxies: true})
	c.trimWALs(c.Nodes...)
	c.stopTarget()
	makeUnreadable(t, c.listFiles("wal/MANIFEST")[0])
	links := c.Network.GetBoundaryLinks(c.target.ID)
	links.SetDelay(250*time.Millisecond, 0)
	require.NoError(t, c.target.Start())
	c.waitForMetric(`damage_found_total{kind="wal"}`)
	links.SetDelay(0, 0)
	c.requireRecovery()
}

// Node 1 missed the writes and the disk of node 2 is restored, so only the unreadable WAL holds them.
func TestPeersCopyTheLongestLogFromAnUnreadableWAL(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	forEachNode(t, c.Nodes[:2], (*localcluster.Node).Kill)
	require.NoError(t, c.Nodes[1].SaveDisk())
	require.NoError(t, c.Nodes[1].Start())
	c.writeKeys(3)
	forEachNode(t, c.Nodes[1:], (*localcluster.Node).Kill)
	require.NoError(t, c.Nodes[1].RestoreDisk())
	forEachNode(t, c.Nodes, (*localcluster.Node).ClearRuntimeDirectory)
	makeUnreadable(t, c.listFiles("wal/MANIFEST")[0])
	forEachNode(t, c.Nodes, (*localcluster.Node).Start)
	c.requireRecovery()
}

func TestOnlyVoterRebuildsAnUnreadableStore(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	local := startCluster(ctx, t, localcluster.Options{NodeCount: 1, SnapshotInterval: storageSnapshotInterval})
	c := &storageCluster{Cluster: local, ctx: ctx, t: t, target: local.Nodes[0], writer: newClient(t, local.GetEndpoints()...)}
	c.writeKeys(3 * storageSnapshotInterval)
	c.stopTarget()
	makeUnreadable(t, c.listFiles("store/MANIFEST")[0])
	require.NoError(t, c.target.Start())
	c.requireRecovery()
}

// The only peer precedes the start of the target's WAL, and cannot advance without the target.
func TestDamagedStoreIsRebuiltLocallyIfTheOnlyPeerLags(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.trimWALs(c.Nodes...)
	require.NoError(t, c.Nodes[1].Kill())
	c.writeKeys(baseWriteCount)
	c.trimWALs(c.Nodes[0], c.target)
	require.NoError(t, c.Nodes[0].Kill())
	require.NoError(t, c.target.Terminate(c.ctx))
	flipMiddleByte(t, c.listFiles("store/MANIFEST")[0])
	require.NoError(t, c.Nodes[1].Start())
	waitUntil(c.ctx, t, "the lagging peer answers", func() bool {
		_, err := c.Nodes[1].GetStatus(c.ctx)
		return err == nil
	})
	require.NoError(t, c.target.Start())
	waitUntil(c.ctx, t, "the target is ready", func() bool {
		status, err := c.target.GetStatus(c.ctx)
		return err == nil && status.Ready
	})
	require.NoError(t, c.Nodes[0].Start())
	c.requireRecovery()
}

// The target's store opens, and the only peer precedes the start of its WAL.
func TestChecksumMismatchIsRepairedLocallyIfTheOnlyPeerLags(t *testing.T) {
	t.Parallel()
	for _, hasIntactSnapshots := range []bool{true, false} {
		t.Run(fmt.Sprint("has_intact_snapshots=", hasIntactSnapshots), func(t *testing.T) {
			t.Parallel()
			c := startStorageCluster(t)
			c.trimWALs(c.Nodes...)
			require.NoError(t, c.Nodes[1].Kill())
			c.writeKeys(baseWriteCount)
			c.trimWALs(c.Nodes[0], c.target)
			require.NoError(t, c.Nodes[0].Kill())
			require.NoError(t, c.target.Terminate(c.ctx))
			const pageBytes = 4096
			var tablePath string
			var table []byte
			for _, path := range c.listFiles("store/*.sst") {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				if len(content) > len(table) {
					tablePath, table = path, content
				}
			}
			// The first byte of a page is no padding. A snapshot file may be a hard link to the table.
			table[len(table)/2/pageBytes*pageBytes] ^= 1
			require.NoError(t, errors.Join(os.Remove(tablePath), os.WriteFile(tablePath, table, 0o600)))
			// The scrub starts over, and so reads the damaged block.
			removeFile(t, filepath.Join(c.target.DataDirectory, "scrub.json"))
			if !hasIntactSnapshots {
				for _, path := range c.listFiles("snapshots/*") {
					removeFile(t, path)
				}
			}
			require.NoError(t, c.target.Start())
			waitUntilRecovering(c.ctx, t, c.target, "block has a wrong checksum")
			require.NoError(t, c.Nodes[1].Start())
			if hasIntactSnapshots {
				waitUntil(c.ctx, t, "the target is ready", func() bool {
					status, err := c.target.GetStatus(c.ctx)
					return err == nil && status.Ready
				})
			} else {
				waitUntil(c.ctx, t, "the local rebuild has failed", func() bool {
					output, err := os.ReadFile(c.target.LogPath)
					return err == nil && strings.Contains(string(output), "own files cannot rebuild it")
				})
			}
			require.NoError(t, c.Nodes[0].Start())
			c.requireRecovery()
		})
	}
}
