//go:build process

package tests

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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

// Its records lack the parent's transaction IDs, and release 0.1.0 cannot copy a snapshot of cluster version 2.
func TestOldBackupJobOfARestoredLedgerFailsAfterTheFinalizeStep(t *testing.T) {
	t.Parallel()
	oldBinary := getOldBinary(t)
	ctx, location := newContext(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{Binary: oldBinary, NodeCount: 1})
	putValue(ctx, t, parent.Nodes[0], "key")
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	child := startCluster(ctx, t, localcluster.Options{Binary: oldBinary, NodeCount: 1, CreateCommand: []string{"restore", location, "--trust", parent.TrustPath}})
	replaceBinaries(ctx, t, child, binaryPath, child.Nodes...)
	runCommand(ctx, t, "upgrade", "finalize", "--endpoints", child.Nodes[0].Endpoint)
	waitUntil(ctx, t, "the job is refused for its release", func() bool {
		output, err := exec.CommandContext(ctx, oldBinary, listBackupArguments(child, location, "--timeout=1s")...).CombinedOutput()
		require.Error(t, err, "%s", output)
		return strings.Contains(string(output), "upgrade the backup command")
	})
}
