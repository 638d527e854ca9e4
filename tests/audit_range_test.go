//go:build process

package tests

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// None of the original voters signs the range, so its keys must come from the archive's handovers or from the saved state.
func TestAuditOfARangeReadsNoOldChunk(t *testing.T) {
	t.Parallel()
	c := startPruningCluster(t, localcluster.Options{NodeCount: 3})
	c.writeUntilDeclared(1000)
	for range 2 {
		replaced := c.Nodes[0]
		c.measureCopy(c.replaceNode(replaced))
	}
	c.writer = connectToCluster(t, c.GetClientOptions())
	runAudit := func(arguments ...string) string {
		return runCommand(c.ctx, t, append(append([]string{"audit"}, arguments...), "--archive", c.location, "--trust", c.TrustPath)...)
	}
	// writeChunks returns a version in the last of several new chunks that the archive has sealed.
	writeChunks := func() ledger.Version {
		c.writeKeys(500)
		version := getStatus(c.ctx, t, c.Nodes[0]).Committed.Version
		c.writeKeys(300)
		waitUntil(c.ctx, t, "the archive has a signature of the version", func() bool {
			_, err := tryAudit(c, "snapshots", "--from", fmt.Sprint(version), "--to", fmt.Sprint(version))
			return err == nil && c.getArchiveStatus(c.Nodes[0]).RestorableVersion > version && c.getArchiveStatus(c.Nodes[0]).ArchivedVersion > version
		})
		return version
	}
	savedVersion, statePath := writeChunks(), filepath.Join(t.TempDir(), "state")
	require.Empty(t, runAudit("replay", "--to", fmt.Sprint(savedVersion), "--save-state", statePath, "--quiet"))
	to := fmt.Sprint(writeChunks())
	expectedState, expectedExport := runAudit("replay", "--to", to), runAudit("export", "--from", fmt.Sprint(savedVersion), "--to", to)

	for _, path := range c.listArchivedChunks() {
		if name, _ := ledger.ParseChunkName(filepath.Base(path)); name.LastVersion+2*storageSnapshotInterval < savedVersion {
			flipMiddleByte(t, path)
		}
	}
	require.Equal(t, expectedState, runAudit("replay", "--to", to, "--from-state", statePath, "--save-state", statePath))
	require.Equal(t, expectedExport, runAudit("export", "--from", fmt.Sprint(savedVersion), "--to", to))
	require.Contains(t, runAudit("verify", "--from", fmt.Sprint(savedVersion), "--to", to), "ok: versions")
	require.Contains(t, runAudit("compare", "--from", fmt.Sprint(savedVersion), "--to", to, "--allow-missing-attestations"), "match the archive")
	_, err := tryAudit(c, "verify", "--to", to)
	require.Error(t, err, "the old chunks are damaged")

	saved, err := os.ReadFile(statePath)
	require.NoError(t, err)
	_, err = tryAudit(c, "replay", "--save-state", statePath)
	require.Error(t, err)
	kept, err := os.ReadFile(statePath)
	require.NoError(t, err)
	require.Equal(t, saved, kept, "a failed replay changed the saved state")
}

func TestVerifyOfARangeBeforeARestore(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	writer := newClient(t, parent.GetEndpoints()...)
	var ids []ledger.TransactionID
	// Each write fills most of a chunk, and its receipt waits for a checkpoint.
	for range 5 {
		result, err := writer.Put(ctx, "key", make([]byte, 12<<10))
		require.NoError(t, err)
		_, err = writer.GetReceipt(ctx, result.TransactionID)
		require.NoError(t, err)
		ids = append(ids, result.TransactionID)
	}
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	child, _ := startChildCluster(ctx, t, parent, 1, "restore", location)
	output := runCommand(ctx, t, "audit", "verify", child.Nodes[0].GetLedgerDirectory(), "--trust", child.TrustPath, "--from", fmt.Sprint(ids[0].Version), "--to", fmt.Sprint(ids[1].Version))
	require.Contains(t, output, "ok: versions")
	require.NotContains(t, output, "continues ledger", "the genesis record was not read")
}

func tryAudit(c *copyCluster, arguments ...string) ([]byte, error) {
	return exec.CommandContext(c.ctx, binaryPath, append(append([]string{"audit"}, arguments...), "--archive", c.location, "--trust", c.TrustPath)...).Output()
}

// The snapshots hold live puts, expired puts and dropped ones of a prefix with a retention policy, whose keys are written again.
func TestReplayFromEachSnapshotEqualsAFullOne(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 1, SnapshotInterval: 20})
	connection := connectToCluster(t, c.GetClientOptions())
	_, err := connection.PutRetention(ctx, client.RetentionChange{Prefix: "event/", Duration: time.Second, Confirm: "event/"})
	require.NoError(t, err)
	putKeys := func(prefix string) {
		for index := range 50 {
			_, err := connection.Put(ctx, fmt.Sprintf("%s%04d", prefix, index), []byte("value"))
			require.NoError(t, err)
		}
	}
	for range 3 {
		putKeys("event/")
		runCommand(ctx, t, listBackupArguments(c, location)...)
		waitUntilEventsExpire(ctx, t, connection)
		putKeys("kept/")
		runCommand(ctx, t, listBackupArguments(c, location)...)
	}
	listArguments := func(arguments ...string) []string {
		return slices.Concat([]string{"audit"}, arguments, []string{"--archive", location, "--trust", c.TrustPath})
	}
	expected, paths := runCommand(ctx, t, listArguments("replay")...), findPaths(t, location, "*", "snapshots", "*.json")
	require.Greater(t, len(paths), 2)
	for _, path := range paths {
		version, err := strconv.Atoi(strings.TrimSuffix(filepath.Base(path), ".json"))
		require.NoError(t, err)
		require.Equal(t, expected, runCommand(ctx, t, listArguments("replay", "--from", fmt.Sprint(version+1))...), "from the snapshot of version %d", version)
	}
	runRefusedCommand(ctx, t, listArguments("get", "event/0001")...)
}
