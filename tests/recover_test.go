//go:build process

package tests

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/recovery"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// addFlagForTornLogs counts the survivors whose last log write a kill has torn. If there is one, it requires that command refuses, and adds --accept-loss.
func addFlagForTornLogs(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, command []string, survivors ...*localcluster.Node) (_ []string, tornCount int) {
	for _, survivor := range survivors {
		if hasTornLog(t, survivor) {
			tornCount++
		}
	}
	if tornCount == 0 {
		return command, 0
	}
	require.Contains(t, runFailingCommand(ctx, t, 1, listDryRunArguments(t, cluster, command...)...), "may have had later entries")
	return slices.Clip(append(command, "--accept-loss")), tornCount
}

func hasTornLog(t *testing.T, node *localcluster.Node) bool {
	log, recovery, err := wal.Open(wal.Options{FS: vfs.Default, Directory: filepath.Join(node.DataDirectory, "wal"), IsReadOnly: true})
	require.NoError(t, err)
	require.NoError(t, log.Close())
	return recovery.HasDroppedTail
}

// With two of five nodes down, every acknowledged write is in the log of each of the other three.
func TestRecoverKeepsEveryWriteThatASurvivorHolds(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{UseTLS: true})
	load := startTerminalLoad(ctx, t, cluster, "gate")
	load.waitForWrites(ctx, t, 300)
	outdated := cluster.Nodes[0]
	require.Contains(t, runFailingCommand(ctx, t, 1, listDryRunArguments(t, cluster, "recover", outdated.DataDirectory)...), "stop that node first")
	require.NoError(t, outdated.Kill())
	require.NoError(t, cluster.Nodes[1].Kill())
	load.waitForWrites(ctx, t, 300)
	leader, err := cluster.WaitForLeader(ctx)
	require.NoError(t, err)
	survivor := cluster.Nodes[2+slices.IndexFunc(cluster.Nodes[2:], func(node *localcluster.Node) bool { return node != leader })]
	require.NoError(t, survivor.Kill())
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Kill())
	}
	load.stop()

	before := []map[string]string{readTree(t, outdated.DataDirectory), readTree(t, survivor.DataDirectory)}
	command, tornCount := addFlagForTornLogs(ctx, t, cluster, []string{"recover", outdated.DataDirectory, survivor.DataDirectory}, outdated, survivor)
	dryRunArguments := listDryRunArguments(t, cluster, command...)
	dryRun := runJSONCommand[recovery.Result](ctx, t, dryRunArguments...)
	require.Empty(t, readDirectoryNames(filepath.Dir(dryRunArguments[len(dryRunArguments)-2])))
	require.Equal(t, survivor.ID, dryRun.SourceID)
	require.True(t, dryRun.MayLoseWrites)
	require.Len(t, dryRun.MissingIDs, 3+tornCount)
	require.Contains(t, runCommand(ctx, t, dryRunArguments...), "May be lost")

	child, parent := startChildCluster(ctx, t, cluster, 3, command...)
	require.Equal(t, dryRun.Parent.TransactionID, parent.TransactionID)
	require.False(t, getLastID(load.getWrites()).IsAfter(parent.TransactionID))
	require.True(t, maps.Equal(before[0], readTree(t, outdated.DataDirectory)) && maps.Equal(before[1], readTree(t, survivor.DataDirectory)), "a survivor's files changed")
	options := child.GetClientOptions()
	options.Token = cluster.GetClientOptions().Token
	requireWritesThrough(ctx, t, connectToCluster(t, options), load.getWrites(), parent.TransactionID)
	parentLedger := filepath.Join(child.GetConfigDirectory(), recovery.ParentDirectoryName, "ledger")
	runCommand(ctx, t, "audit", "verify", parentLedger, "--trust", cluster.TrustPath, "--child", child.TrustPath)
	require.Contains(t, runFailingCommand(ctx, t, 1, "audit", "verify", outdated.GetLedgerDirectory(), "--trust", cluster.TrustPath, "--child", child.TrustPath), "truncated")
	stopAndAudit(ctx, t, child)

	require.Contains(t, runFailingCommand(ctx, t, 1, "serve", "--config", config.GetConfigPath(child.GetConfigDirectory(), 1),
		"--data-dir", outdated.DataDirectory, "--runtime-dir", t.TempDir()), "belongs to node 1")

	// A store that does not open is rebuilt from the ledger.
	deltas, err := filepath.Glob(filepath.Join(survivor.GetSnapshotDirectory(), "*.delta"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(deltas[0], 10))
	rebuilt := runJSONCommand[recovery.Result](ctx, t, dryRunArguments...).Parent
	require.Equal(t, []string{parent.StateDigest, parent.TreeRoot}, []string{rebuilt.StateDigest, rebuilt.TreeRoot})

	// Without its log, a survivor still supplies its ledger.
	require.NoError(t, os.RemoveAll(filepath.Join(outdated.DataDirectory, "wal")))
	require.Contains(t, runFailingCommand(ctx, t, 1, listDryRunArguments(t, cluster, "recover", outdated.DataDirectory)...), "--accept-loss")
	withoutLog := runJSONCommand[recovery.Result](ctx, t, listDryRunArguments(t, cluster, "recover", outdated.DataDirectory, "--accept-loss")...)
	verified := runJSONCommand[audit.VerifyResult](ctx, t, "audit", "verify", outdated.GetLedgerDirectory(), "--trust", cluster.TrustPath)
	require.Equal(t, verified.LastID, withoutLog.Parent.TransactionID)
	require.NotEmpty(t, withoutLog.Survivors[0].Damage)
}

