//go:build process

package tests

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// getLastArchivableVersion excludes a final snapshot record, because an increment ends with a checkpoint record.
func getLastArchivableVersion(t *testing.T, c *localcluster.Cluster, committed ledger.Version) ledger.Version {
	t.Helper()
	genesis, err := config.LoadGenesis(c.GetConfigDirectory())
	require.NoError(t, err)
	if genesis.IsSnapshotVersion(committed) {
		return committed - 1
	}
	return committed
}

// putArchivedValue returns once the archive has the write and its checkpoint.
func putArchivedValue(ctx context.Context, t *testing.T, c *localcluster.Cluster, node *localcluster.Node, key string) {
	t.Helper()
	signedVersion := getStatus(ctx, t, node).CheckpointVersion
	putValue(ctx, t, node, key)
	waitUntil(ctx, t, "the write is archived", func() bool {
		status := getStatus(ctx, t, node)
		require.Empty(t, status.Archive.Alarms)
		return status.CheckpointVersion > signedVersion && status.Archive.LagSeconds == 0 && status.Archive.RestorableVersion <= status.Committed.Version &&
			status.Archive.RestorableVersion >= getLastArchivableVersion(t, c, status.Committed.Version)
	})
}

func TestForkAfterAForcedRejoinLeavesTheArchiveUnchanged(t *testing.T) {
	t.Parallel()
	ctx, archive := newContext(t), config.ArchiveOptions{Location: t.TempDir()}
	local := startCluster(ctx, t, localcluster.Options{NodeCount: 3, Archive: archive})
	outdated := local.Nodes[2]
	putValue(ctx, t, outdated, "shared")
	require.NoError(t, outdated.Terminate(ctx))
	putArchivedValue(ctx, t, local, local.Nodes[0], "archived")
	forEachNode(t, local.Nodes[:2], (*localcluster.Node).Kill)
	objects := readTree(t, archive.Location)

	wiped := local.Nodes[1]
	require.NoError(t, wiped.WipeDisk())
	forEachNode(t, local.Nodes[1:], (*localcluster.Node).Start)
	waitUntilRecovering(ctx, t, wiped, "waiting for nodes [1]")
	runCommand(ctx, t, "force-rejoin", "--data-dir", wiped.DataDirectory, "--accept-data-loss")
	putValue(ctx, t, outdated, "forked")
	waitUntil(ctx, t, "the archive is behind", func() bool { return getStatus(ctx, t, outdated).Archive.Behind })
	output := runFailingCommand(ctx, t, 1, "status", "--endpoints", strings.Join(local.GetEndpoints(), ","))
	require.Contains(t, output, "another history")
	require.Contains(t, output, "s behind")
	require.Equal(t, objects, readTree(t, archive.Location))

	// The restored ledger's archive is whole without its parent's.
	childArchive := config.ArchiveOptions{Location: t.TempDir()}
	child := startCluster(ctx, t, localcluster.Options{
		NodeCount: 1, Archive: childArchive, CreateCommand: []string{"restore", archive.Location, "--trust", local.TrustPath},
	})
	putArchivedValue(ctx, t, child, child.Nodes[0], "restored")
	grandchild, _ := startChildCluster(ctx, t, child, 1, "restore", childArchive.Location)
	for _, key := range []string{"shared", "archived", "restored"} {
		requireValue(ctx, t, grandchild.Nodes, key)
	}
}
