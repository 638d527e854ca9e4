package archiver

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

func (n *testNode) inspectArchive() {
	n.t.Helper()
	require.NoError(n.t, n.runUntilIdle(newInspector(n.t.Context(), n.session).inspectIfDue))
}

func (n *testNode) archiveSnapshot() error {
	return n.runUntilIdle(newSnapshotter(n.t.Context(), n.session).archiveSnapshotIfDue)
}

func (n *testNode) requireAlarm(expectedText string) {
	n.t.Helper()
	require.Contains(n.t, strings.Join(n.GetStatus().Alarms, "\n"), expectedText)
}

func TestNothingIsAddedToAnotherHistory(t *testing.T) {
	archiveRecords := func(c *testCluster) {
		c.commitSigned(1)
		require.NoError(t, c.nodes[0].archiveRecordsAtLag(testMaxLag))
	}
	for _, test := range []struct {
		name           string
		chunkSizeBytes int64
		archive        func(*testCluster)
	}{
		{"chunks", 4096, func(c *testCluster) { c.nodes[0].archiveAndPrune() }},
		{"increments", 1 << 20, archiveRecords},
		{"increments that the second ledger seals", 16 << 10, archiveRecords},
		{"snapshot", 1 << 20, func(c *testCluster) { require.NoError(t, c.nodes[0].archiveSnapshot()) }},
	} {
		// The second ledger shares two intervals, and is then a prefix, shorter or longer.
		for _, laterCount := range []int{0, 1, 6} {
			t.Run(fmt.Sprint(test.name, "/", laterCount), func(t *testing.T) {
				first, second := newTestCluster(t, test.chunkSizeBytes, 600), newTestCluster(t, test.chunkSizeBytes, 600)
				first.commitSnapshots(4)
				test.archive(first)
				second.bucket.Bucket = first.bucket.Bucket
				second.commitSnapshots(2)
				second.random.Uint64()
				second.commitSnapshots(laterCount)
				node := second.nodes[0]
				node.inspectArchive()
				node.requireAlarm("another history")

				node.restartArchiver()
				if err := node.archiveSnapshot(); len(second.frames) > len(first.frames) {
					require.ErrorIs(t, err, archive.ErrOtherHistory)
				}
				if err := node.runUntilIdle(node.archiveChunks); node.Chunks.CountSealedChunks() > 0 {
					require.ErrorIs(t, err, archive.ErrOtherHistory)
				}
				second.commitSigned(1)
				require.ErrorIs(t, node.archiveRecordsAtLag(testMaxLag), archive.ErrOtherHistory)
				require.Empty(t, second.bucket.createdNames)
				require.Zero(t, node.GetStatus().RestorableVersion)
			})
		}
	}
}

func TestNodeBehindTheArchiveRaisesNoAlarm(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(4)
	lagging := c.nodes[2]
	c.nodes = c.nodes[:2]
	c.commitSnapshots(4)
	c.nodes[0].archiveAndPrune()
	lagging.WaitUntilCurrent = func(context.Context) error { return errInjected }
	_, err := lagging.checkLocation(t.Context())
	require.ErrorIs(t, err, errNotCurrent)

	lagging.WaitUntilCurrent = nil
	lagging.archiveAndPrune()
	require.Empty(t, lagging.GetStatus().Alarms)
	require.Zero(t, lagging.Chunks.CountSealedChunks(), "a node with a full disk prunes without a leader")
}

func TestPartialCopyStopsPruningUntilItIsWhole(t *testing.T) {
	for name, selectPath := range map[string]func(*testCluster, []ledger.ChunkName) string{
		"first chunk":  func(c *testCluster, sealed []ledger.ChunkName) string { return c.getChunkPath(sealed[0]) },
		"middle chunk": func(c *testCluster, sealed []ledger.ChunkName) string { return c.getChunkPath(sealed[2]) },
		"last chunk":   func(c *testCluster, sealed []ledger.ChunkName) string { return c.getChunkPath(sealed[len(sealed)-1]) },
		"everything":   func(c *testCluster, _ []ledger.ChunkName) string { return c.getObjectPath(c.genesis.LedgerID) },
		"attestation": func(c *testCluster, sealed []ledger.ChunkName) string {
			return c.getObjectPath(c.nodes[0].archive.GetAttestationName(archive.AttestationKey{LastVersion: sealed[2].LastVersion, NodeID: 1}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 4096, 600)
			c.commitSnapshots(8)
			node := c.nodes[0]
			path, movedPath := selectPath(c, node.Chunks.ListSealedChunks()), c.getObjectPath("moved")
			node.archiveAndPrune()
			require.NoError(t, os.Rename(path, movedPath))
			firstLocal := node.Chunks.GetFirstLocalVersion()
			c.commitSnapshots(4)
			for _, inspects := range []bool{false, true} {
				if node.restartArchiver(); inspects {
					node.inspectArchive()
					node.requireAlarm(archive.ErrDamaged.Error())
				}
				require.NoError(t, archive.IgnoreDamage(node.runUntilIdle(node.archiveChunks)))
				require.NoError(t, node.runUntilIdle(node.pruner.pruneChunks))
				require.Equal(t, firstLocal, node.Chunks.GetFirstLocalVersion())
			}
			require.NoError(t, os.Rename(movedPath, path))
			node.archiveAndPrune()
			require.Empty(t, node.GetStatus().Alarms)
			require.Zero(t, node.Chunks.CountSealedChunks())
		})
	}
}

