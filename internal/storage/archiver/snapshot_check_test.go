package archiver

import (
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLostChunkAfterTheNewestSnapshotMakesAnotherDue(t *testing.T) {
	for _, isAccepted := range []bool{false, true} {
		c := newTestCluster(t, 4096, 600)
		node := c.nodes[0]
		node.options.SnapshotInterval = time.Hour
		c.commitSnapshots(1)
		require.NoError(t, node.archiveSnapshot())
		c.commitSnapshots(8)
		sealed := node.Chunks.ListSealedChunks()
		lost := sealed[len(sealed)-2]
		require.Greater(t, lost.FirstVersion, node.GetStatus().SnapshotVersion)
		node.archiveAndPrune()
		require.NoError(t, os.Remove(c.getChunkPath(lost)))
		if isAccepted {
			node.options.AcceptedLossVersion = lost.LastVersion
		}
		node.restartArchiver()
		node.inspectArchive()
		checker := newSnapshotChecker(t.Context(), node.session)
		require.NoError(t, node.runUntilIdle(checker.checkRequiredSnapshot))
		require.NotEmpty(t, node.GetStatus().Alarms)
		require.Zero(t, node.GetStatus().RestorableVersion)

		require.NoError(t, node.archiveSnapshot())
		require.NoError(t, node.runUntilIdle(checker.checkRequiredSnapshot))
		require.Greater(t, node.GetStatus().SnapshotVersion, lost.LastVersion)
		require.Equal(t, isAccepted, len(node.GetStatus().Alarms) == 0)
		require.Equal(t, isAccepted, node.GetStatus().RestorableVersion > 0)
	}
}

func TestAcceptedLossBeyondTheLedgerHasAnAlarmAndMakesNoSnapshotDue(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	node := c.nodes[0]
	node.options.SnapshotInterval, node.options.AcceptedLossVersion = time.Hour, math.MaxInt64
	c.commitSnapshots(1)
	require.NoError(t, node.archiveSnapshot())
	require.Positive(t, node.GetStatus().SnapshotVersion)
	c.commitSnapshots(2)
	checker := newSnapshotChecker(t.Context(), node.session)
	require.False(t, checker.isSnapshotDue(node.GetCheckpointVersion()))
	require.NoError(t, node.runUntilIdle(checker.checkRequiredSnapshot))
	node.requireAlarm("accept_loss_through exceeds the last version of the ledger (9223372036854775807 > ")
	require.Zero(t, node.GetStatus().RestorableVersion)
}

func TestSnapshotWithAnAlteredFileListIsReplaced(t *testing.T) {
	c := newTestCluster(t, 1<<20, 600)
	node, ctx := c.nodes[0], t.Context()
	c.liveIDs, node.options.SnapshotInterval = c.liveIDs[:1], time.Hour
	c.commitSnapshots(3)
	require.NoError(t, node.archiveSnapshot())
	altered, err := node.archive.ReadNewestSnapshot(ctx)
	require.NoError(t, err)
	altered.Files = slices.Delete(altered.Files, 0, len(altered.Files)-1)
	name := node.archive.GetSnapshotName(altered.GetVersion())
	require.NoError(t, c.bucket.DeleteObject(ctx, name))
	require.NoError(t, node.archive.CreateJSON(ctx, name, altered))
	require.NoError(t, node.runUntilIdle(newScrubber(ctx, node.session).scrubNextObject))
	for range 2 {
		node.restartArchiver()
		require.NoError(t, node.runUntilIdle(newSnapshotChecker(ctx, node.session).checkSnapshotState))
		node.requireAlarm("snapshot")
	}

	require.NoError(t, node.archiveSnapshot())
	require.NoError(t, node.runUntilIdle(newSnapshotChecker(ctx, node.session).checkSnapshotState))
	require.Empty(t, node.GetStatus().Alarms)
	require.False(t, node.getProgress().Scrub.NeedsStateCheck)
	replaced, err := node.archive.ReadNewestSnapshot(ctx)
	require.NoError(t, err)
	require.NoError(t, node.archive.VerifySnapshotState(ctx, replaced, c.genesis, c.newVerifier(), nil))
}
