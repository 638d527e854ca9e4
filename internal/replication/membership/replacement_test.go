package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestReplacementOfAReplacementRemovesBothNodes(t *testing.T) {
	current := &ledger.Membership{HighestID: 5}
	for id, replacedID := range []ledger.NodeID{0, 0, 0, 3, 4} {
		current.Nodes = append(current.Nodes, ledger.Node{Member: ledger.Member{ID: ledger.NodeID(id + 1)}, IsLearner: replacedID != 0, ReplacedID: replacedID})
	}
	for HasRemainingSteps(current) {
		current = PlanRemainingStep(current, []ledger.NodeID{1, 2, 5}, nil)
		require.NotNil(t, current)
	}
	require.Equal(t, []ledger.NodeID{1, 2, 5}, current.GetVoterIDs())
}

func TestAdditionRefusesAnotherSpellingOfAnAddress(t *testing.T) {
	current := &ledger.Membership{HighestID: 1, Nodes: []ledger.Node{{Member: ledger.Member{ID: 1}, PeerAddress: "db1:1", ClientAddress: "[::1]:2"}}}
	for _, address := range []string{"DB1:01", "[0::1]:2"} {
		require.ErrorContains(t, checkAddition(current, ledger.Node{Member: ledger.Member{ID: 2}, PeerAddress: address, ClientAddress: "db2:2"}), "is that of node 1")
	}
}