func TestAcceptedLossResumesPruning(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(8)
	node := c.nodes[0]
	lost := node.Chunks.ListSealedChunks()[1]
	node.archiveAndPrune()
	require.NoError(t, os.Remove(c.getChunkPath(lost)))
	for _, accepted := range []ledger.Version{lost.LastVersion - 1, lost.LastVersion, lost.LastVersion + 1} {
		c.commitSnapshots(3)
		node.options.AcceptedLossVersion = accepted
		node.restartArchiver()
		node.archiveAndPrune()
		require.Equal(t, accepted >= lost.LastVersion, node.Chunks.CountSealedChunks() == 0)
		require.Equal(t, accepted >= lost.LastVersion, len(node.GetStatus().Alarms) == 0)
	}
}

func TestInspectionStoresWhatTheNodeStillHas(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(8)
	node := c.nodes[0]
	node.options.RetentionBytes = 1 << 30
	node.archiveAndPrune()
	sealed := node.Chunks.ListSealedChunks()
	node.GetChain = func() []ledger.Handover { return []ledger.Handover{{Checkpoint: "first"}, {Checkpoint: "second"}} }
	node.inspectArchive()
	handoverPath := c.getObjectPath(node.archive.GetHandoverName(0))
	paths := []string{handoverPath, c.getObjectPath(node.archive.GetObjectName(archive.DescriptionName)), c.getChunkPath(sealed[1]), c.getChunkPath(sealed[2]), c.getChunkPath(sealed[len(sealed)-1])}
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	node.inspectArchive()
	for _, path := range paths[:len(paths)-1] {
		require.FileExists(t, path)
	}
	require.NoError(t, node.runUntilIdle(node.uploader.uploadChunks)) // The uploader continues at the last chunk.
	require.FileExists(t, paths[len(paths)-1])
	require.True(t, node.isKnownWhole())

	c.flipByte(handoverPath, 0)
	node.inspectArchive()
	node.requireAlarm("handovers/000001.json")
	require.False(t, node.isKnownWhole())
}

func TestDamagedSnapshotIsReplacedWithoutWrites(t *testing.T) {
	for name, damage := range map[string]func(c *testCluster, descriptionPath, filePath string){
		"missing description": func(_ *testCluster, path, _ string) { require.NoError(t, os.Remove(path)) },
		"altered description": func(c *testCluster, path, _ string) { c.flipByte(path, 0) },
		"missing file":        func(_ *testCluster, _, path string) { require.NoError(t, os.Remove(path)) },
		"altered file":        func(c *testCluster, _, path string) { c.flipByte(path, 20) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1<<20, 600)
			node := c.nodes[0]
			c.liveIDs = c.liveIDs[:1]
			for range 2 {
				c.commitSnapshots(2)
				require.NoError(t, node.archiveSnapshot())
			}
			node.options.SnapshotInterval = time.Hour
			newest, err := node.archive.ReadNewestSnapshot(t.Context())
			require.NoError(t, err)
			damage(c, c.getObjectPath(node.archive.GetSnapshotName(newest.GetVersion())), c.getObjectPath(node.archive.GetSnapshotFileName(newest.Files[0])))
			node.restartArchiver()
			node.inspectArchive()
			require.NoError(t, node.runUntilIdle(newScrubber(t.Context(), node.session).scrubNextObject))
			node.requireAlarm("snapshot")

			// The second step deletes the older snapshot if that shares the file.
			require.NoError(t, errors.Join(node.archiveSnapshot(), node.archiveSnapshot()))
			node.inspectArchive()
			require.Empty(t, node.GetStatus().Alarms)
			versions, err := node.archive.ListSnapshots(t.Context())
			require.NoError(t, err)
			require.Contains(t, versions, newest.GetVersion())
			for _, version := range versions {
				stored, err := node.archive.ReadSnapshot(t.Context(), version)
				require.NoError(t, errors.Join(err, node.archive.DownloadSnapshot(t.Context(), stored, vfs.NewMem(), "/files", nil)))
			}
		})
	}
}

func TestDeletedLocationIsUnreachableAfterMaxLag(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(2)
	node := c.nodes[0]
	node.archiveAndPrune()
	require.NoError(t, os.Rename(c.directory, c.directory+".moved"))
	require.Error(t, node.runUntilIdle(newInspector(t.Context(), node.session).inspectIfDue))
	require.False(t, node.GetStatus().IsUnreachable)
	node.unreachableSince = node.unreachableSince.Add(-2 * testMaxLag)
	require.True(t, node.GetStatus().IsUnreachable)
	require.NoError(t, os.Rename(c.directory+".moved", c.directory))
	node.inspectArchive()
	require.False(t, node.GetStatus().IsUnreachable)
}

func TestStartListsEveryChunkAtOnceOnlyIfPruningWaitsForThat(t *testing.T) {
	node := newTestCluster(t, 4096, 600).nodes[0]
	for _, isWhole := range []bool{false, true} {
		node.updateProgress(func(p *progress) { p.IsWhole = isWhole })
		task := newInspector(t.Context(), node.session)
		task.inspectedAt, task.inspectionCount = time.Now(), maxStartInspections-1
		require.True(t, task.isDue())
		task.inspectionCount++
		require.Equal(t, !isWhole, task.isDue())
	}
}
