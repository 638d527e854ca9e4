//go:build process

package tests

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/backup"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestFailedLocalWriteIsNoDamageOfTheSource(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, SnapshotInterval: 10, ChunkSizeBytes: 16 << 10})
	writeDocuments(ctx, t, cluster, 30)
	var firstRun backup.Result
	require.NoError(t, json.Unmarshal([]byte(runCommand(ctx, t, listBackupArguments(cluster, location, "--skip-history", "--json")...)), &firstRun))
	value := make([]byte, 900<<10)
	_, _ = rand.Read(value)
	_, err := connectToCluster(t, cluster.GetClientOptions()).Commit(ctx, client.Transaction{Writes: []client.Write{{Key: "large", Value: value}}})
	require.NoError(t, err)
	writeDocuments(ctx, t, cluster, 60)
	runCommand(ctx, t, listBackupArguments(cluster, location, "--skip-history")...)
	require.NoError(t, cluster.Stop(ctx))

	for _, arguments := range [][]string{
		{"restore", location, "--to", fmt.Sprint(firstRun.SignedVersion)},
		{"restore", location},
		{"recover", cluster.Nodes[0].DataDirectory, "--history", location},
	} {
		// The limit is 256 or 512 KiB, depending on the shell. Only a file with the large value exceeds it.
		script := []string{"-c", `ulimit -f 512 && exec "$0" "$@"`, binaryPath}
		output, err := exec.CommandContext(ctx, "sh", append(script, listDryRunArguments(t, cluster, arguments...)...)...).CombinedOutput()
		require.Error(t, err, "%v ignores the failed write: %s", arguments, output)
		require.Contains(t, string(output), "file too large")
		require.NotRegexp(t, "damaged|unusable|--to|--accept", string(output))
	}
}
