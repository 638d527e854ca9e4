package archiver

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/ledger"
)

// destroyLocalChunk deletes the file of chunk name, and with keepsFile leaves invalid content in it.
func (n *testNode) destroyLocalChunk(name ledger.ChunkName, keepsFile bool) {
	path := "/data/ledger/" + name.String()
	require.NoError(n.t, n.options.FS.Remove(path))
	if keepsFile {
		file, err := n.options.FS.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(n.t, err)
		_, err = file.Write(make([]byte, 4000))
		require.NoError(n.t, errors.Join(err, file.Close()))
	}
}

func TestAcceptedLossOfAnUnarchivedChunkResumesArchivingAndPruning(t *testing.T) {
	for lostIndex := range 6 {
		for _, keepsFile := range []bool{false, true} {
			t.Run(fmt.Sprintf("index=%d/keeps_file=%t", lostIndex, keepsFile), func(t *testing.T) {
				c := newTestCluster(t, 4096, 600)
				c.commitSnapshots(12)
				node := c.nodes[0]
				sealed := node.Chunks.ListSealedChunks()
				lost := sealed[lostIndex]
				node.destroyLocalChunk(lost, keepsFile)
				node.options.AcceptedLossVersion = lost.LastVersion - 1
				require.ErrorIs(t, node.runUntilIdle(node.archiveChunks), ledger.ErrCorrupt, "a required chunk is skipped")

				node.options.AcceptedLossVersion = lost.LastVersion
				node.restartArchiver()
				require.NoError(t, node.runUntilIdle(node.archiveChunks), "the accepted loss stops the archive")
				// Each retention makes one more chunk the start of the local ledger.
				for retainedCount := len(sealed); retainedCount >= 0; retainedCount-- {
					node.options.RetentionBytes = int64(retainedCount) * 4096
					node.archiveAndPrune()
				}
				require.Empty(t, node.GetStatus().Alarms)
				require.Equal(t, sealed[len(sealed)-1].LastVersion, node.GetStatus().ArchivedVersion)
				require.Zero(t, node.Chunks.CountSealedChunks())
				detached, err := node.Chunks.ListDetachedChunks()
				require.NoError(t, err)
				for _, name := range sealed {
					if _, err := node.archive.FindChunk(t.Context(), name); name.FirstVersion > lost.LastVersion {
						require.NoError(t, err)
					} else if err != nil && (name != lost || keepsFile) {
						require.Contains(t, detached, name, "an unarchived file is deleted")
					}
				}
			})
		}
	}
}

func TestIncrementsFollowAnAcceptedLossOfTheLastSealedChunk(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(4)
	c.commitSigned(1)
	node := c.nodes[0]
	require.NoError(t, node.Chunks.Sync())
	sealed := node.Chunks.ListSealedChunks()
	lost := sealed[len(sealed)-1]
	node.destroyLocalChunk(lost, false)
	node.options.AcceptedLossVersion = lost.LastVersion
	require.NoError(t, errors.Join(node.runUntilIdle(node.archiveChunks), node.archiveRecordsAtLag(testMaxLag)))
	require.EqualValues(t, len(c.frames), node.lag.getArchivedVersion())
}

func TestPeerArchivesTheChunkThatTheUploaderSkipped(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(8)
	lost := c.nodes[0].Chunks.ListSealedChunks()[2]
	c.nodes[0].destroyLocalChunk(lost, false)
	for _, node := range c.nodes {
		node.options.AcceptedLossVersion = lost.LastVersion
		node.archiveAndPrune()
		require.Zero(t, node.Chunks.CountSealedChunks())
	}
	c.requireAllFrames(c.nodes[0])
}

