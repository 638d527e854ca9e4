package membership

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/codec/codectest"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// Every planned membership is one that the auditor accepts, and keeps a majority of the nodes that are up.
func TestPlannedChangesAreValidAndKeepTheMajority(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random, rebuilds := rand.New(source), rand.New(rand.NewPCG(1, 1))
	genesis, _, err := ledger.NewGenesis("test", 1024, 100, []ledger.NodeID{1, 2, 3}, 0, source)
	require.NoError(t, err)
	current, refusalCount := genesis.GetMembership(), 0
	for range 3000 {
		var caughtUpIDs, incompleteIDs []ledger.NodeID
		for _, node := range current.Nodes {
			if random.IntN(4) != 0 {
				caughtUpIDs = append(caughtUpIDs, node.ID)
				if rebuilds.IntN(4) == 0 {
					incompleteIDs = append(incompleteIDs, node.ID)
				}
			}
		}
		next, targetID := PlanRemainingStep(current, caughtUpIDs, incompleteIDs), current.Nodes[random.IntN(len(current.Nodes))].ID
		if next == nil || random.IntN(2) == 0 {
			change := Change{Kind: RemoveMember, Node: ledger.Node{Member: ledger.Member{ID: targetID}}}
			if random.IntN(2) == 0 {
				member, _, err := genesis.GenerateMember(current.HighestID+1, source)
				require.NoError(t, err)
				change = Change{Kind: AddMember, Node: ledger.Node{
					Member: member, ReplacedID: targetID * ledger.NodeID(random.IntN(2)), PeerAddress: fmt.Sprint("peer", member.ID), ClientAddress: fmt.Sprint("client", member.ID),
				}}
			}
			if next, err = change.Plan(genesis, current); err != nil || change.CheckAvailability(current, next, 0, caughtUpIDs, incompleteIDs) != nil {
				refusalCount++
				continue
			}
			require.False(t, change.IsMadeIn(current))
			require.True(t, change.IsMadeIn(next))
		}
		require.NoError(t, genesis.CheckMembershipChange(current, next))
		require.LessOrEqual(t, len(next.Nodes), MaxMemberCount)
		if voters := next.GetVoterIDs(); !slices.Equal(voters, current.GetVoterIDs()) {
			majority := cluster.GetMajority(len(voters))
			require.GreaterOrEqual(t, len(slices.DeleteFunc(voters, func(id ledger.NodeID) bool { return !slices.Contains(caughtUpIDs, id) })), majority)
			if len(voters) < len(current.GetVoterIDs()) {
				holderIDs := slices.DeleteFunc(caughtUpIDs, func(id ledger.NodeID) bool { return !next.IsVoter(id) || slices.Contains(incompleteIDs, id) })
				require.Greater(t, len(holderIDs), len(voters)-majority)
			}
		}
		next.Version, current = current.Version+1, next
	}
	require.Positive(t, refusalCount)
	require.Greater(t, current.Version, ledger.Version(1000))
}

func FuzzDecodeRequest(f *testing.F) {
	node := ledger.Node{Member: ledger.Member{ID: 4, PublicKey: "key"}, ReplacedID: 2, PeerAddress: "a:1", ClientAddress: "a:2"}
	sample := &Request{CorrelationID: 1 << 63, Term: 3, Change: Change{Kind: AddMember, Node: node, Principal: "admin"}}
	codectest.FuzzDecoder(f, sample, func(request *Request) []byte { return request.Encode()[1:] }, DecodeRequest)
}

func FuzzDecodeRefusal(f *testing.F) {
	codectest.FuzzDecoder(f, Refusal{CorrelationID: 1 << 63, Term: 3, Reason: "reason", IsUncertain: true}, func(refusal Refusal) []byte { return refusal.Encode()[1:] }, DecodeRefusal)
}

func TestReplacedIDsIncludeThoseOfAnUnfinishedReplacement(t *testing.T) {
	current := &ledger.Membership{}
	for index, replacedID := range []ledger.NodeID{0, 0, 0, 3, 4} {
		current.Nodes = append(current.Nodes, ledger.Node{Member: ledger.Member{ID: ledger.NodeID(index + 1)}, ReplacedID: replacedID})
	}
	require.Empty(t, ListReplacedIDs(current, 3))
	require.Equal(t, []ledger.NodeID{3}, ListReplacedIDs(current, 4))
	require.Equal(t, []ledger.NodeID{4, 3}, ListReplacedIDs(current, 5), "a node is removed without a check")
}
