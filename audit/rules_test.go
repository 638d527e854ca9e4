package audit

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// Each ledger ends with its first violation, if it has one.
func TestReplayFindsExactlyTheViolationsOfRules(t *testing.T) {
	rules := []ledger.Rule{{Name: "a", Write: "c/{id}", RequiresAbsent: "h/{id}/"}, {Name: "b", Write: "d/{id}", RequiresAbsent: "h/{id}/x/"}}
	keys := []string{"c/1", "c/1/seal", "c/10", "d/1", "h/1", "h/1.", "h/1/", "h/1/a", "h/1/x/a", "h/1/y", "h/10/a"}
	verdictCounts := map[bool]int{}
	for seed := range uint64(150) {
		random, l := rand.New(rand.NewPCG(seed, 0)), generateLedger(t, 1, 1)
		var current []ledger.Rule
		existing, isViolated := map[string]bool{}, false
		for count := 0; count < 14 && !isViolated; count++ {
			var writes []ledger.Write
			for _, index := range random.Perm(len(keys))[:1+random.IntN(2)] {
				write := ledger.Write{Key: []byte(keys[index]), Delete: random.IntN(3) != 0}
				if !write.Delete {
					write.Value = []byte("value")
				}
				writes = append(writes, write)
				for _, rule := range current {
					prefix, matches := rule.AppendRequiredPrefix(nil, []byte(keys[index]))
					for key, exists := range existing {
						isViolated = isViolated || matches && exists && strings.HasPrefix(key, string(prefix))
					}
				}
			}
			for _, write := range writes {
				existing[string(write.Key)] = !write.Delete
			}
			if random.IntN(4) == 0 {
				current = rules[random.IntN(3):]
				writes = append(writes, ledger.Write{Key: []byte(ledger.RulesKey), Value: ledger.EncodeRules(current)})
			}
			l.appendTransaction(writes...)
		}
		expectedVersion := l.getLastVersion()
		for l.records[expectedVersion-1].Kind != ledger.KindTransaction {
			expectedVersion--
		}
		l.appendCheckpoint(l.getLastVersion())
		var actual []Entry
		_, err := Source{Directory: l.writeDirectory()}.Replay(t.Context(), ReplayOptions{MemoryBytes: 1 << 10}, func(entry *Entry) error {
			actual = append(actual, *entry)
			return nil
		})
		if verdictCounts[isViolated]++; isViolated {
			require.Equal(t, expectedVersion, requireCheckError(t, err, "violates a rule").Version, "seed=%d", seed)
		} else {
			require.NoError(t, err, "seed=%d", seed)
			require.Len(t, actual, len(l.getLiveEntries()))
		}
	}
	require.Len(t, verdictCounts, 2)
}
