//go:build process

package tests

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestCompressedArchiveAndBackupYieldTheNodesChunks(t *testing.T) {
	t.Parallel()
	const rowCount = 120_000 // Compression starts at version 100,000.
	ctx, archiveLocation, backupLocation := newContext(t), t.TempDir(), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Options{
		NodeCount: 1, ChunkSizeBytes: 1 << 20, SnapshotInterval: 50_000, Archive: config.ArchiveOptions{Location: archiveLocation},
	})
	node := cluster.Nodes[0]
	var rows bytes.Buffer
	for index := range rowCount {
		fmt.Fprintf(&rows, `{"key":"container/%d","value":"released by terminal-%d to the haulier at the gate"}`+"\n", index, index%400)
	}
	runWithInput(ctx, t, 0, &rows, "import", "-", "--endpoints", cluster.GetEndpoints()[0])
	committed := getStatus(ctx, t, node).Committed.Version
	require.Greater(t, int(committed), rowCount)
	waitUntil(ctx, t, "the import is archived", func() bool {
		status := getStatus(ctx, t, node).Archive
		return status.RestorableVersion >= committed && status.ArchivedVersion > 110_000
	})
	runCommand(ctx, t, listBackupArguments(cluster, backupLocation)...)
	readFile := func(elements ...string) []byte {
		content, err := os.ReadFile(filepath.Join(elements...))
		require.NoError(t, err)
		return content
	}

	var objectPath string
	for _, location := range []string{archiveLocation, backupLocation} {
		directory := filepath.Join(t.TempDir(), "ledger")
		runCommand(ctx, t, "audit", "extract", directory, "--archive", location)
		runWithInput(ctx, t, 2, nil, "audit", "extract", directory, "--archive", location)
		runCommand(ctx, t, "audit", "verify", directory, "--trust", cluster.TrustPath)
		require.Contains(t, runCommand(ctx, t, "audit", "export", directory, "--trust", cluster.TrustPath, "--prefix", fmt.Sprint("container/", rowCount-1)), "terminal-399")
		runCommand(ctx, t, listDryRunArguments(t, cluster, "restore", location)...)

		objectPaths, _ := filepath.Glob(filepath.Join(location, "*/ledger/ranges/*/*/*/*.chunk"))
		require.NotEmpty(t, objectPaths)
		for _, objectPath = range objectPaths {
			expected := readFile(node.GetLedgerDirectory(), filepath.Base(objectPath))
			require.True(t, bytes.Equal(expected, readFile(directory, filepath.Base(objectPath))))
			require.Less(t, len(readFile(objectPath)), len(expected)/3)
		}
	}

	intact := readFile(objectPath)
	for _, offset := range []int{60, len(intact) / 2} {
		damaged := bytes.Clone(intact)
		damaged[offset]++
		require.NoError(t, os.WriteFile(objectPath, damaged, 0o600))
		directory := filepath.Join(t.TempDir(), "ledger")
		runWithInput(ctx, t, 1, nil, "audit", "extract", directory, "--archive", backupLocation, "--from", "100000")
		require.NoDirExists(t, directory)
		runCommand(ctx, t, listBackupArguments(cluster, backupLocation)...)
		require.True(t, bytes.Equal(intact, readFile(objectPath)))
	}
}
