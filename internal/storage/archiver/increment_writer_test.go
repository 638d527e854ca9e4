package archiver

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/testkit/tier"
	"hubbard.example/ledgerkv/ledger"
)

// appendRecord adds record, after a snapshot record if one is due, to every node's chunks but not to its store.
func (c *testCluster) appendRecord(record ledger.Record) {
	if c.genesis.IsSnapshotVersion(ledger.Version(len(c.frames)+1)) && record.Kind != ledger.KindSnapshot {
		c.appendRecord(ledger.Record{Kind: ledger.KindSnapshot, Payload: c.digest[:]})
	}
	record.ID, record.Time = ledger.TransactionID{Term: 2, Version: ledger.Version(len(c.frames) + 1)}, 1
	c.digest.ApplyRecord(&record)
	c.frames = append(c.frames, record.AppendFrame(nil))
	for _, node := range c.nodes {
		require.NoError(c.t, node.Chunks.AppendFrames(record.AppendFrame(nil)))
	}
}

// commitSigned appends transactions, and the record of a checkpoint that covers them.
func (c *testCluster) commitSigned(transactionCount int) {
	for range transactionCount {
		value := make([]byte, 1+c.random.Uint64()%uint64(c.maxValueBytes))
		_, _ = c.random.Read(value)
		c.appendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{{Key: fmt.Appendf(nil, "signed/%d", len(c.frames)), Value: value}}})
	}
	signed := ledger.Version(len(c.frames))
	root, err := c.nodes[0].Chunks.GetRootHash(signed)
	require.NoError(c.t, err)
	verifier, err := c.nodes[0].getVerifier()
	require.NoError(c.t, err)
	checkpoint, signatures := verifier.NewCheckpoint(signed, root), map[ledger.NodeID][]byte{}
	for _, node := range c.nodes {
		signatures[node.options.Signer.GetNodeID()] = node.options.Signer.SignCheckpoint(checkpoint)
		node.GetCheckpointVersion = func() ledger.Version { return signed }
	}
	c.appendRecord(ledger.Record{Kind: ledger.KindCheckpoint, Payload: verifier.EncodeNote(checkpoint, signatures)})
}

// archiveRecordsAtLag runs the increment writer as if the oldest unarchived record had waited for lag.
func (n *testNode) archiveRecordsAtLag(lag time.Duration) error {
	require.NoError(n.t, n.runUntilIdle(n.sampleLag))
	n.checkedAt.Store(nil)
	if len(n.lag.samples) > 0 {
		n.lag.samples[0].observedAt = time.Now().Add(-lag)
		n.lag.samples[len(n.lag.samples)-1].observedAt = time.Now().Add(-lag)
	}
	return n.runUntilIdle(newIncrementWriter(n.t.Context(), n.session).archiveNewRecords)
}

func (c *testCluster) listIncrements() []archive.Increment {
	increments, err := c.nodes[0].archive.ListIncrements(c.t.Context(), 0)
	require.NoError(c.t, err)
	return increments
}

func (c *testCluster) auditArchive() (*audit.VerifyResult, error) {
	chunks := archiveaudit.NewSource(c.t.Context(), c.nodes[0].archive, c.directory)
	chunks.RejectsForeignFiles = true
	return audit.Source{Archive: chunks}.Verify(c.t.Context(), audit.VerifyOptions{Genesis: c.genesis})
}

func (c *testCluster) requireArchiveComplete() {
	c.t.Helper()
	report, err := c.auditArchive()
	require.NoError(c.t, err)
	require.EqualValues(c.t, len(c.frames), report.LastID.Version)
	require.Equal(c.t, c.nodes[0].GetCheckpointVersion(), report.SignedVersion)
}

