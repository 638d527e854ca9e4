package writesort

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// The keys share long prefixes, and differ in their lengths and in zero bytes.
func TestOrderOfWritesIsThatOfAComparisonSort(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		writes, alphabet := make([]Write, random.IntN(1<<random.IntN(12))), []byte{0, 0xff, 1, 'a', 8}[:1+random.IntN(5)]
		prefixBytes := random.IntN(20)
		for index, version := range random.Perm(len(writes)) {
			key := make([]byte, random.IntN(prefixBytes+12))
			for offset := prefixBytes; offset < len(key); offset++ {
				key[offset] = alphabet[random.IntN(len(alphabet))]
			}
			writes[index] = AppendWrite(nil, ledger.TransactionID{Version: ledger.Version(version) << (seed % 50)}, &ledger.Write{Key: key})
		}
		actual := orderWrites(writes)
		slices.SortFunc(writes, compareWrites)
		require.Equal(t, writes, actual, "seed=%d", seed)
	}
}
