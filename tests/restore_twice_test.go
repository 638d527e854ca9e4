package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestSecondRestoreWithoutASnapshotNeedsConsent(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	putValue(ctx, t, cluster.Nodes[0], "key")
	runCommand(ctx, t, listBackupArguments(cluster, location)...)
	child, parent := startChildCluster(ctx, t, cluster, 1, "restore", location)
	runCommand(ctx, t, listBackupArguments(child, location)...)

	refusal := runFailingCommand(ctx, t, 1, listDryRunArguments(t, child, "restore", location)...)
	require.Contains(t, refusal, "parent ledger "+parent.LedgerID)
	grandchild, _ := startChildCluster(ctx, t, child, 1, "restore", location, "--forget-parent")
	requireValue(ctx, t, grandchild.Nodes, "key")
}
