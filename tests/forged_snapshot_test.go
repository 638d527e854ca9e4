//go:build process

package tests

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/backup"
	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// forgeBackup alters the only snapshot in location, and every checksum that covers the change.
func forgeBackup(t *testing.T, location string, id ledger.TransactionID, removesStatement bool) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(location, "*", "snapshots", "*.json"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	var stored archive.Snapshot
	require.NoError(t, json.Unmarshal(content, &stored))
	forgedCount := 0
	for index := range stored.Files {
		file := &stored.Files[index]
		getPath := func() string {
			return filepath.Join(paths[0], "..", "..", "snapshot-files", fmt.Sprintf("%020d-%s", file.Generation, file.SHA256))
		}
		table, err := os.ReadFile(getPath())
		require.NoError(t, err)
		if forgeTerm(t, table, id) {
			file.SHA256, forgedCount = sha256.Sum256(table), forgedCount+1
			require.NoError(t, os.WriteFile(getPath(), table, 0o600))
		}
	}
	require.Equal(t, 1, forgedCount)
	if removesStatement {
		stored.Statement = ""
	}
	content, err = json.Marshal(stored)
	require.NoError(t, err)
	removeFile(t, paths[0])
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
}

func startForgeableCluster(t *testing.T, options localcluster.Options) (context.Context, *storageCluster, ledger.TransactionID) {
	t.Helper()
	c := startStorageClusterWithOptions(t, options)
	id := putForgeableKey(c.ctx, t, c.writer)
	// The last snapshot record is not in the first chunk.
	c.writeKeys(6 * storageSnapshotInterval)
	c.waitUntilFlushed(c.Nodes...)
	return c.ctx, c, id
}

func TestRestoreNeverUsesAnAlteredSnapshot(t *testing.T) {
	t.Parallel()
	ctx, c, id := startForgeableCluster(t, localcluster.Options{})
	c.stopTarget()
	for _, removesStatement := range []bool{false, true} {
		whole, partial := t.TempDir(), t.TempDir()
		runCommand(ctx, t, listBackupArguments(c.Cluster, whole)...)
		runCommand(ctx, t, listBackupArguments(c.Cluster, partial, "--skip-history")...)
		require.NotZero(t, runJSONCommand[restore.Result](ctx, t, listDryRunArguments(t, c.Cluster, "restore", partial)...).SnapshotVersion)
		forgeBackup(t, whole, id, removesStatement)
		forgeBackup(t, partial, id, removesStatement)

		child, _ := startChildCluster(ctx, t, c.Cluster, 1, "restore", whole)
		c.requireCommittedID(child.Nodes[0], id)
		failure := runFailingCommand(ctx, t, 1, listDryRunArguments(t, c.Cluster, "restore", partial)...)
		accepting := listDryRunArguments(t, c.Cluster, "restore", partial, "--accept-unsigned-state")
		if removesStatement {
			require.Contains(t, failure, "the snapshot has no signature")
			require.Contains(t, runCommand(ctx, t, accepting...), "has no valid signature")
		} else {
			require.Contains(t, failure, "the voters signed")
			require.Contains(t, runFailingCommand(ctx, t, 1, accepting...), "the voters signed")
		}
	}
}

func TestRecoverNeverUsesASurvivorsAlteredStore(t *testing.T) {
	t.Parallel()
	ctx, c, id := startForgeableCluster(t, localcluster.Options{})
	require.NoError(t, c.Stop(ctx))
	forgeNodeFiles(t, c.target, id)
	child, _ := startChildCluster(ctx, t, c.Cluster, 1, "recover", c.target.DataDirectory)
	c.requireCommittedID(child.Nodes[0], id)
}

func TestAuditNeverUsesAnAlteredSnapshot(t *testing.T) {
	t.Parallel()
	ctx, c, id := startForgeableCluster(t, localcluster.Options{NodeCount: 3})
	for _, removesStatement := range []bool{false, true} {
		location := t.TempDir()
		snapshotVersion := runJSONCommand[backup.Result](ctx, t, listBackupArguments(c.Cluster, location)...).SnapshotVersion
		listArguments := func(arguments ...string) []string {
			return slices.Concat([]string{"audit"}, arguments, []string{"--archive", location, "--trust", c.TrustPath})
		}
		oldKey, _ := formatStorageItem(0)
		replay, get := listArguments("replay", "--from", fmt.Sprint(snapshotVersion+1)), listArguments("get", oldKey)
		expectedWrite := runCommand(ctx, t, append(get, "--ignore-snapshots")...)
		require.Equal(t, runCommand(ctx, t, listArguments("replay")...), runCommand(ctx, t, replay...))
		require.Equal(t, expectedWrite, runCommand(ctx, t, get...))

		if forgeBackup(t, location, id, removesStatement); removesStatement {
			require.Contains(t, runFailingCommand(ctx, t, 1, replay...), "no signed snapshot")
			require.Equal(t, expectedWrite, runCommand(ctx, t, get...))
			continue
		}
		for _, arguments := range [][]string{replay, get, listArguments("members")} {
			require.Contains(t, runFailingCommand(ctx, t, 1, arguments...), "the voters signed")
		}
	}
}
