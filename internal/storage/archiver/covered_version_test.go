package archiver

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

func TestCoveredVersionExcludesUnsignedTransactions(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	node := c.nodes[0]
	c.commitSigned(2)
	require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
	expected := ledger.Version(len(c.frames))
	require.Equal(t, expected, node.GetStatus().CoveredVersion)

	// The archive ends with a sealed chunk, and the open one has its checkpoint.
	c.commitSigned(42)
	require.NoError(t, node.Chunks.Sync())
	require.NoError(t, node.runUntilIdle(node.sampleLag))
	require.NoError(t, node.runUntilIdle(node.archiveChunks))
	require.Greater(t, node.GetStatus().RestorableVersion, expected)
	require.Equal(t, expected, node.GetStatus().CoveredVersion, "an unsigned transaction is covered")

	// A transaction commits between the end of a checkpoint's tree and its record.
	verifier, err := node.getVerifier()
	require.NoError(t, err)
	signedVersion := ledger.Version(len(c.frames))
	root, err := node.Chunks.GetRootHash(signedVersion)
	require.NoError(t, err)
	signed := verifier.NewCheckpoint(signedVersion, root)
	c.appendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{{Key: []byte("unsigned"), Value: []byte("value")}}})
	c.appendRecord(ledger.Record{Kind: ledger.KindCheckpoint, Payload: verifier.EncodeNote(signed, map[ledger.NodeID][]byte{1: node.options.Signer.SignCheckpoint(signed)})})
	node.GetCheckpointVersion = func() ledger.Version { return signedVersion }
	require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
	require.EqualValues(t, len(c.frames), node.GetStatus().RestorableVersion)
	require.Equal(t, signedVersion, node.GetStatus().CoveredVersion, "an unsigned transaction is covered")
}

func TestCoveredVersionSurvivesALongOutageInBoundedMemory(t *testing.T) {
	meter := lagMeter{maxLag: testMaxLag}
	meter.setArchivedVersion(10, time.Now())
	const lastVersion = 50 * maxLagSampleCount
	for version := ledger.Version(10); version <= lastVersion; version += 10 {
		meter.addCheckpoint(checkpointRecord{version - 1, version, version})
		require.EqualValues(t, 10, meter.getCoveredVersion(meter.getArchivedVersion()))
		require.LessOrEqual(t, len(meter.checkpoints), maxLagSampleCount)
	}
	meter.setArchivedVersion(lastVersion, time.Now())
	require.EqualValues(t, lastVersion, meter.getCoveredVersion(meter.getArchivedVersion()))
}

func TestCoveredVersionNeedsACheckpointBeforeAConflict(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	node := c.nodes[0]
	c.commitSigned(100)
	require.NoError(t, node.Chunks.Sync())
	require.NoError(t, node.runUntilIdle(node.archiveChunks))
	require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
	require.EqualValues(t, len(c.frames), node.GetStatus().CoveredVersion)
	last, _ := node.Chunks.FindSealedChunk(node.Chunks.GetLastSealedVersion())
	_ = node.updateAlarm(alarmKey{alarmConflict, last.FirstVersion}, archive.ErrDamaged)
	require.Equal(t, last.FirstVersion-1, node.GetStatus().RestorableVersion)
	require.Zero(t, node.GetStatus().CoveredVersion, "a checkpoint after the conflict counts")
}

func TestOnlyAnIntactArchivedChunkIsVerified(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(8)
	node := c.nodes[0]
	name, _ := node.Chunks.FindSealedChunk(1)
	require.False(t, node.HasVerifiedChunk(t.Context(), name), "an absent object counts")
	node.archiveAndPrune()
	require.True(t, node.HasVerifiedChunk(t.Context(), name))
	require.False(t, node.HasVerifiedChunk(t.Context(), ledger.ChunkName{FirstVersion: name.FirstVersion, LastVersion: name.LastVersion + 1}))
	require.NoError(t, os.Truncate(c.getChunkPath(name), 200))
	require.False(t, node.HasVerifiedChunk(t.Context(), name), "a damaged object counts")
}
