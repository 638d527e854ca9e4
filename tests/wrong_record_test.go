//go:build process

package tests

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/engine"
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

// restartWithChangedValue adds addend to the first byte of forgedKeyValue in the target's tables. A running node would detect that.
func (c *storageCluster) restartWithChangedValue(addend byte) {
	t := c.t
	require.NoError(t, c.target.Terminate(c.ctx))
	for _, path := range c.listFiles("store/*.sst") {
		table, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(table, []byte(forgedKeyValue[1:])) - 1; offset >= 0 && (table[offset] == forgedKeyValue[0]) == (addend == 1) {
			changePagedTableByte(t, table, offset, offset+len(forgedKeyValue), addend)
			require.NoError(t, os.WriteFile(path, table, 0o600))
		}
	}
	forgeManifests(t, c.target)
	// The node would verify the digest of a store without a hash. The engine alone stores the hash of the altered tables.
	rehashed, err := engine.Open(engine.Options{FS: vfs.Default, Deterministic: true}, filepath.Join(c.target.DataDirectory, datadir.StoreDirectoryName))
	require.NoError(t, err)
	require.NoError(t, rehashed.Close())
	require.NoError(t, c.target.Start())
	require.NoError(t, c.WaitUntilReady(c.ctx))
}

// startClusterWithWrongRecord returns a cluster whose files are intact, and whose leader has
// read an altered row for the record of id. The digest of every replica then differs from its rows.
func startClusterWithWrongRecord(t *testing.T) (c *storageCluster, id ledger.TransactionID) {
	t.Helper()
	c = startStorageCluster(t)
	// Each start begins a scrub. At the lowest rate, it stays within these rows until the test restarts the node.
	padding := make([]byte, 100<<10)
	for index := range 2 * pacing.BurstBytes / len(padding) {
		_, _ = rand.Read(padding)
		_, err := c.writer.Put(c.ctx, fmt.Sprintf("a-padding-%d", index), padding)
		require.NoError(t, err)
	}
	replaceScrubRate := func(oldRate, newRate string) {
		editFile(t, c.getConfigPath(c.target), func(content []byte) []byte {
			return bytes.Replace(content, []byte(`scrub_per_second = "`+oldRate), []byte(`scrub_per_second = "`+newRate), 1)
		})
	}
	c.waitForFirstScrubs()
	replaceScrubRate("100 MiB", "1 KiB")
	// On a busy machine, another node can take the leadership back before the write.
	for isWrong := false; !isWrong; {
		putForgeableKey(c.ctx, t, c.writer)
		c.writeKeys(2 * storageSnapshotInterval)
		c.waitUntilFlushed(c.Nodes...)
		c.restartWithChangedValue(1)
		c.moveLeadership(c.target)
		id = putForgeableKey(c.ctx, t, c.writer)
		status, err := c.target.GetStatus(c.ctx)
		isWrong = err == nil && status.Role == cluster.RoleLeader && status.Term == id.Term
		c.restartWithChangedValue(0xff)
	}
	replaceScrubRate("1 KiB", "100 MiB")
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

func TestUnhashedStoresThatShareADigestMismatchServeWithoutARebuild(t *testing.T) {
	t.Parallel()
	c, id := startClusterWithWrongRecord(t)
	require.NoError(t, c.Stop(c.ctx))
	for _, node := range c.Nodes {
		forgeManifests(t, node)
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, datadir.DigestOffsetsFileName)))
	}
	forEachNode(t, c.Nodes, (*localcluster.Node).Start)
	require.NoError(t, c.WaitUntilReady(c.ctx))
	require.Zero(t, c.getMetric(formatRepairSeries("store")))
	for _, node := range c.Nodes {
		requireDigestOffset(t, node)
		c.requireCommittedID(node, id)
	}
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

// The voters compare the rows of their snapshot files, so their agreement must not excuse other rows in the tables.
func TestDigestMismatchOnlyInTheTablesIsRebuilt(t *testing.T) {
	t.Parallel()
	startStorageCluster(t).requireRebuildOfAlteredTables()
}

func TestAcceptedDigestOffsetExcusesNoAlteredTable(t *testing.T) {
	t.Parallel()
	c, _ := startClusterWithWrongRecord(t)
	require.NoError(t, c.Stop(c.ctx))
	forEachNode(t, c.Nodes, (*localcluster.Node).Start)
	c.waitForFirstScrubs()
	require.NoError(t, c.WaitUntilReady(c.ctx))
	requireDigestOffset(t, c.target)
	c.requireRebuildOfAlteredTables()
}

// requireRebuildOfAlteredTables alters a row in the target's tables, and leaves its snapshot files intact.
func (c *storageCluster) requireRebuildOfAlteredTables() {
	t := c.t
	putForgeableKey(c.ctx, t, c.writer)
	c.writeKeys(2 * storageSnapshotInterval)
	c.waitUntilFlushed(c.Nodes...)
	require.NoError(t, c.target.Terminate(c.ctx))
	// A table may be a hard link to a delta, which must stay intact.
	for _, path := range c.listFiles("store/*.sst") {
		table, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.WriteFile(path, table, 0o600))
	}
	countMismatches := func() int {
		log, err := os.ReadFile(c.target.LogPath)
		require.NoError(t, err)
		return bytes.Count(log, []byte("store must be rebuilt"))
	}
	earlierCount := countMismatches()
	require.NoError(t, c.target.Start())
	c.restartWithChangedValue(1)

	waitUntil(c.ctx, t, "the scrub finds the mismatch", func() bool { return countMismatches() > earlierCount })
	require.NoError(t, c.WaitUntilReady(c.ctx))
	item, err := newClient(t, c.target.Endpoint).Get(c.ctx, forgedKey)
	require.NoError(t, err)
	require.True(t, forgedKeyValue == string(item.Value), "the node serves the altered value again")
}
