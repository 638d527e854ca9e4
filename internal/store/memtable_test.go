package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"
)

func TestScanIndexIsCompleteForItsPrefixAndImmutable(t *testing.T) {
	random, table := rand.New(rand.NewPCG(31, 0)), newMemtable()
	var previous *btree.Map[string, uint32]
	var previousValues []uint32
	for range 40 {
		for range []int{1, scanIndexStep, 4 * scanIndexStep}[random.IntN(3)] {
			table.addWrite(keyWrite{key: fmt.Sprintf("%03d", random.IntN(1000))})
		}
		prefix := "123"[:random.IntN(4)]
		index := table.buildScanIndex(&table.writes, prefix)

		expected, actual := maps.Clone(table.lastWrites), maps.Collect(index.Scan)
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
