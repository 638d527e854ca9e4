package memtable

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/model/transaction"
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
			table.addWrites(hashKey, nil, Write{Key: key})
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

func TestValuesAreEqualWhetherTheirSourceIsRetainedOrNot(t *testing.T) {
	random, table := rand.New(rand.NewPCG(5, 0)), NewTable(0, 0)
	var expected [][]byte
	for range 200 {
		buffer := make([]byte, 1+random.IntN(2*maxCopiedBytes))
		for index := range buffer {
			buffer[index] = byte(random.Uint32())
		}
		drawSlice := func() []byte {
			start := random.IntN(len(buffer))
			return buffer[start : start+random.IntN(len(buffer)-start+1)]
		}
		// A value lies within the source, outside it, or across one of its ends.
		var writes []Write
		for range 1 + random.IntN(4) {
			value := drawSlice()
			writes, expected = append(writes, Write{Key: "key", Entry: transaction.Entry{Value: value}}), append(expected, bytes.Clone(value))
		}
		table.AddWrites(drawSlice(), writes...)
	}
	for index, value := range expected {
		require.Equal(t, value, table.GetWrites().GetEntry(uint32(index)).Value)
	}
}
