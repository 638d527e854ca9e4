//go:build process

package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestParentChunksStayReadableWithASmallerChunkSize(t *testing.T) {
	t.Parallel()
	const valueBytes = 512 << 10
	ctx, location := newContext(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 1, ChunkSizeBytes: ledger.DefaultChunkSizeBytes})
	putValue(ctx, t, parent.Nodes[0], "first")
	writer := newClient(t, parent.GetEndpoints()...)
	for range 2*ledger.MaxRecordBytes/valueBytes + 1 {
		_, err := writer.Put(ctx, "large", make([]byte, valueBytes))
		require.NoError(t, err)
	}
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	child := startCluster(ctx, t, localcluster.Options{
		NodeCount: 1, ChunkSizeBytes: 4 << 10, SnapshotInterval: 10, Archive: config.ArchiveOptions{Location: t.TempDir(), LocalRetention: "0"},
		CreateCommand: []string{"restore", location, "--trust", parent.TrustPath},
	})
	waitUntil(ctx, t, "the parent's chunk is pruned", func() bool {
		for range 10 {
			putValue(ctx, t, child.Nodes[0], "later")
		}
		return getStatus(ctx, t, child.Nodes[0]).Archive.PrunedVersion > 0
	})
	page, err := newClient(t, child.GetEndpoints()...).GetHistory(ctx, "first", client.HistoryOptions{})
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
}
