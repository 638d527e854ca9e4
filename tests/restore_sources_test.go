//go:build process

package tests

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/backup"
	"hubbard.example/ledgerkv/internal/admin/recovery"
	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestLedgerWithoutHistoryIsBackedUpFromItsStartAndBetweenSnapshotPoints(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 1, ChunkSizeBytes: 4 << 10, SnapshotInterval: 20})
	writeDocuments(ctx, t, parent, 5)
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	start := func(snapshotInterval, chunkSizeBytes uint64) *localcluster.Cluster {
		return startCluster(ctx, t, localcluster.Options{
			NodeCount: 1, ChunkSizeBytes: chunkSizeBytes, SnapshotInterval: snapshotInterval, CreateCommand: []string{"restore", location, "--skip-history", "--trust", parent.TrustPath},
		})
	}
	child := start(20, 4<<10)
	early := writeDocuments(ctx, t, child, 1)
	writeDocuments(ctx, t, child, 50)
	require.Less(t, runJSONCommand[backup.Result](ctx, t, listBackupArguments(child, location)...).FirstRestorableVersion, early)
	runCommand(ctx, t, listDryRunArguments(t, child, "restore", location, "--to", fmt.Sprint(early))...)

	// The oldest snapshot loses its signature, as it does when its signers are replaced.
	first := runJSONCommand[backup.Result](ctx, t, listBackupArguments(child, location)...)
	editFile(t, findPaths(t, location, first.LedgerID, "snapshots", "*")[0], func(content []byte) []byte {
		return []byte(strings.Replace(string(content), `"statement"`, `"ignored"`, 1))
	})
	reported := runJSONCommand[backup.Result](ctx, t, listBackupArguments(child, location)...).FirstRestorableVersion
	require.Greater(t, reported, first.FirstRestorableVersion, "an unsigned snapshot is reported as restorable")
	runCommand(ctx, t, listDryRunArguments(t, child, "restore", location, "--to", fmt.Sprint(reported))...)

	// Every 1,024 chunks end at a flush point, so the first snapshot point expires.
	child = start(1<<40, 1<<10)
	connection := connectToCluster(t, child.GetClientOptions())
	var last ledger.Version
	for manifests := []string{""}; len(manifests) > 0; manifests, _ = filepath.Glob(filepath.Join(child.Nodes[0].GetSnapshotDirectory(), "*.manifest")) {
		result, err := connection.Put(ctx, "document", make([]byte, 1<<20))
		require.NoError(t, err)
		last = result.TransactionID.Version
	}
	runCommand(ctx, t, listBackupArguments(child, location, "--timeout=20s")...)
	restored := runJSONCommand[restore.Result](ctx, t, listDryRunArguments(t, child, "restore", location)...)
	require.GreaterOrEqual(t, restored.Parent.TransactionID.Version, last)
	require.NotZero(t, restored.SnapshotVersion)

	// The command of release 0.2.0-dev sends no Ledger-Snapshot, and cannot copy a flush point.
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, child.Nodes[0].Endpoint+"/v1/backup", nil)
	require.NoError(t, err)
	request.Header.Set("Ledger-Max-Cluster-Version", fmt.Sprint(ledger.MaxClusterVersion))
	clientOptions := child.GetClientOptions()
	response, err := clientOptions.NewHTTPClient(1).Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusBadRequest, response.StatusCode, "the caller cannot use this plan")
}

func TestExtractRefusesAGap(t *testing.T) {
	t.Parallel()
	ctx, location, output := newContext(t), t.TempDir(), filepath.Join(t.TempDir(), "ledger")
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, ChunkSizeBytes: 1 << 10})
	writeDocuments(ctx, t, cluster, 8)
	runCommand(ctx, t, listBackupArguments(cluster, location)...)
	path := findPaths(t, location, "*", "ledger", "*.chunk")[1]
	lost, _ := ledger.ParseChunkName(filepath.Base(path))
	require.NoError(t, os.Remove(path))
	arguments := []string{"audit", "extract", output, "--archive", location}
	for _, flags := range [][]string{nil, {"--from", fmt.Sprint(lost.FirstVersion)}, {"--to", fmt.Sprint(lost.FirstVersion)}} {
		require.Contains(t, runFailingCommand(ctx, t, 1, slices.Concat(arguments, flags)...), "no chunk holds versions")
	}
	runCommand(ctx, t, append(arguments, "--from", fmt.Sprint(lost.LastVersion+1))...)
}

