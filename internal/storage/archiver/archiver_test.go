package archiver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

func TestOneNodeUploadsAndEveryNodeAttests(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(8)
	sealed := c.nodes[0].Chunks.ListSealedChunks()
	c.nodes[1].archiveAndPrune()
	require.Empty(t, c.bucket.createdNames, "node 2 waits for node 1")

	c.nodes[2].options.RetentionBytes = 4097
	for _, node := range c.nodes {
		node.archiveAndPrune()
		c.requireAllFrames(node)
	}
	require.Equal(t, len(sealed), c.bucket.countCreated(archive.ChunkDirectory))
	require.Empty(t, c.nodes[0].Chunks.ListSealedChunks())
	require.Equal(t, sealed[len(sealed)-2:], c.nodes[2].Chunks.ListSealedChunks())

	report, err := archiveaudit.NewSource(t.Context(), c.nodes[0].archive, c.directory).CompareAttestations(c.genesis, 0)
	require.NoError(t, err)
	require.Len(t, report.Replicas, 3)
	require.Equal(t, archiveaudit.AttestedRange{NodeID: 3, ChunkCount: len(sealed), FirstVersion: 1, LastVersion: sealed[len(sealed)-1].LastVersion}, report.Replicas[2])
	require.Zero(t, report.UnattestedCount)
}

func TestAnotherNodeTakesOver(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(4)
	c.liveIDs = []ledger.NodeID{2, 3}
	c.nodes[1].archiveAndPrune()
	require.Empty(t, c.nodes[1].Chunks.ListSealedChunks(), "node 1 is disconnected")

	c.commitSnapshots(4)
	c.nodes[2].archiveAndPrune()
	require.NotEmpty(t, c.nodes[2].Chunks.ListSealedChunks())
	c.nodes[2].uploader.waitingSince = time.Now().Add(-takeoverPolls * time.Hour)
	c.nodes[2].attester.waitingSince = c.nodes[2].uploader.waitingSince
	c.nodes[2].archiveAndPrune()
	require.Empty(t, c.nodes[2].Chunks.ListSealedChunks(), "node 2 is connected and uploads nothing")
}

func TestUnsignedOrDamagedChunkIsNotArchived(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(4)
	node := c.nodes[0]
	sealed := node.Chunks.ListSealedChunks()
	node.GetCheckpointVersion = func() ledger.Version { return sealed[1].LastVersion - 1 }
	node.archiveAndPrune()
	require.Equal(t, sealed[1:], node.Chunks.ListSealedChunks())

	node.GetCheckpointVersion = func() ledger.Version { return sealed[1].LastVersion }
	file, err := node.options.FS.OpenReadWrite("/data/ledger/"+sealed[1].String(), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 1000)
	require.NoError(t, errors.Join(err, file.Close()))
	require.ErrorAs(t, node.runUntilIdle(node.archiveChunks), new(*chunkstore.DamageError))
	require.NoFileExists(t, c.getChunkPath(sealed[1]))
}

func TestDifferingObjectIsKeptAndStopsPruning(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(8)
	node := c.nodes[0]
	sealed := node.Chunks.ListSealedChunks()
	require.NoError(t, objectstore.CreateSmallObject(t.Context(), c.bucket, node.archive.GetChunkObjectName(sealed[2]), []byte("other")))
	for range 2 {
		node.archiveAndPrune()
		require.Len(t, node.GetStatus().Alarms, 1)
		require.Contains(t, node.GetStatus().Alarms[0], sealed[2].String())
		require.Equal(t, sealed[2:], node.Chunks.ListSealedChunks())
		node.restartArchiver()
	}
	content, err := os.ReadFile(c.getChunkPath(sealed[2]))
	require.NoError(t, err)
	require.Equal(t, "other", string(content))
	require.FileExists(t, c.getChunkPath(sealed[len(sealed)-1]), "later chunks are still archived")
	_, err = archiveaudit.NewSource(t.Context(), node.archive, c.directory).CompareAttestations(c.genesis, 0)
	failure, _ := errors.AsType[*audit.CheckError](err)
	require.Equal(t, sealed[2].FirstVersion, failure.Version)

	node.archiveAndPrune()
	require.NoError(t, os.Remove(c.getChunkPath(sealed[2])))
	node.archiveAndPrune()
	require.Empty(t, node.GetStatus().Alarms)
	require.Empty(t, node.Chunks.ListSealedChunks())
	c.requireAllFrames(node)
}

