package archiver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

func TestManyRecordsMakeAnInterimSnapshotDue(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	node := c.nodes[0]
	node.options.SnapshotInterval, node.options.SnapshotCount = 1000*time.Hour, 4
	// archiveSnapshotAfter returns the newest snapshot once the records of more snapshot points are archived.
	archiveSnapshotAfter := func(pointCount int, minBytes int64) archive.Snapshot {
		c.commitSnapshots(pointCount)
		require.NoError(t, node.runUntilIdle(node.archiveChunks))
		task := newSnapshotter(t.Context(), node.session)
		task.minReplayBytes = minBytes
		require.NoError(t, node.runUntilIdle(task.archiveSnapshotIfDue))
		newest, err := node.archive.ReadNewestSnapshot(t.Context())
		require.NoError(t, err)
		return newest
	}
	first := archiveSnapshotAfter(4, 1)
	require.NotZero(t, first.GetVersion())
	require.False(t, first.IsInterim)
	require.Equal(t, first, archiveSnapshotAfter(1, 1), "the records are smaller than the state")
	require.Equal(t, first, archiveSnapshotAfter(30, minReplayBytes), "the records are below the minimum")
	second := archiveSnapshotAfter(0, 1)
	require.Greater(t, second.GetVersion(), first.GetVersion(), "a restore would replay all records")
	require.True(t, second.IsInterim)
}

func TestInterimSnapshotsDoNotDisplaceThoseOfEarlierPeriods(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	archived, start := c.nodes[0].archive, time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	addSnapshot := func(hour int, isInterim bool) {
		stored := archive.Snapshot{FormatVersion: archive.FormatVersion, CreatedAt: start.Add(time.Duration(hour) * time.Hour), IsInterim: isInterim}
		stored.Manifest.LedgerID, stored.Manifest.TransactionID = c.genesis.LedgerID, ledger.TransactionID{Term: 1, Version: ledger.Version(hour)}
		require.NoError(t, archived.CreateJSON(t.Context(), archived.GetSnapshotName(stored.GetVersion()), stored))
		require.NoError(t, archived.ExpireSnapshots(t.Context(), 5, 24*time.Hour))
	}
	requireVersions := func(expected ...ledger.Version) {
		actual, err := archived.ListSnapshots(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, actual, "the kept snapshots span too little time")
	}
	for hour := 1; hour <= 110; hour++ {
		addSnapshot(hour, true)
	}
	requireVersions(47, 71, 95, 109, 110)
	for hour := 111; hour <= 114; hour++ {
		addSnapshot(hour, false)
	}
	requireVersions(95, 111, 112, 113, 114)
}
