//go:build process

package tests

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/backup"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// Unlike this build, release 0.1.0 starts a restored ledger without a snapshot record.
func TestSecondRestoreWithoutASnapshotNeedsConsent(t *testing.T) {
	t.Parallel()
	oldBinary := getOldBinary(t)
	ctx, location := newContext(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{Binary: oldBinary, NodeCount: 1})
	putValue(ctx, t, parent.Nodes[0], "key")
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	child := startCluster(ctx, t, localcluster.Options{Binary: oldBinary, NodeCount: 1, CreateCommand: []string{"restore", location, "--trust", parent.TrustPath}})
	replaceBinaries(ctx, t, child, binaryPath, child.Nodes...)
	runCommand(ctx, t, listBackupArguments(child, location)...)

	require.Empty(t, runJSONCommand[backup.RestoreResult](ctx, t, listDryRunArguments(t, child, "restore", location)...).Warnings)

	require.NoError(t, os.RemoveAll(filepath.Join(location, getStatus(ctx, t, child.Nodes[0]).LedgerID, "snapshots")))
	refusal := runFailingCommand(ctx, t, 1, listDryRunArguments(t, child, "restore", location)...)
	require.Contains(t, refusal, "parent ledger "+getStatus(ctx, t, parent.Nodes[0]).LedgerID)
	grandchild, _ := startChildCluster(ctx, t, child, 1, "restore", location, "--forget-parent")
	requireValue(ctx, t, grandchild.Nodes, "key")
}
