package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

func newMembership(nodeCount int) *ledger.Membership {
	members := &ledger.Membership{HighestID: ledger.NodeID(nodeCount)}
	for index := range nodeCount {
		members.Nodes = append(members.Nodes, ledger.Node{Member: ledger.Member{ID: ledger.NodeID(index + 1)}})
	}
	return members
}

func TestRunningNodeStaysUntilItsReplacementHasTheOldChunks(t *testing.T) {
	current, incompleteIDs := newMembership(4), []ledger.NodeID{4}
	current.Nodes[3].ReplacedID = 1
	require.Nil(t, PlanRemainingStep(current, []ledger.NodeID{1, 2, 3, 4}, incompleteIDs), "a holder is removed")
	require.Nil(t, PlanRemainingStep(current, []ledger.NodeID{2, 3, 4}, incompleteIDs), "a holder is removed after one late answer")
	require.NotNil(t, PlanRemainingStep(current, []ledger.NodeID{2, 3, 4}, incompleteIDs, 1))
	require.NotNil(t, PlanRemainingStep(current, []ledger.NodeID{1, 2, 3, 4}, nil))
}

func TestUnverifiedRemovalNeedsVotersThatReportTheirChunks(t *testing.T) {
	current := newMembership(4)
	next := removeNode(current, 4)
	require.ErrorContains(t, CheckUnverifiedRemoval(current, next, []ledger.NodeID{1, 4}), "only the voters [1]")
	require.NoError(t, CheckUnverifiedRemoval(current, next, []ledger.NodeID{1, 2}))
}

func TestOnlyThisBuildVerifiesTheRemovalOfADownMember(t *testing.T) {
	removal, caughtUpIDs := Change{Kind: RemoveMember, Node: ledger.Node{Member: ledger.Member{ID: 3}}}, []ledger.NodeID{1, 2}
	require.True(t, removal.IsVerifiedRemovalOfDownMember(cluster.OwnBuild, caughtUpIDs))
	for _, build := range []cluster.Build{{}, cluster.FirstBuild, {Release: "0.2.0-dev", MaxClusterVersion: ledger.ClusterVersion2}} {
		require.False(t, removal.IsVerifiedRemovalOfDownMember(build, caughtUpIDs), "build %v verifies no copies", build)
	}
}
