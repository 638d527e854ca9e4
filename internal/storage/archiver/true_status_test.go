package archiver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// newPrunedCluster returns three nodes that have attested and pruned sealed.
func newPrunedCluster(t *testing.T, snapshotCount int) (c *testCluster, sealed []ledger.ChunkName) {
	c = newTestCluster(t, 4096, 600)
	c.commitSnapshots(snapshotCount)
	sealed = c.nodes[0].Chunks.ListSealedChunks()
	for _, node := range c.nodes {
		node.archiveAndPrune()
		require.Zero(t, node.Chunks.CountSealedChunks())
	}
	return c, sealed
}

func TestAlarmForAPrunedChunkStopsEveryPruner(t *testing.T) {
	c, sealed := newPrunedCluster(t, 8)
	c.flipByte(c.getChunkPath(sealed[0]), 1000)
	_, err := c.nodes[2].Chunks.ReadFrames(2, 1)
	require.ErrorIs(t, err, chunkstore.ErrArchiveUnavailable)
	require.NoError(t, c.nodes[2].runUntilIdle(c.nodes[2].storeDamageReports))

	c.commitSnapshots(4)
	first, second := c.nodes[0], c.nodes[1]
	require.NoError(t, errors.Join(first.runUntilIdle(first.archiveChunks), first.runUntilIdle(first.pruner.pruneChunks)))
	require.NotZero(t, first.Chunks.CountSealedChunks(), "node 1 prunes although node 3 has an alarm")
	second.inspectArchive()
	for _, node := range c.nodes {
		node.requireAlarm(sealed[0].String())
		require.Zero(t, node.GetStatus().RestorableVersion)
	}

	c.flipByte(c.getChunkPath(sealed[0]), 1000)
	require.NoError(t, newScrubber(t.Context(), first.session).recheckScrubAlarms(t.Context()))
	first.archiveAndPrune()
	require.Zero(t, first.Chunks.CountSealedChunks())
	require.NoFileExists(t, c.getObjectPath(getDamageReportName(first.archive, sealed[0].LastVersion)))
}

func TestAlarmForAPrunedChunkOutlastsARestart(t *testing.T) {
	c, sealed := newPrunedCluster(t, 8)
	c.flipByte(c.getChunkPath(sealed[0]), 1000)
	node := c.nodes[0]
	_, err := node.Chunks.ReadFrames(2, 1)
	require.ErrorIs(t, err, chunkstore.ErrArchiveUnavailable)
	node.restartArchiver()
	node.inspectArchive()
	require.NoError(t, node.runUntilIdle(newScrubber(t.Context(), node.session).scrubNextObject))
	require.Len(t, node.GetStatus().Alarms, 1, "the restart has cleared the alarm")

	c.flipByte(c.getChunkPath(sealed[0]), 1000)
	node.restartArchiver()
	require.NoError(t, node.runUntilIdle(newScrubber(t.Context(), node.session).scrubNextObject))
	node.restartArchiver()
	require.Empty(t, node.GetStatus().Alarms)
}

func TestAlarmForASnapshotFileOutlastsARestartAsAnotherRank(t *testing.T) {
	c := newTestCluster(t, 1<<20, 600)
	c.commitSnapshots(2)
	node := c.nodes[0]
	require.NoError(t, node.archiveSnapshot())
	newest, err := node.archive.ReadNewestSnapshot(t.Context())
	require.NoError(t, err)
	c.flipByte(c.getObjectPath(node.archive.GetSnapshotFileName(newest.Files[0])), 20)
	for _, liveIDs := range [][]ledger.NodeID{{1}, {1, 2, 3}} {
		c.liveIDs = liveIDs
		node.restartArchiver()
		require.NoError(t, node.runUntilIdle(newScrubber(t.Context(), node.session).scrubNextObject))
		node.requireAlarm("snapshot")
	}
}

