package memtable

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

func TestScanIndexIsCompleteForItsWindowAndImmutable(t *testing.T) {
	random, table := rand.New(rand.NewPCG(31, 0)), NewTable(0, 0)
	lastWrites := map[string]uint32{}
	var previous *btree.Map[string, uint32]
	var previousValues []uint32
	for range 100 {
		for range []int{1, ScanIndexStep, 4 * ScanIndexStep}[random.IntN(3)] {
			key := fmt.Sprintf("%03d", random.IntN(1000))
			lastWrites[key] = table.writes.Load().count
			table.addWrites(hashKey, Write{Key: key})
		}
		prefix := "123"[:random.IntN(4)]
		window := ScanWindow{Prefix: prefix, Start: fmt.Sprint(random.IntN(200)), KeyCount: []int{1, 20, math.MaxInt}[random.IntN(3)]}
		index, lastKey := table.BuildScanIndex(table.writes.Load(), window)

		expected, actual := maps.Clone(lastWrites), maps.Collect(index.Scan)
		isOutsideWindow := func(key string, _ uint32) bool {
			return !strings.HasPrefix(key, prefix) || key < window.Start || lastKey != "" && key > lastKey
		}
		maps.DeleteFunc(expected, isOutsideWindow)
		maps.DeleteFunc(actual, isOutsideWindow)
		require.Equal(t, expected, actual, "window %+v", window)
		require.True(t, lastKey == "" || len(actual) >= window.KeyCount, "window %+v", window)
		if previous != nil {
			require.Equal(t, previousValues, previous.Values())
		}
		previous, previousValues = index, index.Values()
	}
}