func TestIncrementsOfAnyWritersCompleteTheArchive(t *testing.T) {
	tier.SkipUnlessFull(t)
	for seed := range uint64(3) {
		c, random := newTestCluster(t, 1024<<(2*seed), 300), rand.New(rand.NewPCG(seed, 0))
		for range 60 {
			c.commitSigned(1 + random.IntN(4))
			index := random.IntN(len(c.nodes))
			node := c.nodes[index]
			c.liveIDs = []ledger.NodeID{1, 2, 3}[index:]
			if random.IntN(3) > 0 {
				require.NoError(t, node.Chunks.Sync())
			}
			c.bucket.shouldFail = func() bool { return random.IntN(6) == 0 }
			if err := node.archiveRecordsAtLag(testMaxLag); err != nil {
				require.ErrorIs(t, err, errInjected)
			}
			c.bucket.shouldFail = nil
			node.archiveAndPrune()
			require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
			require.NoError(t, node.runUntilIdle(newIncrementWriter(t.Context(), node.session).deleteSupersededIncrements))

			c.requireArchiveComplete()
			status := node.GetStatus()
			require.Empty(t, status.Alarms)
			require.Zero(t, status.Lag)
			require.EqualValues(t, len(c.frames), status.RestorableVersion)
			for _, stored := range c.listIncrements() {
				require.Greater(t, stored.LastVersion, status.ArchivedVersion)
			}
		}
	}
}

func TestIncrementsStayFewAndSmall(t *testing.T) {
	c := newTestCluster(t, 1<<20, 100)
	uploadedBytes := int64(0)
	for range 150 {
		c.commitSigned(1)
		require.NoError(t, c.nodes[0].archiveRecordsAtLag(testMaxLag))
		increments := c.listIncrements()
		require.Less(t, len(increments), 3*archive.MergeFactor)
		uploadedBytes += increments[len(increments)-1].SizeBytes
	}
	c.requireArchiveComplete()
	require.Less(t, int(uploadedBytes), 4*len(bytes.Join(c.frames, nil)))

	c.bucket.Bucket = nil
	require.NoError(t, c.nodes[0].archiveRecordsAtLag(testMaxLag), "an idle writer makes no request")
}

func TestNextMemberUploadsAnOverdueIncrement(t *testing.T) {
	c := newTestCluster(t, 1<<20, 100)
	c.commitSigned(3)
	require.NoError(t, c.nodes[0].archiveRecordsAtLag(testMaxLag/10))
	require.NoError(t, c.nodes[1].archiveRecordsAtLag(testMaxLag/3))
	require.Empty(t, c.listIncrements())
	require.GreaterOrEqual(t, c.nodes[1].GetStatus().Lag, testMaxLag/3)
	require.NoError(t, c.nodes[1].archiveRecordsAtLag(testMaxLag*2/3))
	require.NoError(t, c.nodes[0].archiveRecordsAtLag(testMaxLag))
	require.Equal(t, 1, c.bucket.countCreated(archive.IncrementDirectory))
	require.Zero(t, c.nodes[0].GetStatus().Lag)
}

func TestLostIncrementIsReportedAndReplaced(t *testing.T) {
	for name, damage := range map[string]func(c *testCluster, path string){
		"missing":   func(_ *testCluster, path string) { require.NoError(t, os.Remove(path)) },
		"truncated": func(_ *testCluster, path string) { require.NoError(t, os.Truncate(path, 100)) },
		"altered":   func(c *testCluster, path string) { c.flipByte(path, 90) },
	} {
		for index := range 3 {
			c := newTestCluster(t, 1<<20, 100)
			node := c.nodes[0]
			for range 3 {
				c.commitSigned(3)
				require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
			}
			damage(c, c.getObjectPath(node.archive.GetIncrementName(c.listIncrements()[index])))
			if _, err := c.auditArchive(); name != "missing" || index < 2 {
				require.ErrorIs(t, err, archive.ErrDamaged, "%s increment %d", name, index)
			}
			node.inspectArchive()
			if err := node.archiveRecordsAtLag(testMaxLag); err != nil {
				require.ErrorIs(t, err, errNotCurrent)
			}
			require.NoError(t, node.archiveRecordsAtLag(testMaxLag))
			c.requireArchiveComplete()
		}
	}
}

func TestLagOfALongOutageIsNeverUnderstated(t *testing.T) {
	var meter lagMeter
	start := time.Now()
	for version := ledger.Version(1); version <= 5000; version++ {
		meter.requireVersion(version, 0, start.Add(time.Duration(version)))
		require.LessOrEqual(t, len(meter.samples), maxLagSampleCount)
	}
	require.EqualValues(t, 4999, meter.measureBacklog(start.Add(5000)).lag)
	for version := ledger.Version(1); version < 5000; version++ {
		meter.setArchivedVersion(version, start.Add(time.Duration(version)))
		require.GreaterOrEqual(t, meter.measureBacklog(start.Add(5000)).lag, time.Duration(4999-version))
	}
}