func TestObjectThatChangesAfterItsUploadIsNotPruned(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(8)
	sealed := c.nodes[0].Chunks.ListSealedChunks()
	c.nodes[0].archiveAndPrune()
	require.NoError(t, os.Remove(c.getChunkPath(sealed[1])))
	c.flipByte(c.getChunkPath(sealed[3]), 2000)
	for range 2 {
		c.nodes[1].archiveAndPrune()
		require.Equal(t, sealed[3:], c.nodes[1].Chunks.ListSealedChunks())
		require.Len(t, c.nodes[1].GetStatus().Alarms, 1)
	}
	require.FileExists(t, c.getChunkPath(sealed[1]), "a node that still has a lost chunk uploads it again")
}

func TestDamagedObjectDoesNotCountAsArchived(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(8)
	sealed := c.nodes[0].Chunks.ListSealedChunks()
	c.nodes[0].archiveAndPrune()
	c.flipByte(c.getChunkPath(sealed[3]), 2000)
	c.nodes[1].options.RetentionBytes = 1 << 30
	c.nodes[1].archiveAndPrune()
	require.Equal(t, sealed, c.nodes[1].Chunks.ListSealedChunks())
	require.Equal(t, sealed[2].LastVersion, c.nodes[1].GetStatus().ArchivedVersion)
}

func TestEmptyDirectoryIsNotTakenForTheArchive(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(4)
	c.nodes[0].archiveAndPrune()
	require.NoError(t, c.nodes[1].runUntilIdle(c.nodes[1].archiveChunks))
	require.NoError(t, os.RemoveAll(c.getObjectPath(c.genesis.LedgerID)))
	c.commitSnapshots(4)
	require.ErrorContains(t, c.nodes[0].runUntilIdle(c.nodes[0].archiveChunks), "lacks the pruned part")
	c.liveIDs = []ledger.NodeID{2}
	require.ErrorContains(t, c.nodes[1].runUntilIdle(c.nodes[1].archiveChunks), "lacks what this node archived")
	require.NoError(t, c.nodes[1].runUntilIdle(c.nodes[1].pruner.pruneChunks))
	require.EqualValues(t, 1, c.nodes[1].Chunks.GetFirstLocalVersion())
	require.NoDirExists(t, c.getObjectPath(c.genesis.LedgerID))
}

func TestRandomFailuresLoseNothingAndRaiseNoAlarm(t *testing.T) {
	for seed := range uint64(3) {
		c, random := newTestCluster(t, 4096, 600), rand.New(rand.NewPCG(seed, 0))
		for range 150 {
			c.bucket.shouldFail = func() bool { return random.IntN(8) == 0 }
			node := c.nodes[random.IntN(len(c.nodes))]
			var err error
			switch choice := random.IntN(20); {
			case choice < 2:
				c.commitSnapshots(1)
			case choice < 4:
				node.restartArchiver()
			case choice < 14:
				c.liveIDs = []ledger.NodeID{1, 2, 3}[random.IntN(3):]
				_, err = node.archiveChunks(t.Context())
			default:
				if _, err = newInspector(t.Context(), node.session).inspectIfDue(t.Context()); err == nil {
					_, err = node.pruner.pruneChunks(t.Context())
				}
			}
			if err != nil {
				require.ErrorIs(t, err, errInjected)
			}
			c.bucket.shouldFail = nil
			require.Empty(t, node.GetStatus().Alarms, "seed %d", seed)
			c.requireAllFrames(node)
		}
		require.Greater(t, c.nodes[2].Chunks.GetFirstLocalVersion(), ledger.Version(1))
	}
}

func TestPrunedReadsAreAuthenticated(t *testing.T) {
	c := newTestCluster(t, 1<<20, 60_000)
	c.commitSnapshots(9)
	node, reference := c.nodes[0], c.nodes[1].Chunks
	sealed := reference.ListSealedChunks()
	node.archiveAndPrune()
	for version := ledger.Version(1); int(version) <= len(c.frames); version++ {
		expected, expectedErr := reference.GetRootHash(version)
		actual, actualErr := node.Chunks.GetRootHash(version)
		require.NoError(t, errors.Join(expectedErr, actualErr))
		require.Equal(t, expected, actual)
	}
	file, err := node.Chunks.OpenChunkFile(sealed[1].FirstVersion)
	require.NoError(t, err)
	actual, err := io.ReadAll(file)
	require.NoError(t, err)
	expected, err := os.ReadFile(c.getChunkPath(sealed[1]))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))

	requireUnavailable := func(expectedText string) {
		t.Helper()
		node.restartArchiver()
		_, err := node.Chunks.ReadFrames(1, 1)
		require.ErrorIs(t, err, chunkstore.ErrArchiveUnavailable)
		require.NotErrorIs(t, err, ledger.ErrCorrupt, "it would start a repair of the local ledger")
		require.ErrorContains(t, err, expectedText)
	}
	c.bucket.shouldFail = func() bool { return true }
	requireUnavailable("injected")
	require.Empty(t, node.GetStatus().Alarms)
	c.bucket.shouldFail = nil

	c.flipByte(c.getChunkPath(sealed[0]), 100)
	requireUnavailable("Merkle tree")
	require.Len(t, node.GetStatus().Alarms, 1)
	c.flipByte(c.getObjectPath(node.archive.GetAttestationName(archive.AttestationKey{LastVersion: sealed[0].LastVersion, NodeID: 1})), 150)
	requireUnavailable("no valid attestation covers version 1")
}

