//go:build process

package tests

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/backup"
	"hubbard.example/ledgerkv/internal/admin/recovery"
	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func findPaths(t *testing.T, elements ...string) []string {
	paths, err := filepath.Glob(filepath.Join(elements...))
	require.NoError(t, err)
	require.NotEmpty(t, paths, elements)
	return paths
}

func TestBackupsScrubTheOlderHistoryInTurn(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	load := startTerminalLoad(ctx, t, cluster, "gate")
	load.waitForWrites(ctx, t, 2000)
	load.stop()
	runBackup := func() backup.Result {
		return runJSONCommand[backup.Result](ctx, t, listBackupArguments(cluster, location, "--scrub", "0")...)
	}
	runBackup()
	chunks := findPaths(t, location, "*", "ledger", "*.chunk")
	// The medium's own damage leaves the modification time.
	info, err := os.Stat(chunks[0])
	require.NoError(t, err)
	damageFile(t, damageInvert, chunks[0], "", 0.5)
	require.NoError(t, os.Chtimes(chunks[0], info.ModTime(), info.ModTime()))
	damageFile(t, damageTruncate, chunks[3], "", 0.5)
	// The kernel's coarse clock can give this change the same time as the end of the backup.
	require.NoError(t, os.Chtimes(chunks[3], time.Now(), time.Now()))
	damageFile(t, damageDelete, chunks[6], "", 0)
	restored := runJSONCommand[restore.Result](ctx, t, listDryRunArguments(t, cluster, "restore", location, "--accept-missing-history")...)
	require.False(t, getLastID(load.getWrites()).IsAfter(restored.Parent.TransactionID), "the state needs no chunk before its snapshot")
	require.NotEmpty(t, restored.Warnings)

	result := runBackup()
	require.Equal(t, 2, result.RepairCount)
	require.Positive(t, result.UnreadBytes)
	for runCount := 0; runBackup().RepairCount == 0; runCount++ {
		require.Less(t, runCount, len(chunks))
	}
	runCommand(ctx, t, "audit", "verify", "--archive", location, "--trust", cluster.TrustPath)
}

// Each listed file is intact, but together they are not the snapshot.
func TestBackupReplacesASnapshotWithAWrongDescription(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, ChunkSizeBytes: 64 << 20})
	load := startTerminalLoad(ctx, t, cluster, "gate")
	load.waitForWrites(ctx, t, 650)
	load.stop()
	arguments := listBackupArguments(cluster, location)
	runCommand(ctx, t, arguments...)
	for _, editSnapshot := range []func(*archive.Snapshot){
		func(s *archive.Snapshot) { s.Files[0].Name = strings.Replace(s.Files[0].Name, "delta", "delt@", 1) },
		func(s *archive.Snapshot) {
			s.Files[0].SHA256, s.Files[0].SizeBytes = s.Files[1].SHA256, s.Files[1].SizeBytes
		},
		func(s *archive.Snapshot) { s.FormatVersion = 0 },
		func(s *archive.Snapshot) { s.Manifest.TreeRoot = s.Manifest.StateDigest },
	} {
		path := slices.Max(findPaths(t, location, "*", "snapshots", "*"))
		require.NoError(t, os.Chmod(path, 0o600))
		editFile(t, path, func(content []byte) []byte {
			var stored archive.Snapshot
			require.NoError(t, json.Unmarshal(content, &stored))
			editSnapshot(&stored)
			content, err := json.Marshal(stored)
			require.NoError(t, err)
			return content
		})
		restoreArguments := listDryRunArguments(t, cluster, "restore", location)
		require.Zero(t, runJSONCommand[restore.Result](ctx, t, restoreArguments...).SnapshotVersion)
		require.Equal(t, 1, runJSONCommand[backup.Result](ctx, t, arguments...).RepairCount)
		require.NotZero(t, runJSONCommand[restore.Result](ctx, t, restoreArguments...).SnapshotVersion)
	}
}

func TestRecoverJoinsTheLedgerAndTheLogOfOneSurvivor(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, ChunkSizeBytes: 3 << 10, SnapshotInterval: 40})
	load := startTerminalLoad(ctx, t, cluster, "gate")
	// The log must keep every record, so the writes must fit its first segment even at one block each.
	load.waitForWrites(ctx, t, 90)
	load.stop()
	node := cluster.Nodes[0]
	require.NoError(t, cluster.Stop(ctx))
	require.Greater(t, len(findPaths(t, node.GetLedgerDirectory(), "*")), 3, "each of three kinds of damage needs a sealed chunk")
	require.NoError(t, node.SaveDisk())
	arguments := listDryRunArguments(t, cluster, "recover", node.DataDirectory)
	expected := runJSONCommand[recovery.Result](ctx, t, arguments...).Parent
	damageChunks := func() {
		for index, path := range findPaths(t, node.GetLedgerDirectory(), "*") {
			damageFile(t, damageKinds[index%3], path, "", 0.5)
		}
	}
	damageLog := func() {
		editFile(t, findPaths(t, node.DataDirectory, "wal", "*.segment")[0], func(content []byte) []byte {
			require.True(t, bytes.Contains(content, []byte("gate-3/2")), "the first segment has the record to damage")
			return bytes.Replace(content, []byte("gate-3/2"), []byte("gate-3/x"), 1)
		})
	}
	for _, damage := range []func(){damageChunks, damageLog} {
		require.NoError(t, node.RestoreDisk())
		damage()
		for _, path := range findPaths(t, node.DataDirectory, "store", "*.sst") {
			damageFile(t, damageInvert, path, "", 0.1)
		}
		actual := runJSONCommand[recovery.Result](ctx, t, arguments...).Parent
		require.Equal(t, []any{expected.TreeRoot, expected.StateDigest, expected.FirstVersion}, []any{actual.TreeRoot, actual.StateDigest, actual.FirstVersion})
	}
	// The record that the log lacks could otherwise lie in the intact start of a chunk.
	for _, path := range findPaths(t, node.GetLedgerDirectory(), "*") {
		editFile(t, path, func(content []byte) []byte { return bytes.Replace(content, []byte("gate-3/2"), []byte("gate-3/x"), 1) })
	}
	damageChunks()
	require.Contains(t, runFailingCommand(ctx, t, 1, arguments...), "--accept-loss")
}
