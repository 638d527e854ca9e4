package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/membership"
)

func TestLeaderKeepsAReplacedNodeUntilItIsLost(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{NodeCount: 3, WALSegmentBytes: 8 << 10, WALRetentionBytes: 8 << 10, FlushBytes: 4 << 10})
	leader, replaced := c.Nodes[0], c.Nodes[2]
	commitWrites(leader, 400)
	replacement := c.CreateNode()
	replacement.staysIncomplete = true
	require.NoError(t, leader.ChangeMembers(replacement.GetAddition(replaced.ID)))
	replacement.StartProcess()
	waitUntilVoter(c, replacement)
	require.True(t, replacement.GetReplica().GetChunks().IsIncomplete())

	// The leader receives nothing, as from a node with a closed replica.
	c.IsolateNodes(replaced)
	c.RunFor(2 * membership.SilentMemberTimeout)
	require.True(t, c.Checker.GetMembership().IsVoter(replaced.ID), "a running holder is removed")

	replaced.KillProcess()
	c.RunUntil("the lost node is removed", func() bool { return c.Checker.GetMembership().IsRetired(replaced.ID) })
}

func TestDownVoterIsRemovedWhileOtherVotersCopyOldChunks(t *testing.T) {
	t.Parallel()
	c := startLedCluster(t, Config{NodeCount: 3, WALSegmentBytes: 8 << 10, WALRetentionBytes: 8 << 10, FlushBytes: 4 << 10})
	leader, removed := c.Nodes[0], c.Nodes[2]
	commitWrites(leader, 400)
	for range 2 {
		added := c.CreateNode()
		added.staysIncomplete = true
		require.NoError(t, leader.ChangeMembers(added.GetAddition(0)))
		added.StartProcess()
		waitUntilVoter(c, added)
		require.True(t, added.GetReplica().GetChunks().IsIncomplete())
	}
	c.Nodes[1].KillProcess()
	require.ErrorContains(t, leader.ChangeMembers(removed.GetRemoval()), "are still copying", "a running holder is removed")

	removed.KillProcess()
	require.NoError(t, c.Nodes[3].ChangeMembers(removed.GetRemoval()), "the removal waits for the copies")
	for _, added := range c.Nodes[3:] {
		added.staysIncomplete = false
	}
	c.CheckInvariants()
}