func TestScrubFindsLostChunksAndResumes(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(10)
	sealed := c.nodes[0].Chunks.ListSealedChunks()
	for _, node := range c.nodes {
		node.archiveAndPrune()
	}
	c.flipByte(c.getChunkPath(sealed[2]), 500)
	for id := range ledger.NodeID(3) {
		require.NoError(t, os.Remove(c.getObjectPath(c.nodes[0].archive.GetAttestationName(archive.AttestationKey{LastVersion: sealed[4].LastVersion, NodeID: id + 1}))))
	}
	scrubAll := func(node *testNode) []string {
		require.NoError(t, node.runUntilIdle(newScrubber(t.Context(), node.session).scrubNextObject))
		return node.GetStatus().Alarms
	}
	require.Empty(t, scrubAll(c.nodes[0]), "only the last member scrubs")
	node := c.nodes[2]
	require.Len(t, scrubAll(node), 2)
	c.flipByte(c.getChunkPath(sealed[2]), 500)
	require.Len(t, scrubAll(node), 1)

	node.restartArchiver()
	require.Len(t, scrubAll(node), 1, "a restart finds the damage again")
}

func TestDetachedChunksAreComparedBeforeRemoval(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(4)
	stale := c.nodes[2]
	c.nodes = c.nodes[:2]
	c.commitSnapshots(4)
	first := c.nodes[0].Chunks.ListSealedChunks()[0]
	c.nodes[0].archiveAndPrune()
	start, err := c.nodes[0].Chunks.ReadChunkHeader(1)
	require.NoError(t, errors.Join(err, stale.Chunks.DeferChunksBefore(&start, true), stale.Chunks.EndDeferral()))

	file, err := stale.options.FS.OpenReadWrite(stale.Chunks.GetDetachedPath(first), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("other"), 1000)
	require.NoError(t, errors.Join(err, file.Close()))
	stale.archiveAndPrune()
	remaining, err := stale.Chunks.ListDetachedChunks()
	require.NoError(t, err)
	require.Equal(t, []ledger.ChunkName{first}, remaining)
	require.Len(t, stale.GetStatus().Alarms, 1)

	require.NoError(t, stale.Chunks.RemoveDetachedChunk(first))
	stale.archiveAndPrune()
	require.Empty(t, stale.GetStatus().Alarms)
}

