package chaos

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func drawRounds(seed uint64) (rounds []round) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range 10_000 {
		rounds = append(rounds, drawRound(random, 5))
	}
	return rounds
}

func TestSeedDeterminesASchedule(t *testing.T) {
	require.Equal(t, drawRounds(1), drawRounds(1))
	require.NotEqual(t, drawRounds(1), drawRounds(2))
}

func TestScheduleCoversEveryFaultAndScope(t *testing.T) {
	combinations := map[string]bool{}
	for _, drawn := range drawRounds(1) {
		for index, planned := range drawn.faults {
			combinations[fmt.Sprint(planned.kind, planned.scope)] = true
			require.False(t, index > 0 && planned.kind.LosesData())
			targets, others := planned.splitNodes(4)
			require.ElementsMatch(t, []ledger.NodeID{1, 2, 3, 4, 5}, append(others, targets...))
			require.Len(t, targets, map[scope]int{scopeLeader: 1, scopeMinority: 2, scopeMajority: 3, scopeAll: 5}[planned.scope])
			require.True(t, planned.scope != scopeLeader || targets[0] == 4)
		}
	}
	require.Len(t, combinations, len(faultWeights)*len(scopeWeights))
}

func TestDiskFaultsAffectAtMostAMinority(t *testing.T) {
	targets := []ledger.NodeID{1, 2, 3}
	require.Equal(t, []ledger.NodeID{1, 2}, limitDiskTargets(targets, nil, 5))
	require.Equal(t, []ledger.NodeID{2}, limitDiskTargets(targets, []ledger.NodeID{1}, 5))
	require.Empty(t, limitDiskTargets(targets, []ledger.NodeID{4, 5}, 5))
	require.Empty(t, limitDiskTargets(targets, []ledger.NodeID{3, 4, 5}, 5))
	require.Equal(t, []ledger.NodeID{1}, limitDiskTargets(targets, nil, 4))
}