func TestRunningArchiveResumesAfterAnAcceptedLossAndKeepsItsIncrements(t *testing.T) {
	c := newTestCluster(t, 4096, 100)
	node := c.nodes[0]
	for node.Chunks.CountSealedChunks() == 0 {
		c.commitSigned(3)
		require.NoError(t, node.Chunks.Sync())
	}
	c.commitSigned(1)
	require.NoError(t, errors.Join(node.runUntilIdle(node.archiveChunks), node.archiveRecordsAtLag(testMaxLag)))
	expected := c.listIncrements()
	require.NotEmpty(t, expected)
	for range 40 {
		c.commitSigned(5)
	}
	require.NoError(t, node.Chunks.Sync())
	lost, _ := node.Chunks.FindSealedChunk(expected[0].FirstVersion)
	node.destroyLocalChunk(lost, false)
	node.options.AcceptedLossVersion = lost.LastVersion
	node.restartArchiver()
	require.NoError(t, node.runUntilIdle(node.archiveChunks), "the check of the location needs the lost chunk")
	node.inspectArchive()
	require.Greater(t, node.getPrunableArchivedVersion(), lost.LastVersion)
	require.NoError(t, node.runUntilIdle(newIncrementWriter(t.Context(), node.session).deleteSupersededIncrements))
	require.Equal(t, expected, c.listIncrements(), "the last copy is deleted")
}

// newClusterWithIncrements returns a cluster whose archive ends with the increments of chunk next, which is sealed and has successors.
func newClusterWithIncrements(t *testing.T, archivedCount int) (c *testCluster, next ledger.ChunkName, increments []archive.Increment) {
	c = newTestCluster(t, 4096, 100)
	node := c.nodes[0]
	sealChunks := func(chunkCount int) {
		for node.Chunks.CountSealedChunks() < chunkCount {
			c.commitSigned(1)
			require.NoError(t, node.Chunks.Sync())
		}
		c.commitSigned(1)
	}
	sealChunks(archivedCount)
	require.NoError(t, errors.Join(node.runUntilIdle(node.archiveChunks), node.archiveRecordsAtLag(testMaxLag)))
	increments = c.listIncrements()
	require.NotEmpty(t, increments)
	sealChunks(archivedCount + 3)
	return c, node.Chunks.ListSealedChunks()[archivedCount], increments
}

func TestIncrementsOfASkippedChunkStayUntilAnIntactObjectHoldsThem(t *testing.T) {
	for archivedCount := range 6 {
		t.Run(fmt.Sprintf("archived_count=%d", archivedCount), func(t *testing.T) {
			c, lost, increments := newClusterWithIncrements(t, archivedCount)
			node, peer := c.nodes[0], c.nodes[1]
			node.destroyLocalChunk(lost, false)
			_, err := node.checkLocation(t.Context())
			require.ErrorIs(t, err, ledger.ErrCorrupt, "a comparison with a required chunk is skipped")

			node.options.AcceptedLossVersion = lost.LastVersion
			node.restartArchiver()
			require.NoError(t, node.runUntilIdle(node.archiveChunks), "the accepted loss fails the location check")
			require.Equal(t, node.Chunks.GetLastSealedVersion(), node.GetStatus().ArchivedVersion)
			deleteIncrements := func() {
				node.inspectArchive()
				require.NoError(t, node.runUntilIdle(newIncrementWriter(t.Context(), node.session).deleteSupersededIncrements))
			}
			deleteIncrements()
			require.Equal(t, increments, c.listIncrements(), "the last copy is deleted")

			require.NoError(t, peer.Chunks.Sync())
			require.NoError(t, peer.attester.archiveChunk(t.Context(), lost))
			c.flipByte(c.getChunkPath(lost), 1000)
			deleteIncrements()
			require.Equal(t, increments, c.listIncrements(), "a damaged chunk supersedes the increments")
			c.flipByte(c.getChunkPath(lost), 1000)
			deleteIncrements()
			require.Empty(t, c.listIncrements())
		})
	}
}

