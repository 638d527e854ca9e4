package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/ledger"
)

func startPreviousVersionCluster(t *testing.T, snapshotInterval ledger.Version) (c *Cluster, leader *Node, followers []*Node) {
	c = NewCluster(t, Config{ClusterVersion: previousBuild.MaxClusterVersion, SnapshotInterval: snapshotInterval})
	leader = c.WaitUntilReady()
	return c, leader, c.GetOtherNodes(leader)
}

func waitUntilUpgraded(c *Cluster, nodes ...*Node) {
	c.reporter.Helper()
	for _, node := range nodes {
		c.RunUntil(node.String()+" is upgraded", func() bool { return node.GetStatus().ClusterVersion == ledger.MaxClusterVersion })
	}
}

func TestRepeatedFinalizationCommitsOneSignedRecord(t *testing.T) {
	// With the shortest interval, a snapshot record follows the upgrade record in its batch.
	for _, snapshotInterval := range []ledger.Version{3, 1000} {
		c, leader, _ := startPreviousVersionCluster(t, snapshotInterval)
		var calls []*ChangeCall
		for _, node := range c.Nodes {
			calls = append(calls, node.SubmitChange(finalization))
		}
		for _, call := range calls {
			c.RunUntil("the request is answered", call.IsDone)
			require.NoError(t, call.Err)
		}
		c.RunUntil("the upgrade record is signed", func() bool { return leader.GetStatus().Checkpoint.Version >= 2 })
		committed := leader.GetStatus().Committed
		require.NoError(t, leader.ChangeMembers(finalization))
		c.RunFor(time.Second)
		require.Equal(t, committed, leader.GetStatus().Committed)
		c.CheckInvariants()
	}
}

func TestRefusedFinalizationLetsEveryNodeGoBack(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(t *testing.T, c *Cluster, leader, follower *Node)
		expected string
	}{
		"old follower": {func(_ *testing.T, _ *Cluster, _, follower *Node) { follower.ReplaceBinary(true) }, "runs ledgerkv 0.2.0"},
		"old leader": {func(_ *testing.T, c *Cluster, leader, _ *Node) {
			leader.runsPreviousBuild = true
			c.DropMessages(OfKind(cluster.ChangeRequestMessage))
		}, "runs ledgerkv 0.2.0"},
		"stopped follower": {func(_ *testing.T, _ *Cluster, _, follower *Node) { follower.KillProcess() }, "is down"},
		"cut-off follower": {func(_ *testing.T, c *Cluster, _, follower *Node) { c.IsolateNodes(follower) }, "is down"},
		"stopped learner":  {func(t *testing.T, c *Cluster, leader, _ *Node) { addLearner(t, c, leader) }, "node 6 is down"},
	} {
		t.Run(name, func(t *testing.T) {
			c, leader, followers := startPreviousVersionCluster(t, 0)
			test.prepare(t, c, leader, followers[0])
			c.RunFor(time.Second)
			err := followers[1].ChangeMembers(finalization)
			require.ErrorIs(t, err, membership.ErrRefused)
			require.ErrorContains(t, err, test.expected)
			c.HealFaults()
			c.RunFor(time.Second)
			for _, node := range c.Nodes {
				require.True(t, node.ReplaceBinary(true))
			}
			c.CheckInvariants()
		})
	}
}

func TestMemberThatGoesBackAfterTheCheckIsRefused(t *testing.T) {
	c, leader, followers := startPreviousVersionCluster(t, 0)
	late := followers[0]
	call := leader.SubmitChange(finalization)
	c.RunUntil("the leader has raised its minimum", func() bool { return leader.minVersion != 0 })
	isolation := c.IsolateNodes(late)
	c.RunUntil("the request is answered", call.IsDone)
	require.NoError(t, call.Err)
	require.True(t, late.ReplaceBinary(true))
	isolation.Remove()
	commitWrites(leader, 3)
	c.RunFor(time.Second)
	require.False(t, late.IsReady())
	require.False(t, followers[1].ReplaceBinary(true))

	late.ReplaceBinary(false)
	waitUntilUpgraded(c, late)
	c.CheckInvariants()
}

func TestNextLeaderCompletesAnInterruptedFinalization(t *testing.T) {
	c, leader, followers := startPreviousVersionCluster(t, 0)
	loss := c.DropMessages(WithUpgradeRecord())
	call := followers[0].SubmitChange(finalization)
	c.RunUntil("a follower has raised its minimum", func() bool { return followers[1].minVersion != 0 })
	leader.KillProcess()
	loss.Remove()
	c.RunUntil("the request is answered", call.IsDone)
	require.ErrorIs(t, call.Err, cluster.ErrTimeout)

	leader.StartProcess()
	waitUntilUpgraded(c, c.Nodes...)
	c.CheckInvariants()
}

func TestFinalizationThatOnlyAStoppedLeaderKnowsIsNotReportedAsRefused(t *testing.T) {
	c, leader, followers := startPreviousVersionCluster(t, 0)
	call := followers[0].SubmitChange(finalization)
	c.RunUntil("the leader has raised its minimum", func() bool { return leader.minVersion != 0 })
	leader.KillProcess()
	c.RunUntil("the request is answered", call.IsDone)
	require.ErrorIs(t, call.Err, cluster.ErrTimeout)

	leader.StartProcess()
	waitUntilUpgraded(c, c.Nodes...)
	c.CheckInvariants()
}

func TestLaterFinalizationIsNotRefusedWhileAFormerLeaderIsDown(t *testing.T) {
	c, leader, followers := startPreviousVersionCluster(t, 0)
	leader.SubmitChange(finalization)
	c.RunUntil("the leader has raised its minimum", func() bool { return leader.minVersion != 0 })
	leader.KillProcess()
	// The refusal passes from the new leader to a follower.
	err := c.GetOtherNodes(leader, c.WaitUntilReady(followers...))[0].ChangeMembers(finalization)
	require.NotErrorIs(t, err, membership.ErrRefused)
	require.ErrorIs(t, err, cluster.ErrUnavailable)
	require.ErrorContains(t, err, "is down")

	leader.StartProcess()
	waitUntilUpgraded(c, c.Nodes...)
	c.CheckInvariants()
}

// The offline upgrade of a data directory raises its minimum, and leaves the upgrade record to the leader.
func TestRaisedMinimumsTakeVersion1ToTheNewestWithoutARequest(t *testing.T) {
	c := NewCluster(t, Config{ClusterVersion: ledger.ClusterVersion1, SnapshotInterval: 5})
	commitWrites(c.WaitUntilReady(), 12)
	for _, node := range c.Nodes {
		node.KillProcess()
		node.minVersion = ledger.MaxClusterVersion
	}
	for _, node := range c.Nodes {
		node.StartProcess()
	}
	waitUntilUpgraded(c, c.Nodes...)
	commitWrites(c.WaitUntilReady(), 12)
	c.CheckInvariants()
}