func TestSnapshotsShareFilesExpireAndRestore(t *testing.T) {
	c := newTestCluster(t, 1<<20, 600)
	archived := c.nodes[0].archive
	archiveSnapshot := func(node *testNode) (uploadedCount int, stored archive.Snapshot) {
		t.Helper()
		c.bucket.createdNames = nil
		require.NoError(t, node.runUntilIdle(newSnapshotter(t.Context(), node.session).archiveSnapshotIfDue))
		stored, err := archived.ReadSnapshot(t.Context(), node.GetStatus().SnapshotVersion)
		require.NoError(t, err)
		return c.bucket.countCreated(archive.SnapshotFileDirectory), stored
	}
	c.commitSnapshots(2)
	archiveSnapshot(c.nodes[0])
	c.commitSnapshots(snapshot.BaseIntervalFlushes)
	_, first := archiveSnapshot(c.nodes[0])
	require.Contains(t, first.Files[0].Name, "base-")
	c.commitSnapshots(1)
	uploadedCount, _ := archiveSnapshot(c.nodes[1])
	require.Zero(t, uploadedCount, "node 2 waits for node 1")
	_, second := archiveSnapshot(c.nodes[0])
	reusedCount := 0
	for _, file := range second.Files {
		if extension := filepath.Ext(file.Name); (extension == ".sst" || extension == snapshot.DeltaSuffix) && file.Generation < first.GetVersion() {
			reusedCount++
		}
	}
	require.Greater(t, reusedCount, 2)

	c.liveIDs = []ledger.NodeID{2, 3}
	for range 3 {
		c.commitSnapshots(1)
		archiveSnapshot(c.nodes[1])
	}
	versions, err := archived.ListSnapshots(t.Context())
	require.NoError(t, err)
	require.Equal(t, []ledger.Version{ledger.Version(len(c.frames) - testSnapshotInterval), ledger.Version(len(c.frames))}, versions)
	referenced := map[string]bool{}
	var newest archive.Snapshot
	for _, version := range versions {
		newest, err = archived.ReadSnapshot(t.Context(), version)
		require.NoError(t, err)
		for _, file := range newest.Files {
			referenced[c.getObjectPath(archived.GetSnapshotFileName(file))] = true
		}
		fs := vfs.NewMem()
		require.NoError(t, archived.DownloadSnapshot(t.Context(), newest, fs, "/files", nil))
		restored, err := store.RestoreSnapshot(store.Options{FS: fs, DataDirectory: "/restored", Genesis: c.genesis}, "/files", version)
		require.NoError(t, err)
		require.Equal(t, version == versions[1], restored.GetPosition().Digest == c.digest)
		require.NoError(t, restored.Close())
	}
	remaining, err := filepath.Glob(c.getObjectPath(archived.GetObjectName(archive.SnapshotFileDirectory, "*")))
	require.NoError(t, err)
	require.Len(t, remaining, len(referenced))

	c.flipByte(c.getObjectPath(archived.GetSnapshotFileName(newest.Files[len(newest.Files)-1])), 0)
	require.ErrorIs(t, archived.DownloadSnapshot(t.Context(), newest, vfs.NewMem(), "/files", nil), archive.ErrDamaged)
}

func TestRunArchivesPrunesAndSavesItsProgress(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(4)
	node := c.nodes[0]
	node.options.PollInterval = time.Millisecond
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		node.Run(ctx, node.Replica)
	}()
	require.Eventually(t, func() bool { return node.Chunks.CountSealedChunks() == 0 && node.GetStatus().SnapshotVersion > 0 }, time.Minute, time.Millisecond)
	cancel()
	<-stopped
	require.Equal(t, node.Chunks.GetFirstLocalVersion()-1, NewArchiver(node.options).GetStatus().ArchivedVersion)
	node.options.Location = "elsewhere"
	require.Zero(t, NewArchiver(node.options).GetStatus().ArchivedVersion)
}

func TestChangedEndpointRequiresANewListing(t *testing.T) {
	node := newTestCluster(t, 4096, 600).nodes[0]
	for _, storedEndpoint := range []string{"", "https://old.example"} {
		node.options.Endpoint = storedEndpoint
		archiver := NewArchiver(node.options)
		archiver.updateProgress(func(p *progress) { p.IsInitialized, p.IsWhole, p.ListedVersion = true, true, 7 })
		require.NoError(t, archiver.saveProgress())
		expected := archiver.getProgress()
		require.Equal(t, expected, NewArchiver(node.options).getProgress())

		node.options.Endpoint = "https://new.example"
		expected.Endpoint, expected.IsWhole, expected.ListedVersion = node.options.Endpoint, false, 0
		require.Equal(t, expected, NewArchiver(node.options).getProgress(), "progress after the endpoint changed")
	}
}

func FuzzParseObjects(f *testing.F) {
	archived := archive.New(nil, "ledger")
	f.Add(archived.GetAttestationName(archive.AttestationKey{LastVersion: 12345678, NodeID: 3}))
	f.Add(`{"format_version": 1, "files": [{"name": "a", "sha256": ""}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		if key, isValid := archived.ParseAttestationName(text); isValid {
			require.Greater(t, text, archived.GetAttestationStem(key.LastVersion))
		}
		var stored archive.Snapshot
		if archive.DecodeVersionedJSON([]byte(text), &stored) == nil {
			require.Equal(t, archive.FormatVersion, stored.FormatVersion)
		}
	})
}

func TestListLedgerIDsSkipsOtherObjects(t *testing.T) {
	bucket, err := objectstore.Open(objectstore.Location{Directory: t.TempDir()}, objectstore.Options{})
	require.NoError(t, err)
	expected := []string{strings.Repeat("1", 32), strings.Repeat("b", 32)}
	for _, name := range []string{expected[0] + "/archive.json", expected[0] + "/ledger/x", "README", "a/b/c", expected[1] + "/archive.json", "z/ü"} {
		require.NoError(t, objectstore.CreateSmallObject(t.Context(), bucket, name, nil))
	}
	actual, err := archive.ListLedgerIDs(t.Context(), bucket, 5)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