func TestAcceptedLossAddsNothingToAnotherHistory(t *testing.T) {
	first, second := newTestCluster(t, 4096, 600), newTestCluster(t, 4096, 600)
	first.commitSnapshots(2)
	second.commitSnapshots(2)
	_ = second.random.Uint64() // The histories differ from here on.
	first.commitSnapshots(6)
	second.commitSnapshots(12)
	archiving, node := first.nodes[0], second.nodes[0]
	require.NoError(t, archiving.runUntilIdle(archiving.archiveChunks))
	lost, _ := node.Chunks.FindSealedChunk(archiving.Chunks.GetLastSealedVersion())
	require.NotEqual(t, archiving.Chunks.GetLastSealedVersion(), lost.LastVersion, "the root at a chunk's end does not need that chunk")
	node.destroyLocalChunk(lost, false)
	node.options.Bucket, node.options.AcceptedLossVersion = first.bucket, lost.LastVersion
	node.restartArchiver()
	_, err := node.checkLocation(t.Context())
	require.ErrorIs(t, err, archive.ErrOtherHistory, "another history is extended")
}

func TestReaderResumesAtTheIncrementsAfterASkippedChunk(t *testing.T) {
	for _, archivedCount := range []int{0, 2} {
		for _, hasIncrements := range []bool{false, true} {
			t.Run(fmt.Sprintf("archived_count=%d/has_increments=%t", archivedCount, hasIncrements), func(t *testing.T) {
				c := newTestCluster(t, 4096, 100)
				node := c.nodes[0]
				sealChunks := func(chunkCount int) {
					for node.Chunks.CountSealedChunks() < chunkCount {
						c.commitSigned(1)
						require.NoError(t, node.Chunks.Sync())
					}
					c.commitSigned(1)
				}
				sealChunks(archivedCount)
				require.NoError(t, node.runUntilIdle(node.archiveChunks))
				expected := node.Chunks.ListSealedChunks()
				if hasIncrements {
					require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
					expected = append(expected, ledger.ChunkName{FirstVersion: node.Chunks.GetLastSealedVersion() + 1})
				}
				sealChunks(archivedCount + 1)
				lost := node.Chunks.ListSealedChunks()[archivedCount]
				node.destroyLocalChunk(lost, false)
				node.options.AcceptedLossVersion = lost.LastVersion
				require.NoError(t, errors.Join(node.runUntilIdle(node.archiveChunks), node.archiveRecordsAtLag(testMaxLag)))
				c.commitSigned(1)
				require.NoError(t, node.archiveRecordsAtLag(testMaxLag))

				open, chunks := ledger.ChunkName{FirstVersion: lost.LastVersion + 1}, archiveaudit.NewSource(t.Context(), node.archive, c.directory)
				for range 2 {
					names, err := chunks.ListChunks(0)
					require.NoError(t, errors.Join(err, chunks.GetTailDamage()), "the restorable records are unreadable")
					require.Equal(t, append(expected, open), names)
					require.True(t, bytes.HasSuffix(chunks.FindAssembledChunk(open), bytes.Join(c.frames[lost.LastVersion:], nil)))
				}

				chunks.RejectsForeignFiles = true
				_, err := chunks.ListChunks(lost.LastVersion)
				require.ErrorIs(t, err, archive.ErrDamaged, "an audit ignores the gap")
				names, err := chunks.ListChunks(open.FirstVersion)
				require.NoError(t, err)
				require.Equal(t, []ledger.ChunkName{open}, names[min(archivedCount, 1):])

				for _, stored := range slices.Backward(c.listIncrements()) {
					c.flipByte(c.getObjectPath(node.archive.GetIncrementName(stored)), 90)
					chunks = archiveaudit.NewSource(t.Context(), node.archive, c.directory)
					_, err = chunks.ListChunks(0)
					require.NoError(t, err)
					require.ErrorIs(t, chunks.GetTailDamage(), archive.ErrDamaged, "damage after the gap is ignored")
				}
			})
		}
	}
}
