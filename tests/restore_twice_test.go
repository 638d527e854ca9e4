//go:build process

package tests

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// Unlike this build, release 0.1.0 starts a restored ledger without a snapshot record.
func TestSecondRestoreWithoutASnapshotNeedsConsent(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	child := startMigratedCluster(ctx, t, localcluster.Options{Directory: loadScenario(t, "0.1.0-restored-without-snapshot"), NodeCount: 1})
	genesis, err := config.LoadGenesis(child.GetConfigDirectory())
	require.NoError(t, err)
	runCommand(ctx, t, listBackupArguments(child, location)...)

	require.Empty(t, runJSONCommand[restore.Result](ctx, t, listDryRunArguments(t, child, "restore", location)...).Warnings)

	require.NoError(t, os.RemoveAll(filepath.Join(location, getStatus(ctx, t, child.Nodes[0]).LedgerID, "snapshots")))
	refusal := runFailingCommand(ctx, t, 1, listDryRunArguments(t, child, "restore", location)...)
	require.Contains(t, refusal, "parent ledger "+genesis.Parent.LedgerID)
	grandchild, _ := startChildCluster(ctx, t, child, 1, "restore", location, "--forget-parent")
	item, err := newClient(t, grandchild.GetEndpoints()...).Get(ctx, "container")
	require.NoError(t, err)
	require.Equal(t, "held by A", string(item.Value))
}
