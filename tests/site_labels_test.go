//go:build process

package tests

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
	"hubbard.example/ledgerkv/ledger"
)

// The sites have labels and no delay. Whichever node leads, a site of two nodes needs a relay.
func TestLabelledSitesRelayAndRebuildUnderLoad(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{Sites: sitenet.NewNetwork(sitenet.NewTopology([]int{2, 2, 1}, sitenet.Conditions{}), 1), LabelsSites: true})
	require.NoError(t, c.AddSetting("wal_retention", "64 KiB"))
	preferred := c.GetNode(5)
	path := config.GetConfigPath(c.GetConfigDirectory(), preferred.ID)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append([]byte("leader_priority = 1\n"), content...), 0o600))
	for _, node := range c.Nodes {
		require.NoError(t, node.Kill())
	}
	for _, node := range c.Nodes {
		require.NoError(t, node.Start())
	}
	require.NoError(t, c.WaitUntilReady(ctx))
	require.Equal(t, cluster.Placement{Site: "c", LeaderPriority: 1}, getStatus(ctx, t, preferred).Placement)
	waitUntil(ctx, t, "the preferred node leads", func() bool { return getStatus(ctx, t, preferred).Role == cluster.RoleLeader })

	load := startTerminalLoad(ctx, t, c, "terminal")
	waitUntil(ctx, t, "a follower relays", func() bool {
		return slices.ContainsFunc(c.Nodes, func(node *localcluster.Node) bool {
			replication := getStatus(ctx, t, node).Replication
			return replication != nil && slices.ContainsFunc(replication.Followers, func(follower cluster.FollowerStatus) bool { return follower.RelayID != 0 })
		})
	})
	waitUntil(ctx, t, "the status command shows every label", func() bool {
		// It fails during an election, and omits a node that answers late.
		output, _ := exec.CommandContext(ctx, binaryPath, "status", "--endpoints", strings.Join(c.GetEndpoints(), ",")).Output()
		return strings.Contains(string(output), "Sites: node 1 in a, 2 in a, 3 in b, 4 in b, 5 in c.")
	})

	load.waitForWrites(ctx, t, 2000)
	repair, err := c.InjectFault(ctx, localcluster.Fault{Kind: localcluster.FaultWipedDisk, TargetIDs: []ledger.NodeID{3, 4}})
	require.NoError(t, err)
	require.NoError(t, repair())
	require.NoError(t, c.WaitUntilReady(ctx))
	writes := load.waitForWrites(ctx, t, 100)
	load.stop()
	requireWritesThrough(ctx, t, newClient(t, c.GetNode(4).Endpoint), writes, getLastID(load.getWrites()))
	stopAndAudit(ctx, t, c)
}
