//go:build process

package tests

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/promotion"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func startUntilAnswering(ctx context.Context, t *testing.T, nodes ...*localcluster.Node) {
	startNodes(t, nodes...)
	for _, node := range nodes {
		waitUntil(ctx, t, "the node answers", func() bool {
			_, err := node.GetStatus(ctx)
			return err == nil
		})
	}
}

// Nodes 1 and 2 have served. Node 1 is down, node 2 is installed again, and node 3 has missed the promotion.
func TestReinstalledNodeStartsNoSecondHistory(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	target := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 3})
	directory, earlierCopy := target.GetConfigDirectory(), filepath.Join(t.TempDir(), "standby")
	killNodes(t, slices.Concat(cluster.Nodes, target.Nodes)...)
	require.NoError(t, exec.CommandContext(ctx, "cp", "-pR", directory, earlierCopy).Run())
	requireRefusal := func(expected string, arguments []string) {
		// A command that is not refused may wait for nodes that never serve.
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		output, _ := exec.CommandContext(ctx, binaryPath, arguments...).CombinedOutput()
		require.Contains(t, string(output), expected, "a second promotion was not refused")
	}

	// A reboot alone looks the same, so the first promotion needs the confirmation.
	arguments := listFailoverArguments(cluster, target)
	require.NoError(t, target.Nodes[1].ClearRuntimeDirectory())
	startUntilAnswering(ctx, t, target.Nodes[:2]...)
	requireRefusal("--confirm-never-served", arguments)
	waitUntil(ctx, t, "the standby is promoted", func() bool {
		return tryJSONCommand(ctx, t, new(promotion.Result), append(slices.Clone(arguments), "--confirm-never-served")...)
	})
	_, err := newClient(t, target.Nodes[0].Endpoint).Put(ctx, "confirmed", nil)
	require.NoError(t, err)

	killNodes(t, target.Nodes[:2]...)
	require.NoError(t, target.Nodes[1].WipeDisk())
	require.NoError(t, target.Nodes[1].ClearRuntimeDirectory())
	nodeDirectory := config.GetNodeDirectory(directory, 2)
	require.NoError(t, os.RemoveAll(nodeDirectory))
	require.NoError(t, exec.CommandContext(ctx, "cp", "-pR", config.GetNodeDirectory(earlierCopy, 2), nodeDirectory).Run())
	startUntilAnswering(ctx, t, target.Nodes[1:]...)
	requireRefusal("--confirm-never-served", slices.Replace(slices.Clone(arguments), 2, 3, earlierCopy))
	require.NoError(t, os.Remove(filepath.Join(directory, "promotion.json")))
	requireRefusal("shows that this standby was promoted", append(slices.Clone(arguments), "--confirm-never-served"))
}
