//go:build process

package tests

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	expiryKeyCount       = 8
	expiryTombstoneLimit = 5
)

// expiryModel holds the writes of each key, newest first.
type expiryModel map[string][]historyItem

type historyItem struct {
	id    ledger.TransactionID
	value string // empty for a delete
}

// writeAndDeleteKeys writes at random, then deletes every key in one transaction, whose version it returns.
func (m expiryModel) writeAndDeleteKeys(ctx context.Context, t *testing.T, c *localcluster.Cluster, random *rand.Rand) ledger.Version {
	// The previous release rejects a session, and a restored ledger a chosen ID without its tag.
	options := c.GetClientOptions()
	options.ClientID, options.FirstRequestNumber = fmt.Sprint(rand.Uint64(), ledger.GetClientTag(getLedgerID(t, c))), 1
	connection := connectToCluster(t, options)
	commitWrites := func(writes ...client.Write) ledger.Version {
		result, err := connection.Commit(ctx, client.Transaction{Writes: writes})
		require.NoError(t, err)
		for _, write := range writes {
			m[write.Key] = slices.Insert(m[write.Key], 0, historyItem{result.TransactionID, string(write.Value)})
		}
		return result.TransactionID.Version
	}
	var deletes []client.Write
	for index := range expiryKeyCount {
		commitWrites(client.Write{Key: fmt.Sprint("key/", random.IntN(expiryKeyCount)), Value: fmt.Appendf(nil, "%3000d", random.Uint64())})
		deletes = append(deletes, client.Write{Key: fmt.Sprint("key/", index), Delete: true})
	}
	return commitWrites(deletes...)
}

func waitForHorizon(ctx context.Context, t *testing.T, c *localcluster.Cluster, version ledger.Version) {
	t.Helper()
	for _, node := range c.Nodes {
		waitUntil(ctx, t, "the tombstones have expired", func() bool {
			return (&storageCluster{t: t, target: node}).getMetric("tombstone_horizon_version") >= float64(version)
		})
	}
}

func (m expiryModel) requireHistories(ctx context.Context, t *testing.T, c *localcluster.Cluster) {
	t.Helper()
	for _, node := range c.Nodes {
		connection := newClient(t, node.Endpoint)
		for index := range expiryKeyCount + 1 {
			key := fmt.Sprint("key/", index)
			var actual []historyItem
			for entry, err := range connection.IterateHistory(ctx, key, client.HistoryOptions{Limit: 1 + index}) {
				require.NoError(t, err)
				actual = append(actual, historyItem{entry.TransactionID, string(entry.Value)})
				item, err := connection.GetAsOf(ctx, key, entry.TransactionID)
				require.Equal(t, entry.Delete, errors.Is(err, client.ErrNotFound), err)
				require.Equal(t, entry.Value, item.Value)
			}
			require.Equal(t, m[key], actual, "%s on node %d", key, node.ID)
		}
	}
}

func TestHistoryOutlivesTheTombstonesOfAnUpgradedCluster(t *testing.T) {
	t.Parallel()
	ctx, model, random := newContext(t), expiryModel{}, rand.New(rand.NewPCG(1, 0))
	// Release 0.2.0 runs a ledger of 0.1.0 at cluster version 1, whose tombstones never expire.
	directory := loadScenario(t, "0.1.0-never-started")
	c := startStoredCluster(ctx, t, localcluster.Options{Binary: getPreviousBinary(t), Directory: directory, NodeCount: 3})
	lastVersion := model.writeAndDeleteKeys(ctx, t, c, random)
	require.Equal(t, ledger.ClusterVersion1, getStatus(ctx, t, c.Nodes[0]).ClusterVersion)
	require.NoError(t, errors.Join(c.Stop(ctx), c.AddSetting("tombstone_limit", expiryTombstoneLimit)))
	for _, node := range c.Nodes {
		runCommand(ctx, t, listMigrateArguments(directory, node.ID)...)
		node.SetBinary(binaryPath)
		require.NoError(t, node.Start())
	}
	require.NoError(t, c.WaitUntilReady(ctx))
	waitForClusterVersion2(ctx, t, c)
	finalizeUpgrade(ctx, t, c)
	waitForHorizon(ctx, t, c, lastVersion)
	waitForHorizon(ctx, t, c, model.writeAndDeleteKeys(ctx, t, c, random))
	rebuildNode(ctx, t, c)
	model.requireHistories(ctx, t, c)
	require.Zero(t, (&storageCluster{t: t, target: c.Nodes[0]}).getMetric("keys"))

	location := t.TempDir()
	runCommand(ctx, t, listBackupArguments(c, location)...)
	stopAndAudit(ctx, t, c)
	runCommand(ctx, t, "audit", "replay", "--archive", location, "--trust", c.TrustPath)
	child, _ := startChildCluster(ctx, t, c, 1, "restore", location)
	model.requireHistories(ctx, t, child)
}