func TestOutdatedLocationIsFilledAndNotExtended(t *testing.T) {
	for name, isExtendedByAnother := range map[string]bool{"by this node": false, "by another node": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 4096, 600)
			c.commitSnapshots(8)
			node := c.nodes[0]
			node.options.RetentionBytes = 1 << 30
			node.archiveAndPrune()
			sealed := node.Chunks.ListSealedChunks()
			lost := sealed[len(sealed)-3:]
			c.commitSnapshots(4)
			if isExtendedByAnother {
				c.liveIDs = c.liveIDs[1:]
				require.NoError(t, c.nodes[1].runUntilIdle(c.nodes[1].archiveChunks))
			}
			for _, name := range lost {
				require.NoError(t, os.Remove(c.getChunkPath(name)))
			}
			// No inspection has run since the loss.
			require.NoError(t, node.runUntilIdle(node.archiveChunks))
			_, err := node.checkLocation(t.Context())
			require.NoError(t, err)
			_, err = os.Stat(c.getChunkPath(lost[0]))
			require.True(t, err == nil || node.GetStatus().RestorableVersion == 0, "the versions after a gap count as restorable")

			node.inspectArchive()
			require.Empty(t, node.GetStatus().Alarms)
			require.Equal(t, node.Chunks.GetLastSealedVersion(), node.GetStatus().RestorableVersion)
			_, err = c.auditArchive()
			require.NoError(t, err)
		})
	}
}

func TestTruncatedLastChunkRaisesAnAlarm(t *testing.T) {
	for _, retentionBytes := range []int64{0, 1 << 30} {
		c := newTestCluster(t, 4096, 600)
		c.commitSnapshots(8)
		node := c.nodes[0]
		node.options.RetentionBytes = retentionBytes
		last, _ := node.Chunks.FindSealedChunk(node.Chunks.GetLastSealedVersion())
		node.archiveAndPrune()
		require.NoError(t, os.Truncate(c.getChunkPath(last), 2000))
		node.inspectArchive()
		require.NotEmpty(t, node.GetStatus().Alarms, "the truncated chunk is passed over")
		require.Less(t, node.GetStatus().RestorableVersion, last.FirstVersion)
	}
}

// damagingBucket stores the first increment with an inverted byte in its middle.
type damagingBucket struct {
	objectstore.Bucket
	hasDamaged bool
}

func (b *damagingBucket) CreateObject(ctx context.Context, name string, content io.Reader, _ objectstore.Digest) error {
	stored, err := io.ReadAll(content)
	if err != nil {
		return err
	} else if strings.HasSuffix(name, archive.IncrementSuffix) && !b.hasDamaged {
		stored[len(stored)/2], b.hasDamaged = ^stored[len(stored)/2], true
	}
	return objectstore.CreateSmallObject(ctx, b.Bucket, name, stored)
}

func TestIncrementThatIsStoredDamagedIsNotRestorable(t *testing.T) {
	for name, transactionCount := range map[string]int{"small": 4, "large": 120} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 16<<20, 100_000)
			c.bucket.Bucket = &damagingBucket{Bucket: c.bucket.Bucket}
			c.commitSigned(transactionCount)
			node := c.nodes[0]
			if err := node.archiveRecordsAtLag(testMaxLag); err != nil {
				require.ErrorIs(t, err, errNotCurrent)
			}
			require.Zero(t, node.GetStatus().RestorableVersion, "a damaged increment counts as restorable")
			require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
			c.requireArchiveComplete()
		})
	}
}

func TestSnapshotWithAnAlteredFormatVersionIsReplaced(t *testing.T) {
	c := newTestCluster(t, 1<<20, 600)
	c.commitSnapshots(2)
	node := c.nodes[0]
	require.NoError(t, node.archiveSnapshot())
	path := c.getObjectPath(node.archive.GetSnapshotName(node.GetStatus().SnapshotVersion))
	require.NoError(t, os.WriteFile(path, bytes.Replace(c.readFile(path), []byte(`"format_version": 1`), []byte(`"format_version": 3`), 1), 0o600))
	node.restartArchiver()
	node.inspectArchive()
	node.requireAlarm("format version is 3")
	require.NoError(t, node.archiveSnapshot())
	_, err := archive.New(c.bucket, c.genesis.LedgerID).ReadNewestSnapshot(t.Context())
	require.NoError(t, err)
	require.Empty(t, node.GetStatus().Alarms)
}

