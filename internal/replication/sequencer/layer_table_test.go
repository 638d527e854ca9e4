package sequencer

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLayerTableMatchesAMapWhenHashesCollide(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table layerTable[int]
	var added []*layerEntry[int]
	expected := map[string]*layerEntry[int]{}
	for step := range 20_000 {
		number := random.IntN(200)
		// The probes of these hashes wrap around the end of the slots.
		key := layerKey{bytes: []byte(strconv.Itoa(number)), hash: uint64(number%23 - 11)}
		require.Same(t, expected[string(key.bytes)], table.findEntry(key))
		if len(added) == 0 || random.IntN(5) < 3-step/1000%2 {
			entry := &layerEntry[int]{key, step}
			require.Same(t, expected[string(key.bytes)], table.putEntry(entry))
			expected[string(key.bytes)], added = entry, append(added, entry)
		} else {
			entry := popFront(&added)
			isCurrent := expected[string(entry.key.bytes)] == entry
			require.Equal(t, isCurrent, table.removeEntry(entry))
			if isCurrent {
				delete(expected, string(entry.key.bytes))
			}
		}
		require.Len(t, expected, table.count)
	}
}

func TestLayerTableShrinksAfterABurst(t *testing.T) {
	var table layerTable[int]
	var list entryList[int]
	for number := range 2 * maxIdleLayerSlotCount {
		table.putEntry(table.allocateEntry(&list, newLayerKey([]byte(strconv.Itoa(number))), number))
	}
	table.freeEntries(list, func(entry *layerEntry[int]) { require.True(t, table.removeEntry(entry)) })
	require.Zero(t, table.count)
	require.Len(t, table.slots, maxIdleLayerSlotCount)
}