func TestPrunedNodesReadExpiredDeletesFromTheArchive(t *testing.T) {
	t.Parallel()
	ctx, model, random := newContext(t), expiryModel{}, rand.New(rand.NewPCG(2, 0))
	options := localcluster.Options{
		NodeCount: 3, SnapshotInterval: 3, TombstoneLimit: expiryTombstoneLimit, Archive: config.ArchiveOptions{Location: t.TempDir(), LocalRetention: "0"},
	}
	c := startCluster(ctx, t, options)
	lastVersion := model.writeAndDeleteKeys(ctx, t, c, random)
	waitUntil(ctx, t, "the first deletes are pruned", func() bool {
		_, err := newClient(t, c.GetEndpoints()...).Put(ctx, "padding", make([]byte, 4000))
		require.NoError(t, err)
		return getStatus(ctx, t, c.Nodes[1]).Archive.PrunedVersion > lastVersion
	})
	waitForHorizon(ctx, t, c, lastVersion)
	waitForHorizon(ctx, t, c, model.writeAndDeleteKeys(ctx, t, c, random))
	rebuildNode(ctx, t, c)
	model.requireHistories(ctx, t, c)
	require.NoDirExists(t, filepath.Join(c.Nodes[2].DataDirectory, "deletions"))

	parts, err := filepath.Glob(filepath.Join(options.Archive.Location, "*", "deletions", "*", "part-*"))
	require.NoError(t, err)
	require.Len(t, parts, 2)
	flipMiddleByte(t, parts[0])
	require.NoError(t, os.Remove(parts[1]))
	model.requireHistories(ctx, t, c)

	putArchivedValue(ctx, t, c, c.Nodes[1], "last")
	require.NoError(t, c.Stop(ctx))
	options.NodeCount, options.CreateCommand = 1, []string{"restore", options.Archive.Location, "--trust", c.TrustPath}
	child := startCluster(ctx, t, options)
	model.requireHistories(ctx, t, child)
	waitForHorizon(ctx, t, child, model.writeAndDeleteKeys(ctx, t, child, random))
	model.requireHistories(ctx, t, child)
}

func TestRestoredLedgerReportsTheExpiredDeletesThatItLacks(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 1, SnapshotInterval: 3, TombstoneLimit: expiryTombstoneLimit})
	waitForHorizon(ctx, t, parent, expiryModel{}.writeAndDeleteKeys(ctx, t, parent, rand.New(rand.NewPCG(3, 0))))
	putValue(ctx, t, parent.Nodes[0], "young")
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	chunks, err := filepath.Glob(filepath.Join(location, "*", "ledger", "*.chunk*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(chunks[0]))
	child, _ := startChildCluster(ctx, t, parent, 1, "restore", location, "--accept-missing-history")
	connection := newClient(t, child.GetEndpoints()...)
	waitUntil(ctx, t, "the index of the remaining records is built", func() bool {
		page, err := connection.GetHistory(ctx, "young", client.HistoryOptions{})
		require.NoError(t, err)
		require.Len(t, page.Entries, 1)
		require.True(t, page.HasMore)
		return page.Incomplete != ""
	})
	_, err = connection.GetHistory(ctx, "absent", client.HistoryOptions{})
	require.ErrorIs(t, err, client.ErrHistoryUnavailable)
}
