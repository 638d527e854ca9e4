package membership

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// newHoldingMembers has the voters 1 and 2, the removed node 3, and the learners 4 and 5.
func newHoldingMembers() *ledger.Membership {
	current := &ledger.Membership{HighestID: 5}
	for _, id := range []ledger.NodeID{1, 2, 4, 5} {
		current.Nodes = append(current.Nodes, ledger.Node{Member: ledger.Member{ID: id}, IsLearner: id > 3})
	}
	return current
}

func TestOnlyALearnerWithoutADeclarationHoldsNothing(t *testing.T) {
	current, held := newHoldingMembers(), HeldVersions{1: 500, 3: 20, 4: 700}
	// Node 6 is a member that this node does not know yet.
	for id, expected := range map[ledger.NodeID]ledger.Version{1: 500, 2: 10, 3: NoHeldVersion, 4: 700, 5: NoHeldVersion, 6: 10} {
		require.Equal(t, expected, held.GetFirstVersion(current, id, 10), "first held version of node %d", id)
	}
	require.Equal(t, HeldVersions{1: 500, 2: 30, 4: 700}, held.AddDeclaration(current, 2, 30))
	require.Equal(t, HeldVersions{1: 500, 3: 20, 4: 700}, held)
}

func TestUpgradeWaitsForLearnersThatCouldNotDeclare(t *testing.T) {
	current, getBuild := newHoldingMembers(), func(ledger.NodeID) cluster.Build { return cluster.OwnBuild }
	require.ErrorContains(t, CheckUpgrade(current, ledger.ClusterVersion3, getBuild), "node 4 is a learner", "an undeclared learner counts as empty")
	current.Nodes = current.Nodes[:2]
	require.NoError(t, CheckUpgrade(current, ledger.ClusterVersion3, getBuild))
}

func TestDeclarationsAreRareAndFollowTheRetention(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		retained, declared, declarationCount := ledger.Version(random.IntN(1<<random.IntN(20))), ledger.Version(1), 0
		step, first := max(minRaisedVersionCount, retained/raiseDivisor), declared
		for range 10_000 {
			if first += ledger.Version(random.IntN(500)); ShouldRaise(declared, first, first+retained) {
				declared = first
				declarationCount++
			}
			require.Less(t, first-declared, step, "seed %d: declared versions that are pruned", seed)
		}
		require.LessOrEqual(t, declarationCount, int(first/step), "seed %d", seed)
		require.False(t, ShouldRaise(declared, first, first+retained+100), "seed %d: an idle member declares", seed)
	}
}

func FuzzDecodeHeldVersions(f *testing.F) {
	for _, seed := range []string{`{"1":500,"12":18446744073709551615}`, `{"-1":2}`, `{"1":"2"}`, `null`, `[]`, ``} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		if held, err := DecodeHeldVersions(value); err == nil {
			again, err := DecodeHeldVersions(held.Encode())
			require.NoError(t, err)
			require.Equal(t, held, again)
		}
	})
}
