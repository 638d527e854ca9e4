package store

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
			var index writeIndex
			var writes writeList
			random, expected := rand.New(rand.NewPCG(7, 0)), map[string]uint32{}
			for range 3000 {
				key := []string{"", "container/"}[random.IntN(2)]
				key += strings.Repeat("\x00", random.IntN(2)*random.IntN(30))
				for range random.IntN(2) * random.IntN(40) {
					key += string("\x00\x00\x00\x00\x00\x00a\x7f"[random.IntN(8)])
				}
				if last, isWritten := expected[key]; isWritten {
					require.Same(t, writes.getWrite(last), index.findWrite(&writes, key, computeHash(key)))
				} else {
					require.Nil(t, index.findWrite(&writes, key, computeHash(key)))
				}
				expected[key] = writes.count
				index.reserveSlots(1)
				index.loadSlots(&writes, []uint32{computeHash(key)})
				index.appendWrite(&writes, keyWrite{key: key}, computeHash(key))
			}
			var sortedKeys []string
			for _, write := range index.sortWrites(&writes) {
				require.Equal(t, expected[write.key], write.index)
				sortedKeys = append(sortedKeys, write.key)
			}
			require.Equal(t, slices.Sorted(maps.Keys(expected)), sortedKeys)
		})
	}
}
