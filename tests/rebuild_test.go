//go:build process

package tests

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestRebuildSurvivesCrashesOfEitherSideAndElections(t *testing.T) {
	t.Parallel()
	c := startStorageClusterWithOptions(t, localcluster.Options{UseProxies: true})
	c.writeKeys(baseWriteCount)
	c.trimWALs(c.Nodes...)
	// The delay makes each step of the copy last long enough to be interrupted.
	links := c.Network.GetBoundaryLinks(c.target.ID)
	links.SetDelay(20*time.Millisecond, 0)
	forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill, (*localcluster.Node).WipeDisk, (*localcluster.Node).Start)
	for _, interruption := range []struct {
		step  string
		nodes []*localcluster.Node
	}{
		// One of the two peers is the source, and one is the leader.
		{"copying ledger|copying file", c.Nodes[:2]},
		{"copying file|copying delta", c.Nodes[2:]},
		{"copying file|copying delta", c.Nodes[:2]},
	} {
		waitUntil(c.ctx, t, "the target is "+interruption.step, func() bool {
			status, _ := c.target.GetStatus(c.ctx)
			return regexp.MustCompile(interruption.step).MatchString(status.Detail)
		})
		forEachNode(t, interruption.nodes, (*localcluster.Node).Kill, (*localcluster.Node).Start)
	}
	links.SetDelay(0, 0)
	c.writeKeys(10 * storageSnapshotInterval)
	c.requireRecovery()
}

func TestRebuildIsConfirmedAfterTheVotersRetentionHasPassed(t *testing.T) {
	t.Parallel()
	for _, peerRelease := range []string{"current", previousRelease} {
		t.Run(peerRelease, func(t *testing.T) {
			t.Parallel()
			options := localcluster.Options{UseProxies: true}
			if peerRelease == previousRelease {
				options.Binary = getPreviousBinary(t)
			}
			c := startStorageClusterWithOptions(t, options)
			c.writeKeys(baseWriteCount)
			c.trimWALs(c.Nodes...)
			c.target.SetBinary(binaryPath)
			// The delay makes the copy of the base last long enough to be interrupted.
			links := c.Network.GetBoundaryLinks(c.target.ID)
			links.SetDelay(50*time.Millisecond, 0)
			forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill, (*localcluster.Node).WipeDisk, (*localcluster.Node).Start)
			// A downloaded table makes the restarted target resume with the same source and base.
			waitUntil(c.ctx, t, "the target has a table of the base", func() bool {
				paths, _ := filepath.Glob(filepath.Join(c.target.DataDirectory, "catchup", "downloads", "*.sst"))
				return len(paths) > 0
			})
			require.NoError(t, c.target.Kill())
			// Only a lease retains the base and its first deltas beyond these writes.
			c.writeKeys(baseWriteCount)
			c.waitUntilFlushed(c.Nodes[:2]...)
			links.SetDelay(0, 0)
			require.NoError(t, c.target.Start())
			c.requireRecovery()
			requireNoLogMessage(t, c.Cluster, "no majority of the voters can confirm")
		})
	}
}

func TestDamageInADeltaThatTheStoreLinksRebuildsTheStore(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.writeKeys(200)
	c.stopTarget()
	flipMiddleByte(t, c.listFiles("snapshots/*.delta")[0])
	require.NoError(t, c.target.Start())
	c.waitForMetric(formatRepairSeries("store"))
	c.requireRecovery()
}

func TestDamagedSnapshotFileIsRepairedWhileServing(t *testing.T) {
	t.Parallel()
	// A flip in place would also damage the table of the store that links to the file.
	flipOneLink := func(t *testing.T, path string) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		removeFile(t, path)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		flipMiddleByte(t, path)
	}
	for pattern, writeCount := range map[string]int{"snapshots/*.delta": 200, "snapshots/*.manifest": 200, "snapshots/base-*/*.sst": baseWriteCount} {
		for action, damageFile := range map[string]func(*testing.T, string){"flipped byte in ": flipOneLink, "deleted ": removeFile} {
			t.Run(action+pattern, func(t *testing.T) {
				t.Parallel()
				c := startStorageCluster(t)
				c.writeKeys(writeCount)
				c.stopTarget()
				damageFile(t, c.listFiles(pattern)[0])
				require.NoError(t, c.target.Start())
				c.waitForMetric(formatRepairSeries("snapshot"))
				require.NotContains(t, c.target.ReadLogTail(), "catching up from peers")
				c.requireRecovery()
			})
		}
	}
}
