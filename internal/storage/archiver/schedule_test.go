package archiver

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

const testClockError = 2200 * 24 * time.Hour

func TestSnapshotScheduleIgnoresWrongClocks(t *testing.T) {
	c := newTestCluster(t, 1<<20, 600)
	uploader, observer := c.nodes[0], c.nodes[1]
	uploader.options.SnapshotInterval, observer.options.SnapshotInterval = time.Hour, time.Hour
	for _, clockError := range []time.Duration{testClockError, -testClockError, testClockError} {
		c.commitSnapshots(1)
		uploader.restartArchiver()
		require.NoError(t, uploader.archiveSnapshot())
		stored, err := uploader.archive.ReadNewestSnapshot(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, len(c.frames), stored.GetVersion(), "a snapshot of unknown age is due")
		name := uploader.archive.GetSnapshotName(stored.GetVersion())
		stored.CreatedAt = stored.CreatedAt.Add(clockError)
		require.NoError(t, errors.Join(c.bucket.DeleteObject(t.Context(), name), uploader.archive.CreateJSON(t.Context(), name, stored)))
		hasSeenSnapshot := observer.GetStatus().SnapshotVersion > 0
		if observer.inspectArchive(); hasSeenSnapshot {
			require.WithinDuration(t, time.Now(), observer.GetStatus().SnapshotTime, time.Hour)
		}
	}
}

func TestClaimWithAFutureTimeExpires(t *testing.T) {
	c := newTestCluster(t, 1<<20, 600)
	c.commitSnapshots(1)
	claimName := newSnapshotter(t.Context(), c.nodes[1].session).getClaimName(time.Now().Add(testClockError))
	require.NoError(t, objectstore.CreateSmallObject(t.Context(), c.bucket, claimName, nil))
	node := c.nodes[0]
	task := newSnapshotter(t.Context(), node.session)
	require.NoError(t, node.runUntilIdle(task.archiveSnapshotIfDue))
	require.Zero(t, node.GetStatus().SnapshotVersion)
	task.claimSeenAt[claimName] = time.Now().Add(-node.getDelay(claimLifetimePolls))
	require.NoError(t, node.runUntilIdle(task.archiveSnapshotIfDue))
	require.NotZero(t, node.GetStatus().SnapshotVersion)
	require.NoFileExists(t, c.getObjectPath(claimName))
}

func TestScrubEndsAcrossRestartsWhileTheLedgerOutgrowsIt(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.liveIDs = c.liveIDs[:1]
	c.commitSnapshots(6)
	node := c.nodes[0]
	chunkCount, plannedSeconds := node.Chunks.CountSealedChunks(), 0.0
	node.options.SetScrubRate = func(bytesPerSecond float64) {
		if bytesPerSecond > 0 {
			plannedSeconds += 4096 / bytesPerSecond
		}
	}
	for restartCount := 0; !node.getProgress().Scrub.HasCompleted; restartCount++ {
		require.LessOrEqual(t, restartCount, chunkCount+1)
		node.restartArchiver()
		node.archiveAndPrune()
		task := newScrubber(t.Context(), node.session)
		for range 2 {
			_, err := task.scrubNextObject(t.Context())
			require.NoError(t, err)
		}
		c.commitSnapshots(3)
	}
	require.InEpsilon(t, scrubInterval.Seconds(), plannedSeconds, 0.001)

	for _, clockError := range []time.Duration{0, testClockError} {
		node.progress.Scrub.CompletedAt += int64(clockError.Seconds())
		node.restartArchiver()
		node.inspectArchive()
		startsPass, err := newScrubber(t.Context(), node.session).scrubNextObject(t.Context())
		require.NoError(t, err)
		require.Equal(t, clockError != 0, startsPass)
	}
}
