//go:build process

package tests

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestPreviousReleaseRestoresAnExtractOfAFinalizedArchive(t *testing.T) {
	t.Parallel()
	ctx, oldBinary, location := newContext(t), getPreviousBinary(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Options{Binary: oldBinary, NodeCount: 1, ChunkSizeBytes: 4 << 10, Archive: config.ArchiveOptions{Location: location}})
	writer := connectWithChosenID(t, client.Options{Endpoints: cluster.GetEndpoints()})
	archiveWrites := func() string {
		var last ledger.Version
		for range 5 {
			result, err := writer.Put(ctx, "key", make([]byte, 1500))
			require.NoError(t, err)
			last = result.TransactionID.Version
		}
		waitUntil(ctx, t, "the writes are archived", func() bool { return getStatus(ctx, t, cluster.Nodes[0]).Archive.RestorableVersion >= last })
		return fmt.Sprint(last)
	}
	keptVersion := archiveWrites()
	replaceBinaries(ctx, t, cluster, binaryPath, cluster.Nodes...)
	finalizeUpgrade(ctx, t, cluster)
	archiveWrites()
	require.NoError(t, cluster.Stop(ctx))

	backup := filepath.Join(t.TempDir(), "backup")
	require.Contains(t, runCommand(ctx, t, "audit", "extract", backup, "--archive", location, "--before-upgrade"), "--include-unsigned")
	output, err := exec.CommandContext(ctx, oldBinary, listDryRunArguments(t, cluster, "restore", backup, "--to", keptVersion)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