func TestClaimOfADisconnectedUploaderDelaysOnlyOneTurn(t *testing.T) {
	c := newTestCluster(t, 1<<20, 600)
	c.commitSnapshots(1)
	require.NoError(t, objectstore.CreateSmallObject(t.Context(), c.bucket, newSnapshotter(t.Context(), c.nodes[2].session).getClaimName(time.Now()), nil))
	c.liveIDs = c.liveIDs[:2]
	node := c.nodes[0]
	task := newSnapshotter(t.Context(), node.session)
	require.NoError(t, node.runUntilIdle(task.archiveSnapshotIfDue))
	require.Zero(t, node.GetStatus().SnapshotVersion)
	task.waitingSince = time.Now().Add(-node.getDelay(takeoverPolls + 1))
	require.NoError(t, node.runUntilIdle(task.archiveSnapshotIfDue))
	require.NotZero(t, node.GetStatus().SnapshotVersion, "the claim of a killed uploader holds back the snapshot")
}

func TestAnyMemberTakesOverFromUploadersThatAreBehind(t *testing.T) {
	for rank := 1; rank < 8; rank++ {
		advancing := backlog{maxLag: defaultMaxLag, lag: defaultMaxLag * 9 / 10, stallTime: time.Second}
		require.True(t, advancing.isTakeoverDue(rank, time.Minute, false), "rank %d waits for a stall", rank)
	}

	// The first member is further behind than an outage, and archives each record that it gets.
	c := newTestCluster(t, 1<<20, 100)
	c.commitSigned(1)
	third := c.nodes[2]
	third.lag.requireVersion(1<<40, 0, time.Now().Add(-3*testMaxLag))
	for range minIdleIncrementCount + 1 {
		c.commitSigned(1)
		require.NoError(t, c.nodes[0].archiveRecordsAtLag(testMaxLag))
		_, err := third.checkLocation(t.Context())
		require.NoError(t, err)
	}
	require.True(t, third.shouldUpload(), "the third member waits for a stall")
}

func TestChunksBeforeALostOneAreReadOnAMajorityOfAttestations(t *testing.T) {
	c, sealed := newPrunedCluster(t, 30)
	lost, _ := c.nodes[0].archive.FindLastChunk(t.Context(), 1, 129)
	require.NoError(t, os.Remove(c.getChunkPath(lost.Name)))
	// Each node has empty caches, as after a restart.
	readEarlierRecords := func(node *testNode) ([]byte, error) {
		chunks, err := chunkstore.Open(node.options.FS, "/data/ledger", c.genesis)
		require.NoError(t, err)
		defer func() { require.NoError(t, chunks.Close()) }()
		chunks.SetArchive(node.NewReader(t.Context(), node.Replica))
		return chunks.ReadFrames(1, 1<<30)
	}
	actual, err := readEarlierRecords(c.nodes[0])
	require.NoError(t, err, "an intact chunk is unreadable")
	require.True(t, bytes.Equal(bytes.Join(c.frames[:lost.Name.FirstVersion-1], nil), actual), "read %d bytes", len(actual))

	for _, name := range sealed {
		for _, id := range c.liveIDs[1:] {
			require.NoError(t, os.Remove(c.getObjectPath(c.nodes[0].archive.GetAttestationName(archive.AttestationKey{LastVersion: name.LastVersion, NodeID: id}))))
		}
	}
	_, err = readEarlierRecords(c.nodes[0])
	require.ErrorIs(t, err, chunkstore.ErrArchiveUnavailable, "one member's word authenticates a chunk")
}

func TestAttestationsOfAnExchangedLocationAuthenticateNothing(t *testing.T) {
	for _, otherSnapshotCount := range []int{20, 30, 40} {
		c, _ := newPrunedCluster(t, 30)
		other := newTestCluster(t, 4096, 600)
		other.random.Uint64()
		other.commitSnapshots(otherSnapshotCount)
		for _, node := range other.nodes {
			node.archiveAndPrune()
		}
		c.bucket.Bucket = other.bucket.Bucket
		node := c.nodes[0]
		chunks, err := chunkstore.Open(node.options.FS, "/data/ledger", c.genesis)
		require.NoError(t, err)
		chunks.SetArchive(node.NewReader(t.Context(), node.Replica))
		_, err = chunks.ReadFrames(2, 1)
		require.ErrorIs(t, err, chunkstore.ErrArchiveUnavailable, "a record of another history is returned")
		require.NoError(t, chunks.Close())
	}
}

