//go:build process

package tests

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// extendCustody puts custodyKey several times, deletes it, and returns its whole history, newest first.
func extendCustody(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) []client.HistoryEntry {
	connection := connectToCluster(t, cluster.GetClientOptions())
	for holder := range 24 {
		_, err := connection.Put(ctx, custodyKey, fmt.Appendf(nil, "%1500d", holder))
		require.NoError(t, err)
	}
	_, err := connection.Delete(ctx, custodyKey)
	require.NoError(t, err)
	entries, err := readCustody(ctx, connection)
	require.NoError(t, err)
	return entries
}

func readCustody(ctx context.Context, connection *client.Client) (entries []client.HistoryEntry, _ error) {
	for entry, err := range connection.IterateHistory(ctx, custodyKey, client.HistoryOptions{Limit: 10}) {
		if err != nil {
			return entries, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// requireCustody requires expected from every node: as history, as earlier values, as receipts and as a watch.
func requireCustody(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, expected []client.HistoryEntry) {
	t.Helper()
	genesis, err := config.LoadGenesis(cluster.GetConfigDirectory())
	require.NoError(t, err)
	for _, node := range cluster.Nodes {
		connection := newClient(t, node.Endpoint)
		actual, err := readCustody(ctx, connection)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		requireReadsByTime(ctx, t, connection, expected)
		for _, entry := range expected {
			item, err := connection.GetAsOf(ctx, custodyKey, entry.TransactionID)
			require.Equal(t, entry.Delete, errors.Is(err, client.ErrNotFound), err)
			require.Equal(t, entry.Value, item.Value)
			receipt, err := connection.GetReceipt(ctx, entry.TransactionID)
			require.NoError(t, err)
			_, _, err = receipt.Verify(genesis)
			require.NoError(t, err)
		}
		index := len(expected) - 1
		for event, err := range connection.Watch(ctx, client.WatchOptions{Prefix: custodyKey, After: expected[index].TransactionID}) {
			require.NoError(t, err)
			index--
			if require.Equal(t, expected[index].TransactionID, event.TransactionID); index == 0 {
				break
			}
		}
	}
}

func rebuildNode(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) {
	require.NoError(t, cluster.Nodes[0].Kill())
	require.NoError(t, cluster.Nodes[0].WipeDisk())
	require.NoError(t, cluster.Nodes[0].Start())
	require.NoError(t, cluster.WaitUntilReady(ctx))
}

func TestHistorySurvivesRestoresAndRecoveries(t *testing.T) {
	t.Parallel()
	ctx, location, keptPath := newContext(t), t.TempDir(), filepath.Join(t.TempDir(), "kept.note")
	first := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	oldest, writer := extendCustody(ctx, t, first), newClient(t, first.GetEndpoints()...)
	submission, err := writer.Submit(ctx, client.Transaction{Writes: []client.Write{{Key: "retried"}}})
	require.NoError(t, err)
	committed, err := writer.WaitForCommit(ctx, submission)
	require.NoError(t, err)
	runCommand(ctx, t, listBackupArguments(first, location)...)
	runCommand(ctx, t, "checkpoint", "--trust", first.TrustPath, "--save-checkpoint", keptPath, "--endpoints", first.Nodes[0].Endpoint)

	second := startCluster(ctx, t, localcluster.Options{
		NodeCount: 3, ChunkSizeBytes: 4 << 10, SnapshotInterval: 7, CreateCommand: []string{"restore", location, "--trust", first.TrustPath},
	})
	rebuildNode(ctx, t, second)
	requireCustody(ctx, t, second, oldest)
	added, err := second.AddMember(ctx, 0)
	require.NoError(t, err)
	require.NoError(t, added.Start())
	waitUntil(ctx, t, "the added member votes", func() bool {
		status, _ := added.GetStatus(ctx)
		return status.Role == "follower"
	})
	expected := extendCustody(ctx, t, second)
	require.Equal(t, oldest, expected[len(oldest):])
	stopAndAudit(ctx, t, second)

	third, _ := startChildCluster(ctx, t, second, 1, "recover", second.Nodes[0].DataDirectory)
	location = t.TempDir()
	runCommand(ctx, t, listBackupArguments(third, location)...)
	fourth, _ := startChildCluster(ctx, t, third, 1, "restore", location)
	requireCustody(ctx, t, fourth, expected)
	runCommand(ctx, t, "checkpoint", "--trust", fourth.TrustPath, "--checkpoint", keptPath, "--endpoints", fourth.Nodes[0].Endpoint)
	retry, err := newClient(t, fourth.GetEndpoints()...).Commit(ctx, submission.Transaction)
	require.NoError(t, err)
	require.Equal(t, committed, retry)
	stopAndAudit(ctx, t, fourth)

	// The third ledger's backup restores a version of the second by a replay through the first restore.
	earlier, link := startChildCluster(ctx, t, third, 1, "restore", location, "--to", fmt.Sprint(expected[5].TransactionID.Version))
	require.NotNil(t, link.Genesis.GetContinuedGenesis())
	require.Nil(t, link.Genesis.GetContinuedGenesis().Parent)
	requireCustody(ctx, t, earlier, expected[5:])
	_, err = newClient(t, earlier.GetEndpoints()...).Delete(ctx, custodyKey, client.RequireTransactionID(custodyKey, expected[5].TransactionID))
	require.NoError(t, err)
	_, err = newClient(t, earlier.GetEndpoints()...).GetReceipt(ctx, expected[0].TransactionID)
	require.ErrorContains(t, err, "only through "+link.TransactionID.String())
	stopAndAudit(ctx, t, earlier)
}

func TestRestoredLedgerReportsTheHistoryThatItLacks(t *testing.T) {
	t.Parallel()
	ctx, damaged, intact := newContext(t), t.TempDir(), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 1, ChunkSizeBytes: 4 << 10, SnapshotInterval: 10})
	expected := extendCustody(ctx, t, parent)
	oldestID := expected[len(expected)-1].TransactionID
	runCommand(ctx, t, listBackupArguments(parent, damaged)...)
	runCommand(ctx, t, listBackupArguments(parent, intact)...)
	chunks, err := filepath.Glob(filepath.Join(damaged, "*", "ledger", "*.chunk"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(chunks[3]))
	require.Contains(t, runFailingCommand(ctx, t, 1, listDryRunArguments(t, parent, "restore", damaged)...), "--history LOCATION")

	requirePartialHistory := func(cluster *localcluster.Cluster, first ledger.Version) {
		connection := newClient(t, cluster.Nodes[0].Endpoint)
		actual, err := readCustody(ctx, connection)
		require.ErrorIs(t, err, client.ErrHistoryUnavailable)
		require.Equal(t, slices.DeleteFunc(slices.Clone(expected), func(entry client.HistoryEntry) bool { return entry.TransactionID.Version < first }), actual)
		page, err := connection.GetHistory(ctx, custodyKey, client.HistoryOptions{})
		require.NoError(t, err)
		require.True(t, page.HasMore)
		require.Contains(t, page.Incomplete, fmt.Sprint("before version ", first))
		_, err = connection.GetAsOf(ctx, custodyKey, oldestID)
		require.ErrorIs(t, err, client.ErrHistoryUnavailable)
		_, err = connection.FindTransactionID(ctx, expected[len(expected)-1].Time)
		require.ErrorIs(t, err, client.ErrHistoryUnavailable)
		requireReadsByTime(ctx, t, connection, actual)
		_, err = connection.GetReceipt(ctx, oldestID)
		require.ErrorIs(t, err, client.ErrHistoryUnavailable)
		for _, err = range connection.Watch(ctx, client.WatchOptions{After: oldestID}) {
			break
		}
		require.ErrorIs(t, err, client.ErrHistoryUnavailable)
		require.Contains(t, runFailingCommand(ctx, t, 1, "history", custodyKey, "--endpoints", cluster.Nodes[0].Endpoint), "history_unavailable")
	}
	child, link := startChildCluster(ctx, t, parent, 3, "restore", damaged, "--accept-missing-history")
	rebuildNode(ctx, t, child)
	requirePartialHistory(child, link.FirstVersion)
	location := t.TempDir()
	runCommand(ctx, t, listBackupArguments(child, location)...)
	require.Contains(t, runCommand(ctx, t, "audit", "verify", "--archive", location, "--trust", child.TrustPath), "incomplete history")
	stopAndAudit(ctx, t, child)
	export := []string{"audit", "export", child.Nodes[0].GetLedgerDirectory()}
	require.Contains(t, runFailingCommand(ctx, t, 1, export...), "no records before version")
	require.Contains(t, runCommand(ctx, t, append(export, "--from", fmt.Sprint(link.FirstVersion))...), expected[0].TransactionID.String())

	grandchild, _ := startChildCluster(ctx, t, child, 1, "restore", location)
	requirePartialHistory(grandchild, link.FirstVersion)
	whole, _ := startChildCluster(ctx, t, child, 1, "restore", location, "--history", intact)
	requireCustody(ctx, t, whole, expected)
}

func TestHistoryBeyondTheLocalRetentionIsInTheNewArchive(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	newArchive := func() config.ArchiveOptions {
		return config.ArchiveOptions{Location: filepath.Join(t.TempDir(), "archive"), LocalRetention: "0"}
	}
	start := func(archive config.ArchiveOptions, command ...string) *localcluster.Cluster {
		return startCluster(ctx, t, localcluster.Options{NodeCount: 1, ChunkSizeBytes: 4 << 10, SnapshotInterval: 10, Archive: archive, CreateCommand: command})
	}
	archive := newArchive()
	cluster := start(archive)
	// The first two restores share the archive of their parent, and the third copies it.
	for _, next := range []config.ArchiveOptions{archive, archive, newArchive(), {}} {
		expected := extendCustody(ctx, t, cluster)
		// A node that stops between the upload of a chunk and its attestation leaves the comparison incomplete.
		_, err := newClient(t, cluster.GetEndpoints()...).GetReceipt(ctx, expected[0].TransactionID)
		require.NoError(t, err)
		waitUntil(ctx, t, "the chunks are archived", func() bool {
			open, _ := ledger.ParseChunkName(filepath.Base(slices.Max(findPaths(t, cluster.Nodes[0].GetLedgerDirectory(), "*"))))
			return getStatus(ctx, t, cluster.Nodes[0]).Archive.ArchivedVersion >= max(expected[5].TransactionID.Version, min(open.FirstVersion-1, expected[0].TransactionID.Version))
		})
		require.Empty(t, getStatus(ctx, t, cluster.Nodes[0]).Archive.Alarms)
		require.NoError(t, cluster.Stop(ctx))
		for _, command := range []string{"verify", "compare"} {
			runCommand(ctx, t, "audit", command, cluster.Nodes[0].GetLedgerDirectory(), "--archive", archive.Location, "--trust", cluster.TrustPath)
		}
		oldest := expected[len(expected)-1]
		require.Contains(t, runCommand(ctx, t, "audit", "get", cluster.Nodes[0].GetLedgerDirectory(), custodyKey, "--as-of", oldest.Time.Format(time.RFC3339Nano),
			"--archive", archive.Location, "--trust", cluster.TrustPath), oldest.TransactionID.String()+"\t")
		command := []string{"recover", cluster.Nodes[0].DataDirectory, "--trust", cluster.TrustPath}
		if next != archive {
			command = append(command, "--history", archive.Location)
		}
		restored := runJSONCommand[restore.Result](ctx, t, listDryRunArguments(t, cluster, "restore", archive.Location)...)
		require.Zero(t, restored.Parent.FirstVersion, "the archive alone has the whole history")
		cluster = start(next, command...)
		genesis, err := config.LoadGenesis(cluster.GetConfigDirectory())
		require.NoError(t, err)
		require.Equal(t, next == archive, genesis.Parent.SharedVersion != 0)
		requireCustody(ctx, t, cluster, expected)
		archive = next
	}
}

func TestHistoryOfALedgerThatTheFirstReleaseRestoredIsIncomplete(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	restored := startMigratedCluster(ctx, t, localcluster.Options{Directory: filepath.Join(loadRelease(t, "0.1.0"), "restored"), NodeCount: 1})
	runCommand(ctx, t, listBackupArguments(restored, location)...)
	genesis, err := config.LoadGenesis(restored.GetConfigDirectory())
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Join(location, genesis.LedgerID, "snapshots")))
	refusal := runFailingCommand(ctx, t, 1, listDryRunArguments(t, restored, "restore", location)...)
	require.Contains(t, refusal, "parent ledger "+genesis.Parent.LedgerID)
	child, _ := startChildCluster(ctx, t, restored, 1, "restore", location, "--forget-parent")
	for _, cluster := range []*localcluster.Cluster{restored, child} {
		connection := newClient(t, cluster.GetEndpoints()...)
		items, err := connection.Scan(ctx, client.ScanOptions{Limit: 1})
		require.NoError(t, err)
		output := runFailingCommand(ctx, t, 1, "history", items.Items[0].Key, "--endpoints", cluster.Nodes[0].Endpoint)
		require.Contains(t, output, ledger.RestoredPrincipal)
		require.Contains(t, output, "history_unavailable")
		// The first restored record has one key of the parent's state.
		firstID := client.TransactionID{Term: genesis.Parent.FirstTerm, Version: 2}
		_, err = connection.Scan(ctx, client.ScanOptions{AsOf: firstID})
		require.ErrorIs(t, err, client.ErrHistoryUnavailable)
		_, err = connection.GetAsOf(ctx, "absent", firstID)
		require.ErrorIs(t, err, client.ErrHistoryUnavailable)
		_, err = connection.FindTransactionID(ctx, time.Unix(1, 0))
		require.ErrorIs(t, err, client.ErrHistoryUnavailable)
		// The parent may have written and deleted any other key.
		require.Contains(t, runFailingCommand(ctx, t, 1, "history", "absent", "--endpoints", cluster.Nodes[0].Endpoint), "without its history")
	}
	stopAndAudit(ctx, t, child)
}
