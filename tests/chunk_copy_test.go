//go:build process

package tests

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestRebuildsKeepTheChunkThatTheArchiveHasLost(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"wipes", "replacements", "wipes beyond the retention"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCopyCluster(t, retainEverything)
			path := c.listArchivedChunks()[2]
			flipMiddleByte(t, path)
			for _, node := range slices.Clone(c.Nodes) {
				if name == "wipes beyond the retention" {
					c.restartWithSetting(node, pruneEverything)
				}
				if name == "replacements" {
					node = c.replaceNode(node)
				} else {
					c.wipeNode(node)
				}
				_, err := c.WaitUntilConverged(c.ctx)
				require.NoError(t, err)
				require.True(t, hasChunkFile(node, path), "node %d has skipped the damaged chunk", node.ID)
			}
			c.requireEveryRecord()
		})
	}
}

// A deferred copy may omit nothing during its first second. The link delay keeps it from reaching the damaged chunk in that time.
func TestSlowRebuildKeepsTheChunkThatTheArchiveHasLost(t *testing.T) {
	t.Parallel()
	c := startCopyCluster(t, retainEverything)
	path := c.listArchivedChunks()[2]
	flipMiddleByte(t, path)
	node := c.Nodes[0]
	c.restartWithSetting(node, pruneEverything)
	c.Network.GetBoundaryLinks(node.ID).SetDelay(40*time.Millisecond, 0)
	c.wipeNode(node)
	_, err := c.WaitUntilConverged(c.ctx)
	require.NoError(t, err)
	require.True(t, hasChunkFile(node, path), "node %d has skipped the damaged chunk", node.ID)
}

// Only the probes end the wait for a dead node, which may have chunks that the others have pruned.
func TestReplacementOfADeadNodeEndsItsCopy(t *testing.T) {
	t.Parallel()
	c := startCopyCluster(t, pruneEverything)
	added, err := c.AddMember(c.ctx, c.target.ID)
	require.NoError(t, err)
	require.NoError(t, c.target.Kill())
	require.NoError(t, added.Start())
	runCommand(c.ctx, t, "member", "list", "--wait", "2m", "--timeout", "1m", "--endpoints", c.Nodes[0].Endpoint)
	waitUntil(c.ctx, t, "the replacement has ended its copy", func() bool {
		status, err := added.GetStatus(c.ctx)
		return err == nil && status.Ready && !strings.Contains(strings.Join(status.Alarms, "\n"), cluster.IncompleteLedgerAlarm)
	})
}

func TestRebuiltNodeIsNotReadyWhileAnOldChunkHasTooFewCopies(t *testing.T) {
	t.Parallel()
	c, _, releaseCopy := wipeTargetAndHoldCopy(t)
	require.NoError(t, c.target.Start())
	require.NoError(t, c.WaitUntilReady(c.ctx))
	// A running node 2 would repair any chunk that node 1 has, so only its absence leaves too few copies.
	require.NoError(t, c.target.Terminate(c.ctx))
	require.NoError(t, c.Nodes[1].Terminate(c.ctx))
	require.NoError(t, c.target.Start())
	waitUntil(c.ctx, t, "the target has checked the copies", func() bool {
		status, _ := c.target.GetStatus(c.ctx)
		require.False(t, status.Ready, "the next wipe would lose a chunk")
		return strings.Contains(status.Detail, "intact copies") && strings.Contains(c.target.ReadLogTail(), "have 1 verified copies")
	})
	require.NoError(t, c.Nodes[1].Start())
	require.NoError(t, c.WaitUntilReady(c.ctx))
	releaseCopy()
	c.requireRecovery()
}

func TestRemovalVerifiesTheRemainingCopies(t *testing.T) {
	t.Parallel()
	c := startCopyCluster(t, withoutArchive)
	operator := newClient(t, c.target.Endpoint)
	_, err := operator.RemoveMember(c.ctx, c.Nodes[0].ID)
	require.NoError(t, err)
	path := c.listFiles("ledger/*.chunk")[3]
	flipMiddleByte(t, path)
	// The check starts a repair, after which the removal may succeed.
	waitUntil(c.ctx, t, "node 2 is removed", func() bool {
		if _, err = operator.RemoveMember(c.ctx, c.Nodes[1].ID); err != nil {
			require.ErrorContains(t, err, "too few copies")
		}
		return err == nil
	})
	require.NoError(t, c.Nodes[1].Kill())
	isIntact := readReplicatedFiles(c.Nodes[1])[filepath.Base(path)] == readReplicatedFiles(c.target)[filepath.Base(path)]
	require.True(t, isIntact, "the last intact copy was removed")
}

func TestNodeThatLacksOldChunksSaysSo(t *testing.T) {
	t.Parallel()
	storage, _, releaseCopy := wipeTargetAndHoldCopy(t)
	c := &copyCluster{storageCluster: storage, location: t.TempDir()}
	require.NoError(t, c.target.Start())
	require.NoError(t, c.WaitUntilReady(c.ctx))
	hasAlarm := func(text string) bool {
		return strings.Contains(strings.Join(getStatus(c.ctx, t, c.target).Alarms, "\n"), text)
	}

	c.restartWithSetting(c.target, retainEverything)
	require.True(t, hasAlarm(cluster.IncompleteLedgerAlarm), "an [archive] section has ended the deferred copy")

	require.NoError(t, c.target.Terminate(c.ctx))
	removeFile(t, c.target.GetLedgerDirectory()+ledger.IncompleteMarkerSuffix)
	require.NoError(t, c.target.Start())
	require.NoError(t, c.WaitUntilReady(c.ctx))
	c.waitForMetric("damaged_chunks")
	require.True(t, hasAlarm("missing or damaged parts of its ledger"), "the missing chunks raise no alarm")
	releaseCopy()
	waitUntil(c.ctx, t, "the chunks are repaired", func() bool { return !hasAlarm("ledger") })
	c.requireEveryRecord()
}