// acceptWriteOnIsolatedLeader has a leader append a write that no other node receives.
func acceptWriteOnIsolatedLeader(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) (isolated, other *localcluster.Node, accepted ledger.TransactionID) {
	waitUntil(ctx, t, "an isolated leader accepts a write", func() bool {
		cluster.Network.GetAllLinks().Heal()
		_, err := cluster.WaitUntilConverged(ctx)
		require.NoError(t, err)
		isolated, err = cluster.WaitForLeader(ctx)
		require.NoError(t, err)
		cluster.Network.GetBoundaryLinks(isolated.ID).Cut()
		submission, err := newClient(t, isolated.Endpoint).Submit(ctx, client.Transaction{Writes: []client.Write{{Key: "accepted", Value: []byte("value")}}})
		accepted = submission.TransactionID
		return err == nil
	})
	other = cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *localcluster.Node) bool { return node != isolated })]
	return isolated, other, accepted
}

// The newer log ends with a leader's empty entry, so the outdated one has the later record.
func TestRecoverDiscardsAWriteThatASurvivorReportedInvalid(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseProxies: true})
	isolated, other, accepted := acceptWriteOnIsolatedLeader(ctx, t, cluster)
	waitUntil(ctx, t, "the write is invalid", func() bool {
		status, _ := newClient(t, other.Endpoint).GetTransactionStatus(ctx, accepted)
		return status == "invalid"
	})
	require.NoError(t, cluster.Stop(ctx))

	result := runJSONCommand[recovery.Result](ctx, t, listDryRunArguments(t, cluster, "recover", isolated.DataDirectory, other.DataDirectory)...)
	require.Equal(t, other.ID, result.SourceID)
	require.NotNil(t, result.Survivors[0].Conflict)
}

func TestRecoverKeepsUncommittedEntriesAndReportsConflicts(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseProxies: true})
	load := startTerminalLoad(ctx, t, cluster, "gate")
	load.waitForWrites(ctx, t, 100)
	load.stop()

	isolated, other, accepted := acceptWriteOnIsolatedLeader(ctx, t, cluster)
	replacement, err := newClient(t, other.Endpoint).Put(ctx, "replacement", []byte("value"))
	require.NoError(t, err)
	require.NoError(t, cluster.Stop(ctx))

	both := runJSONCommand[recovery.Result](ctx, t, listDryRunArguments(t, cluster, "recover", isolated.DataDirectory, other.DataDirectory)...)
	require.False(t, replacement.TransactionID.IsAfter(both.Parent.TransactionID))
	require.NotNil(t, both.Survivors[0].Conflict)
	require.False(t, both.Survivors[0].Conflict.IsAfter(accepted))
	require.Contains(t, runCommand(ctx, t, listDryRunArguments(t, cluster, "recover", isolated.DataDirectory)...), "only in the write-ahead log")

	child, _ := startChildCluster(ctx, t, cluster, 1, "recover", isolated.DataDirectory)
	connection := newClient(t, child.GetEndpoints()...)
	_, err = connection.Get(ctx, "accepted")
	require.NoError(t, err)
	for id, expected := range map[ledger.TransactionID]client.TransactionStatus{accepted: client.StatusCommitted, replacement.TransactionID: client.StatusInvalid} {
		status, err := connection.GetTransactionStatus(ctx, id)
		require.NoError(t, err)
		require.Equal(t, expected, status, id)
	}
}
