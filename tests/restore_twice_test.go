package tests

import (
	"testing"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestSecondRestoreOfALedgerThatHasJustStarted(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	putValue(ctx, t, cluster.Nodes[0], "key")
	runCommand(ctx, t, listBackupArguments(cluster, location)...)
	child, _ := startChildCluster(ctx, t, cluster, 1, "restore", location)
	runCommand(ctx, t, listBackupArguments(child, location)...)
	grandchild, _ := startChildCluster(ctx, t, child, 1, "restore", location)
	requireValue(ctx, t, grandchild.Nodes, "key")
}
