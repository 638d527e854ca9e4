package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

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