func TestRestoreSharesNoChunkThatALaterMemberAttested(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	archive := config.ArchiveOptions{Location: filepath.Join(t.TempDir(), "archive"), LocalRetention: "0"}
	options := localcluster.Options{NodeCount: 1, ChunkSizeBytes: 4 << 10, SnapshotInterval: 10, Archive: archive}
	parent := startCluster(ctx, t, options)
	expected := extendCustody(ctx, t, parent)
	kept := expected[0].TransactionID.Version
	last := writeDocuments(ctx, t, parent, 3)
	waitUntil(ctx, t, "the chunks are archived", func() bool { return getStatus(ctx, t, parent.Nodes[0]).Archive.ArchivedVersion >= last-1 })
	location := t.TempDir()
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	require.NoError(t, parent.Stop(ctx))
	// The kept chain has no key for node 2, as if that had joined later.
	path := findPaths(t, archive.Location, "*", "attestations", "*", "*", "*", "*")[1]
	require.NoError(t, os.Rename(path, strings.TrimSuffix(path, "1")+"2"))
	options.CreateCommand = []string{"restore", location, "--to", fmt.Sprint(kept), "--trust", parent.TrustPath}
	child := startCluster(ctx, t, options)
	runCommand(ctx, t, "audit", "compare", "--allow-missing-attestations", child.Nodes[0].GetLedgerDirectory(), "--archive", archive.Location, "--trust", child.TrustPath)
	requireCustody(ctx, t, child, expected)
}

func TestRestoreTakesNoOutageForDamage(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, SnapshotInterval: 10})
	writeDocuments(ctx, t, cluster, 30)
	runCommand(ctx, t, listBackupArguments(cluster, location)...)
	require.NoError(t, cluster.Stop(ctx))
	// A link to itself fails each read, also for root.
	path := findPaths(t, location, "*", "snapshot-files", "*")[0]
	require.NoError(t, errors.Join(os.Remove(path), os.Symlink(filepath.Base(path), path)))
	for _, command := range [][]string{{"restore", location}, {"recover", cluster.Nodes[0].DataDirectory, "--history", location}} {
		require.Contains(t, runFailingCommand(ctx, t, 1, listDryRunArguments(t, cluster, command...)...), "symbolic links")
	}
}

func TestRestoreAndRecoverShareNoDamagedChunkThatTheirSourceHasIntact(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	archive := config.ArchiveOptions{Location: filepath.Join(t.TempDir(), "archive")}
	options := localcluster.Options{NodeCount: 1, ChunkSizeBytes: 4 << 10, SnapshotInterval: 10, Archive: archive}
	parent := startCluster(ctx, t, options)
	expected := extendCustody(ctx, t, parent)
	last := writeDocuments(ctx, t, parent, 3)
	waitUntil(ctx, t, "the chunks are archived", func() bool { return getStatus(ctx, t, parent.Nodes[0]).Archive.ArchivedVersion >= last-1 })
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	require.NoError(t, parent.Stop(ctx))
	options.Archive.LocalRetention = "16KiB"
	path := findPaths(t, archive.Location, "*", "ledger", "*.chunk")[1]
	for _, testCase := range []struct {
		kind    damageKind
		command []string
	}{{damageInvert, []string{"recover", parent.Nodes[0].DataDirectory}}, {damageTruncate, []string{"restore", location}}} {
		damageFile(t, testCase.kind, path, "", 0.5)
		options.CreateCommand = slices.Concat(testCase.command, []string{"--trust", parent.TrustPath})
		child := startCluster(ctx, t, options)
		runCommand(ctx, t, "audit", "verify", child.Nodes[0].GetLedgerDirectory(), "--archive", archive.Location, "--trust", child.TrustPath)
		requireCustody(ctx, t, child, expected)
	}
}

func TestRecoverRecognizesASurvivorByItsStoreAlone(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	options := localcluster.Options{NodeCount: 1, ChunkSizeBytes: 1 << 20, SnapshotInterval: 10}
	cluster, other := startCluster(ctx, t, options), startCluster(ctx, t, options)
	last := writeDocuments(ctx, t, cluster, 15)
	runCommand(ctx, t, listBackupArguments(cluster, t.TempDir())...)
	require.NoError(t, cluster.Stop(ctx))
	data := cluster.Nodes[0].DataDirectory
	require.NoError(t, errors.Join(os.Truncate(filepath.Join(data, "identity.json"), 0), os.RemoveAll(filepath.Join(data, "ledger"))))
	require.GreaterOrEqual(t, runJSONCommand[recovery.Result](ctx, t, listDryRunArguments(t, cluster, "recover", data)...).Parent.TransactionID.Version, last)
	require.Contains(t, runFailingCommand(ctx, t, 1, listDryRunArguments(t, other, "recover", data)...), "expected a node's data directory")
}
