package keyrange

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawKey(random *rand.Rand) string {
	var key strings.Builder
	for range 1 + random.IntN(3) {
		key.WriteString([]string{"\x00", "a", "b", "/", "é"}[random.IntN(5)])
	}
	return key.String()
}

func TestIndexAgreesWithASetOfKeys(t *testing.T) {
	t.Parallel()
	presenceCounts := map[Presence]int{}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var index Index
		existing := map[string]bool{}
		for range 200 {
			switch key := drawKey(random); random.IntN(20) {
			case 0:
				end := []string{key + "\xff", key + "\x00", drawKey(random)}[random.IntN(3)]
				var keys []string
				for other := range existing {
					if key <= other && other < end {
						keys = append(keys, other)
					}
				}
				index.AddRange(key, end, keys)
				require.GreaterOrEqual(t, index.FindUnknownKey(key), end, "seed=%d", seed)
			case 1, 2, 3:
				existing[key] = true
				index.ApplyWrite([]byte(key), false)
			case 4, 5, 6, 7, 8:
				delete(existing, key)
				index.ApplyWrite([]byte(key), true)
			default:
				expected := Absent
				for other := range existing {
					if strings.HasPrefix(other, key) {
						expected = Present
					}
				}
				actual := index.FindPresence([]byte(key))
				if presenceCounts[actual]++; actual != Unknown || index.HasAllKeys(key) {
					require.Equal(t, expected, actual, "seed=%d prefix=%q", seed, key)
				}
			}
		}
		for key := range existing {
			index.ApplyWrite([]byte(key), true)
		}
		index.AddRange("", "\xff", nil)
		require.Equal(t, measureRange("", "\xff"), index.GetSizeBytes(), "seed=%d", seed)
	}
	require.Len(t, presenceCounts, 3)
}
