//go:build process

package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestIdleLeaderIsNotReadyOnceItsMajorityHasExited(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3})
	leader, err := cluster.WaitForLeader(ctx)
	require.NoError(t, err)
	for _, node := range cluster.Nodes {
		if node != leader {
			require.NoError(t, node.Kill())
		}
	}
	// The first status that shows both links closed must not be ready.
	waitUntil(ctx, t, "the leader has no link", func() bool {
		status := getStatus(ctx, t, leader)
		for _, member := range status.Members {
			if member.Connected && member.ID != leader.ID {
				return false
			}
		}
		require.False(t, status.Ready && status.LeaderID == leader.ID, "%+v", status)
		return true
	})
	require.Contains(t, runFailingCommand(ctx, t, 1, "status", "--endpoints", leader.Endpoint), "links to a majority")
}
