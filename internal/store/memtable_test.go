package store

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"
)

func TestKeysWithOneHashGetSeparateSlots(t *testing.T) {
	const keyHash = math.MaxUint64
	table := newMemtable()
	for _, key := range []string{"a", "b", "c", "b"} {
		slot, _ := table.findSlot(key, keyHash)
		table.lastWrites[slot] = table.writes.count
		table.writes.appendWrite(keyWrite{key: key})
	}
	require.Len(t, table.lastWrites, 3)
	for key, index := range map[string]uint32{"a": 0, "b": 3, "c": 2} {
		_, last := table.findSlot(key, keyHash)
		require.Same(t, table.writes.getWrite(index), last, "key %q", key)
	}
	_, last := table.findSlot("d", keyHash)
	require.Nil(t, last)
}

func TestScanIndexIsCompleteForItsPrefixAndImmutable(t *testing.T) {
	random, table := rand.New(rand.NewPCG(31, 0)), newMemtable()
	lastWrites := map[string]uint32{}
	var previous *btree.Map[string, uint32]
	var previousValues []uint32
	for range 40 {
		for range []int{1, scanIndexStep, 4 * scanIndexStep}[random.IntN(3)] {
			key := fmt.Sprintf("%03d", random.IntN(1000))
			lastWrites[key] = table.writes.count
			table.addWrite(keyWrite{key: key})
		}
		prefix := "123"[:random.IntN(4)]
		index := table.buildScanIndex(&table.writes, prefix)

		expected, actual := maps.Clone(lastWrites), maps.Collect(index.Scan)
		isOutsidePrefix := func(key string, _ uint32) bool { return !strings.HasPrefix(key, prefix) }
		maps.DeleteFunc(expected, isOutsidePrefix)
		maps.DeleteFunc(actual, isOutsidePrefix)
		require.Equal(t, expected, actual, "prefix %q", prefix)
		if previous != nil {
			require.Equal(t, previousValues, previous.Values())
		}
		previous, previousValues = index, index.Values()
	}
}