func TestAttestationsOfACombinedLocationAuthenticateNothing(t *testing.T) {
	requireCombinedLocationUnreadable(t, func(name ledger.ChunkName) bool { return name.FirstVersion <= 100 }, 100)
}

func TestAttestationsOfAnotherHistoryBeforeALostChunkAuthenticateNothing(t *testing.T) {
	requireCombinedLocationUnreadable(t, func(name ledger.ChunkName) bool { return name.LastVersion < 128 }, 128)
}

// requireCombinedLocationUnreadable deletes the chunks that start by lastDeletedVersion, and adds those of another history for which isCopied holds.
func requireCombinedLocationUnreadable(t *testing.T, isCopied func(ledger.ChunkName) bool, lastDeletedVersion ledger.Version) {
	c, sealed := newPrunedCluster(t, 30)
	other := newTestCluster(t, 4096, 600)
	other.random.Uint64()
	other.commitSnapshots(30)
	otherSealed := other.nodes[0].Chunks.ListSealedChunks()
	for _, node := range other.nodes {
		node.archiveAndPrune()
	}
	listObjectPaths := func(owner *testCluster, names []ledger.ChunkName) (paths []string) {
		for _, name := range names {
			if name.FirstVersion > lastDeletedVersion || owner == other && !isCopied(name) {
				break
			}
			paths = append(paths, owner.getChunkPath(name))
			for _, id := range owner.liveIDs {
				paths = append(paths, owner.getObjectPath(owner.nodes[0].archive.GetAttestationName(archive.AttestationKey{LastVersion: name.LastVersion, NodeID: id})))
			}
		}
		return paths
	}
	for _, path := range listObjectPaths(c, sealed) {
		require.NoError(t, os.Remove(path))
	}
	for _, path := range listObjectPaths(other, otherSealed) {
		require.NoError(t, os.WriteFile(c.getObjectPath(strings.TrimPrefix(path, other.getObjectPath(""))), c.readFile(path), 0o600))
	}
	node := c.nodes[0]
	chunks, err := chunkstore.Open(node.options.FS, "/data/ledger", c.genesis)
	require.NoError(t, err)
	chunks.SetArchive(node.NewReader(t.Context(), node.Replica))
	_, err = chunks.ReadFrames(2, 1)
	require.ErrorIs(t, err, chunkstore.ErrArchiveUnavailable, "a record of another history is returned")
	require.NoError(t, chunks.Close())
}

// durabilityBucket records the objects that were read with objectstore.WithDurableReads.
type durabilityBucket struct {
	objectstore.Bucket
	isDurable map[string]bool
}

func (b *durabilityBucket) ReadObject(ctx context.Context, name string, offset, lengthBytes int64, output io.Writer) error {
	if objectstore.NeedsDurableRead(ctx) {
		b.isDurable[name] = true
	}
	return b.Bucket.ReadObject(ctx, name, offset, lengthBytes, output)
}

func TestChunkIsPrunedOnlyAfterADurableRead(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	// The first chunk was begun earlier, so the node lacks its hashes as after a restart.
	c.nodes[0].Chunks.EnableAttestations()
	c.commitSnapshots(4)
	node, sealed := c.nodes[0], c.nodes[0].Chunks.ListSealedChunks()
	require.NoError(t, node.runUntilIdle(node.archiveChunks))
	node.inspectArchive()
	bucket := &durabilityBucket{c.bucket.Bucket, map[string]bool{}}
	c.bucket.Bucket = bucket
	require.NoError(t, node.runUntilIdle(node.pruner.pruneChunks))
	for _, name := range sealed {
		require.True(t, bucket.isDurable[node.archive.GetChunkObjectName(name)], "the name of %s may not be synced", name)
	}
}
