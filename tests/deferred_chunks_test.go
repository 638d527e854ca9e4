//go:build process

package tests

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// wipeTargetAndHoldCopy leaves c.target stopped. It cannot copy the chunk with firstID until releaseCopy is called.
func wipeTargetAndHoldCopy(t *testing.T) (c *storageCluster, firstID client.TransactionID, releaseCopy func()) {
	c = startStorageCluster(t)
	first, err := c.writer.Put(c.ctx, "old", []byte("value"))
	require.NoError(t, err)
	_, err = c.writer.Put(c.ctx, "old", []byte("later value"))
	require.NoError(t, err)
	c.writeKeys(snapshot.BaseIntervalFlushes * storageSnapshotInterval)
	waitUntil(c.ctx, t, "a checkpoint covers the base", func() bool { return getStatus(c.ctx, t, c.Nodes[0]).CheckpointVersion >= ledger.Version(c.writeCount) })
	c.writeKeys(baseWriteCount - c.writeCount)
	c.trimWALs(c.Nodes...)

	// Padding before the footer gives this chunk exactly the size limit. Its records stay readable, but a copy
	// cannot tell it from a longer file that was cut off, and so waits.
	heldName := filepath.Base(c.listFiles("ledger/*.chunk")[3])
	intact, err := os.ReadFile(filepath.Join(c.target.GetLedgerDirectory(), heldName))
	require.NoError(t, err)
	writeHeldChunk := func(content []byte) {
		for _, node := range c.Nodes[:2] {
			require.NoError(t, durable.ReplaceFile(vfs.Default, filepath.Join(node.GetLedgerDirectory(), heldName), content))
		}
	}
	forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill, (*localcluster.Node).WipeDisk)
	padding := make([]byte, storageChunkSizeBytes+2*ledger.MaxRecordBytes-len(intact))
	writeHeldChunk(bytes.Replace(intact, []byte(ledger.FooterMagic), slices.Concat(padding, []byte(ledger.FooterMagic)), 1))
	return c, first.TransactionID, func() { writeHeldChunk(intact) }
}

func TestLastHolderOfOldChunksIsNotRemoved(t *testing.T) {
	t.Parallel()
	c, firstID, releaseCopy := wipeTargetAndHoldCopy(t)
	require.NoError(t, c.target.Start())
	require.NoError(t, c.WaitUntilReady(c.ctx))
	operator := newClient(t, c.target.Endpoint)
	_, err := operator.RemoveMember(c.ctx, c.Nodes[0].ID)
	require.NoError(t, err)
	for _, leader := range c.Nodes[1:] {
		_, err = operator.TransferLeadership(c.ctx, leader.ID)
		require.NoError(t, err)
		_, err = operator.RemoveMember(c.ctx, c.Nodes[1].ID)
		require.ErrorContains(t, err, "too few copies of the old chunks")
	}

	releaseCopy()
	waitUntil(c.ctx, t, "the old chunks are copied", func() bool { return c.getMetric("deferred_version") == 0 })
	_, err = operator.RemoveMember(c.ctx, c.Nodes[1].ID)
	require.NoError(t, err)
	item, err := operator.GetAsOf(c.ctx, "old", firstID)
	require.NoError(t, err)
	require.Equal(t, "value", string(item.Value))
}

func TestRebuiltNodeServesAndVotesBeforeItHasOldChunks(t *testing.T) {
	t.Parallel()
	c, firstID, releaseCopy := wipeTargetAndHoldCopy(t)

	// The second start follows a crash with an incomplete ledger.
	for range 2 {
		require.NoError(t, c.target.Start())
		require.NoError(t, c.WaitUntilReady(c.ctx))
		require.Contains(t, strings.Join(getStatus(c.ctx, t, c.target).Alarms, ""), cluster.IncompleteLedgerAlarm)
		require.Greater(t, c.getMetric("deferred_version"), float64(firstID.Version))
		reader := newClient(t, c.target.Endpoint)
		item, err := reader.GetAsOf(c.ctx, "old", firstID)
		require.NoError(t, err)
		require.Equal(t, "value", string(item.Value))
		receipt, err := reader.GetReceipt(c.ctx, firstID)
		require.NoError(t, err)
		expected, err := c.writer.GetReceipt(c.ctx, firstID)
		require.NoError(t, err)
		require.Equal(t, expected.Record, receipt.Record)
		runCommand(c.ctx, t, "backup", t.TempDir(), "--endpoints", c.target.Endpoint)
		require.NoError(t, c.target.Kill())
	}
	output, err := exec.CommandContext(c.ctx, binaryPath, "audit", "verify", c.target.GetLedgerDirectory(), "--trust", c.TrustPath).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "has not yet copied")

	require.NoError(t, c.target.Start())
	require.NoError(t, c.Nodes[0].Kill())
	c.writeKeys(1)
	require.NoError(t, c.Nodes[0].Start())
	releaseCopy()
	c.requireRecovery()
	require.NoFileExists(t, c.target.GetLedgerDirectory()+ledger.IncompleteMarkerSuffix)
}
