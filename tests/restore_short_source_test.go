//go:build process

package tests

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/backup"
	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/replication/continuation"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestRestoreRefusesASourceThatEndsBeforeItsGenesis(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 1, ChunkSizeBytes: 4 << 10, UseTLS: true})
	admin := []string{"--credentials", parent.AdminDirectory}
	runCommand(ctx, t, append(admin, "principal", "add", "gate-17", "--grant", "read", "--output-dir", filepath.Join(t.TempDir(), "gate"))...)
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	load := startTerminalLoad(ctx, t, parent, "gate")
	early := load.waitForWrites(ctx, t, 50)[0].id.Version
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	load.waitForWrites(ctx, t, 100)
	load.stop()
	runCommand(ctx, t, append(admin, "principal", "revoke", "gate-17")...)
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	child, link := startChildCluster(ctx, t, parent, 1, "restore", location)
	childID := runJSONCommand[backup.Result](ctx, t, listBackupArguments(child, location)...).LedgerID

	// This is what an interrupted first backup leaves.
	for _, name := range []string{"tails", "runs", "snapshots"} {
		require.NoError(t, os.RemoveAll(filepath.Join(location, childID, name)))
	}
	chunks := findPaths(t, location, childID, "ledger", "*")
	for _, path := range chunks[len(chunks)-4:] {
		require.NoError(t, os.Remove(path))
	}
	restoreArguments := listDryRunArguments(t, child, "restore", location)
	require.Contains(t, runFailingCommand(ctx, t, 1, restoreArguments...), "its parent "+link.LedgerID)
	earlier := runJSONCommand[restore.Result](ctx, t, append(restoreArguments, "--to", fmt.Sprint(early))...)
	require.True(t, slices.ContainsFunc(earlier.LaterPrincipals, func(change continuation.PrincipalChange) bool { return change.IsRevoked }))

	require.NoError(t, child.Stop(ctx))
	data := child.Nodes[0].DataDirectory
	chunks = findPaths(t, data, "ledger", "*")
	for _, path := range append(chunks[len(chunks)-4:], filepath.Join(data, "wal"), filepath.Join(data, "snapshots")) {
		require.NoError(t, os.RemoveAll(path))
	}
	require.Contains(t, runFailingCommand(ctx, t, 1, listDryRunArguments(t, child, "recover", data)...), "its parent "+link.LedgerID)
}

func TestRestoreAddsHistoryBeforeASharedArchive(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	archive := config.ArchiveOptions{Location: filepath.Join(t.TempDir(), "archive"), LocalRetention: "0"}
	start := func(archive config.ArchiveOptions, command ...string) *localcluster.Cluster {
		return startCluster(ctx, t, localcluster.Options{NodeCount: 1, ChunkSizeBytes: 4 << 10, SnapshotInterval: 10, Archive: archive, CreateCommand: command})
	}
	parent := start(config.ArchiveOptions{})
	expected := extendCustody(ctx, t, parent)
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	child := start(archive, "restore", location, "--skip-history", "--trust", parent.TrustPath)
	load := startTerminalLoad(ctx, t, child, "gate"+ledger.GetClientTag(getStatus(ctx, t, child.Nodes[0]).LedgerID))
	last := getLastID(load.waitForWrites(ctx, t, 100)).Version
	load.waitForWrites(ctx, t, 50)
	load.stop()
	childBackup := t.TempDir()
	runCommand(ctx, t, listBackupArguments(child, childBackup)...)
	waitUntil(ctx, t, "the chunks are archived", func() bool { return getStatus(ctx, t, child.Nodes[0]).Archive.ArchivedVersion >= last })
	require.NoError(t, child.Stop(ctx))
	// The nodes receive several chunks, so the last shared one would be archived and attested.
	archive.LocalRetention = "32KiB"
	requireCustody(ctx, t, start(archive, "restore", childBackup, "--history", location, "--trust", child.TrustPath), expected)
}

func TestRetryOfAnAdditionWithoutItsRecordHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 1, ChunkSizeBytes: 4 << 10, SnapshotInterval: 100_000})
	const request = `{"client_id":"gate","request_number":1,"writes":[{"key":"count","add":7}]}`
	require.Contains(t, sendUntilAnswered(ctx, t, parent.Nodes[0], http.MethodPost, "/v1/transactions", request).body, `"committed"`)
	extendCustody(ctx, t, parent)
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	child, _ := startChildCluster(ctx, t, parent, 1, "restore", location, "--skip-history")
	var answer struct{ Outcome string }
	require.NoError(t, json.Unmarshal([]byte(sendUntilAnswered(ctx, t, child.Nodes[0], http.MethodPost, "/v1/transactions", request).body), &answer))
	require.Equal(t, "unknown", answer.Outcome)
	require.Contains(t, sendUntilAnswered(ctx, t, child.Nodes[0], http.MethodGet, "/v1/kv/count", "").body, `"value":"7"`)
}
