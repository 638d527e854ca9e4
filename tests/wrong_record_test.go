package tests

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// waitForFirstScrubs returns when the next scrub of each store is an hour away.
func (c *storageCluster) waitForFirstScrubs() {
	observed := *c
	for _, observed.target = range c.Nodes {
		observed.waitForMetric(`scrub_passes_total{kind="store"}`)
	}
}

// startClusterWithWrongRecord returns a cluster whose files are intact, and whose leader has
// read an altered row for the record of id. The digest of every replica then differs from its rows.
func startClusterWithWrongRecord(t *testing.T) (c *storageCluster, id ledger.TransactionID) {
	t.Helper()
	c = startStorageCluster(t)
	firstID := putForgeableKey(c.ctx, t, c.writer)
	c.writeKeys(2 * storageSnapshotInterval)
	c.waitUntilFlushed(c.Nodes...)
	c.waitForFirstScrubs()
	for _, change := range []byte{1, 0xff} {
		// A running node would detect the edit through the roots of its tables.
		require.NoError(t, c.target.Terminate(c.ctx))
		for _, path := range c.listFiles("store/*.sst") {
			table, err := os.ReadFile(path)
			require.NoError(t, err)
			if offset := bytes.Index(table, []byte(forgedKeyValue[1:])) - 1; offset >= 0 {
				changePagedTableByte(t, table, offset, offset+len(forgedKeyValue), change)
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				require.NoError(t, err)
				_, err = file.Write(table)
				require.NoError(t, errors.Join(err, file.Close()))
			}
		}
		forgeManifests(t, c.target)
		require.NoError(t, c.target.Start())
		require.NoError(t, c.WaitUntilReady(c.ctx))
		c.moveLeadership(c.target)
		if change == 1 {
			id = putForgeableKey(c.ctx, t, c.writer)
		}
	}
	require.Greater(t, id.Version, firstID.Version)
	c.writeKeys(baseWriteCount)
	c.trimWALs(c.Nodes...)
	return c, id
}

func requireDigestOffset(t *testing.T, node *localcluster.Node) {
	t.Helper()
	require.FileExists(t, filepath.Join(node.DataDirectory, datadir.DigestOffsetsFileName))
}

func TestDigestMismatchThatAMajoritySharesIsNoDamage(t *testing.T) {
	t.Parallel()
	c, id := startClusterWithWrongRecord(t)
	require.NoError(t, c.Stop(c.ctx))
	// An earlier release has marked two stores as damaged, and the scrub finds the mismatch in the third.
	for _, node := range c.Nodes[:2] {
		require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory, datadir.DamageFileName),
			[]byte("verify state at 3.50: store is damaged: computed digest=12 key_count=1205, expected digest=34 key_count=1209"), 0o600))
	}
	forEachNode(t, c.Nodes, (*localcluster.Node).Start)
	c.waitForMetric(`scrub_passes_total{kind="store"}`)
	require.NoError(t, c.WaitUntilReady(c.ctx))
	require.Zero(t, c.getMetric(formatRepairSeries("store")))
	for _, node := range c.Nodes {
		requireDigestOffset(t, node)
		c.requireCommittedID(node, id)
	}

	forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill, (*localcluster.Node).WipeDisk, (*localcluster.Node).Start)
	c.waitForMetric(`scrub_passes_total{kind="store"}`)
	requireDigestOffset(t, c.target)
	c.requireRecovery()
}

func TestBackupAndRecoveryKeepALedgerWithAWrongRecord(t *testing.T) {
	t.Parallel()
	c, id := startClusterWithWrongRecord(t)
	location := t.TempDir()
	runCommand(c.ctx, t, listBackupArguments(c.Cluster, location, "--skip-history")...)
	require.NoError(t, c.Stop(c.ctx))
	for _, command := range [][]string{{"restore", location}, {"recover", c.Nodes[0].DataDirectory}} {
		// A single node has no peer to compare its rows with.
		child, _ := startChildCluster(c.ctx, t, c.Cluster, 1, command...)
		restored := &storageCluster{Cluster: child, ctx: c.ctx, t: t, target: child.Nodes[0]}
		requireDigestOffset(t, restored.target)
		restored.waitForMetric(`scrub_passes_total{kind="store"}`)
		restored.requireCommittedID(restored.target, id)
	}
}
