//go:build process

package tests

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func forEachNode(t *testing.T, nodes []*localcluster.Node, actions ...func(*localcluster.Node) error) {
	t.Helper()
	for _, action := range actions {
		for _, node := range nodes {
			require.NoError(t, action(node))
		}
	}
}

func putValue(ctx context.Context, t *testing.T, node *localcluster.Node, key string) {
	t.Helper()
	require.Equal(t, http.StatusOK, sendUntilAnswered(ctx, t, node, http.MethodPut, "/v1/kv/"+key, "saved").statusCode)
}

func requireValue(ctx context.Context, t *testing.T, nodes []*localcluster.Node, key string) {
	t.Helper()
	for _, node := range nodes {
		require.Equal(t, "saved", sendUntilAnswered(ctx, t, node, http.MethodGet, "/v1/kv/"+key, "").Value, "node %d", node.ID)
	}
}

func waitUntilRecovering(ctx context.Context, t *testing.T, node *localcluster.Node, detail string) {
	t.Helper()
	waitUntil(ctx, t, "the status says "+detail, func() bool {
		status, err := node.GetStatus(ctx)
		return err == nil && status.Role == cluster.RoleRecovering && strings.Contains(status.Detail, detail)
	})
}

// Nodes 1, 2 and 3 alone commit a write. Then some of them forget it, and the
// ones that remember are cut off.
func TestForgottenWriteBlocksElection(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		rememberingCount int
		replaceDisk      func(*localcluster.Node) error
		rebooted         bool
	}{
		"empty disk on C":                   {2, (*localcluster.Node).WipeDisk, false},
		"old disk on C":                     {2, (*localcluster.Node).RestoreDisk, false},
		"old disk on C after a reboot":      {2, (*localcluster.Node).RestoreDisk, true},
		"old disks on B and C":              {1, (*localcluster.Node).RestoreDisk, false},
		"old disks on B and C after reboot": {1, (*localcluster.Node).RestoreDisk, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := newContext(t)
			local := startCluster(ctx, t, localcluster.Options{UseProxies: true})
			nodes := local.Nodes
			forgetting, unaware := nodes[scenario.rememberingCount:3], nodes[3:]
			putValue(ctx, t, nodes[0], "early")
			forEachNode(t, forgetting, (*localcluster.Node).Kill, (*localcluster.Node).SaveDisk, (*localcluster.Node).Start)
			require.NoError(t, local.WaitUntilReady(ctx))
			forEachNode(t, unaware, (*localcluster.Node).Kill)
			putValue(ctx, t, nodes[0], "late")

			links := local.Network.GetBoundaryLinks([]ledger.NodeID{1, 2}[:scenario.rememberingCount]...)
			links.Cut()
			forEachNode(t, forgetting, (*localcluster.Node).Kill, scenario.replaceDisk)
			if scenario.rebooted {
				forEachNode(t, forgetting, (*localcluster.Node).ClearRuntimeDirectory)
			}
			forEachNode(t, nodes[scenario.rememberingCount:], (*localcluster.Node).Start)
			waitUntilRecovering(ctx, t, nodes[2], "has 2")
			// Each attempt lasts several election rounds.
			for _, node := range append(unaware, unaware...) {
				require.Equal(t, "not_submitted", sendRequest(ctx, t, node, http.MethodPut, "/v1/kv/unsafe", "x").Outcome)
			}

			links.Heal()
			requireValue(ctx, t, nodes, "late")
			stopAndAudit(ctx, t, local)
		})
	}
}

func TestMajorityResumesAfterKills(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	local := startCluster(ctx, t, localcluster.Options{})
	nodes := local.Nodes
	putValue(ctx, t, nodes[0], "first")

	forEachNode(t, nodes[:3], (*localcluster.Node).Kill)
	require.NoError(t, nodes[2].Start())
	putValue(ctx, t, nodes[4], "after-three-kills")

	forEachNode(t, nodes, (*localcluster.Node).Kill)
	forEachNode(t, nodes[:3], (*localcluster.Node).Start)
	require.NoError(t, local.WaitUntilReady(ctx))
	putValue(ctx, t, nodes[0], "after-five-kills")

	forEachNode(t, nodes, (*localcluster.Node).Kill, (*localcluster.Node).ClearRuntimeDirectory, (*localcluster.Node).Start)
	require.NoError(t, local.WaitUntilReady(ctx))
	for _, key := range []string{"first", "after-three-kills", "after-five-kills"} {
		requireValue(ctx, t, nodes, key)
	}
	stopAndAudit(ctx, t, local)
}

func TestEmptyVolumesNeverStartSecondLedger(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	local := startCluster(ctx, t, localcluster.Options{NodeCount: 3})
	putValue(ctx, t, local.Nodes[0], "key")
	forEachNode(t, local.Nodes, (*localcluster.Node).Kill, (*localcluster.Node).SaveDisk, (*localcluster.Node).WipeDisk, (*localcluster.Node).ClearRuntimeDirectory, (*localcluster.Node).Start)
	for _, node := range local.Nodes {
		waitUntilRecovering(ctx, t, node, "3 of 3 nodes have an empty")
	}

	forEachNode(t, local.Nodes, (*localcluster.Node).Kill, (*localcluster.Node).RestoreDisk, (*localcluster.Node).Start)
	require.NoError(t, local.WaitUntilReady(ctx))
	requireValue(ctx, t, local.Nodes, "key")
}

func TestForceRejoinOverridesMissingPeer(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	local := startCluster(ctx, t, localcluster.Options{NodeCount: 3})
	putValue(ctx, t, local.Nodes[0], "key")
	_, err := local.WaitUntilConverged(ctx)
	require.NoError(t, err)
	forEachNode(t, local.Nodes[1:], (*localcluster.Node).Kill)
	rebooted := local.Nodes[1]
	require.NoError(t, rebooted.ClearRuntimeDirectory())
	require.NoError(t, rebooted.Start())
	waitUntilRecovering(ctx, t, rebooted, "waiting for nodes [3]")

	runCommand(ctx, t, "force-rejoin", "--data-dir", rebooted.DataDirectory, "--accept-data-loss")
	putValue(ctx, t, rebooted, "later")
	requireValue(ctx, t, local.Nodes[:2], "key")
}
