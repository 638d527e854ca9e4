//go:build process

package tests

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestArchiveScrubFinishesForALedgerWithoutItsFirstRecords(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	options := localcluster.Options{NodeCount: 1, ChunkSizeBytes: 4 << 10, SnapshotInterval: 10}
	parent := startCluster(ctx, t, options)
	extendCustody(ctx, t, parent)
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	options.Archive = config.ArchiveOptions{Location: t.TempDir(), LocalRetention: "0"}
	options.CreateCommand = []string{"restore", location, "--trust", parent.TrustPath, "--skip-history"}
	child := startCluster(ctx, t, options)
	genesis, err := config.LoadGenesis(child.GetConfigDirectory())
	require.NoError(t, err)
	require.NotZero(t, genesis.Parent.FirstVersion)
	node := child.Nodes[0]
	waitUntil(ctx, t, "the first available chunk is pruned", func() bool {
		putValue(ctx, t, node, "later")
		return getStatus(ctx, t, node).Archive.PrunedVersion >= genesis.Parent.FirstVersion
	})
	require.NoError(t, child.Stop(ctx))
	progressPath := filepath.Join(node.DataDirectory, "archive.json")
	require.NoError(t, os.Remove(progressPath))
	require.NoError(t, node.Start())
	require.NoError(t, child.WaitUntilReady(ctx))
	waitUntil(ctx, t, "the scrub has finished", func() bool {
		require.Empty(t, getStatus(ctx, t, node).Archive.Failure)
		progress, _ := os.ReadFile(progressPath) // The node may not have written it yet.
		return strings.Contains(string(progress), `"has_completed":true`)
	})
}
