package memtable

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The keys are prefixes of each other, and contain zero bytes.
func TestWriteIndexMatchesAMap(t *testing.T) {
	for name, computeHash := range map[string]func(string) uint32{
		"random hashes":    hashKey,
		"colliding hashes": func(key string) uint32 { return math.MaxUint32 - uint32(len(key)%3) },
	} {
		t.Run(name, func(t *testing.T) {
			index := newWriteIndex(0)
			random, expected := rand.New(rand.NewPCG(7, 0)), map[string]uint32{}
			for range 3000 {
				key := []string{"", "container/"}[random.IntN(2)]
				key += strings.Repeat("\x00", random.IntN(2)*random.IntN(30))
				for range random.IntN(2) * random.IntN(40) {
					key += string("\x00\x00\x00\x00\x00\x00a\x7f"[random.IntN(8)])
				}
				writeCount, previousOrdinal := index.writes.Load().count, uint32(0)
				if last, isWritten := expected[key]; isWritten {
					previousOrdinal = last + 1
				}
				expected[key] = writeCount
				index.addWrites(computeHash, nil, Write{Key: key})
				require.Equal(t, previousOrdinal, index.findOrdinal(key, computeHash(key), writeCount))
				require.Equal(t, writeCount+1, index.findOrdinal(key, computeHash(key), writeCount+1))
			}
			var sortedKeys []string
			for _, write := range index.SortWrites(func(float64) {}) {
				key := index.writes.Load().GetKey(write.Index)
				require.Equal(t, expected[key], write.Index)
				sortedKeys = append(sortedKeys, key)
			}
			require.Equal(t, slices.Sorted(maps.Keys(expected)), sortedKeys)
		})
	}
}
