package fingerprint

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/keyedhash"
)

func TestSetConfirmsExactlyTheCoveredRows(t *testing.T) {
	for seed := range uint64(20) {
		random, prefixes := rand.New(rand.NewPCG(seed, 0)), Prefixes{[]byte("001"), []byte("02"), []byte("0399")}
		builder, values := NewBuilder(keyedhash.ProcessKey, prefixes), make([][]byte, random.IntN(5000))
		for index := range values {
			header := binary.AppendUvarint(binary.AppendUvarint(nil, random.Uint64()>>random.IntN(64)), random.Uint64()>>random.IntN(64))
			if values[index] = append(header, make([]byte, random.IntN(1<<random.IntN(14)))...); random.IntN(10) == 0 {
				values[index] = nil
			}
			builder.AddRow(fmt.Appendf(nil, "%05d", index), values[index])
		}
		set := builder.BuildSet()
		for index, expected := range values {
			key := fmt.Appendf(nil, "%05d", index)
			_, payload := SplitValue(expected)
			isCovered := slices.ContainsFunc(prefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
			if require.Equal(t, isCovered, prefixes.CoversKey(key)); !isCovered || !IsEligible(payload) {
				expected = nil
			}
			require.Equal(t, expected, set.ConfirmRow(key, payload))
			require.Nil(t, set.ConfirmRow(key, append(payload, 0)))
			require.Nil(t, set.ConfirmRow(key[:4], slices.Concat(key[4:], payload)), "the same bytes with another end of the key")
		}
	}
}

func TestDemandCoversTheUsedRangesAndNoOther(t *testing.T) {
	for _, base := range []int{2, 10, 16, 36} {
		random := rand.New(rand.NewPCG(uint64(base), 0))
		drawKey := func(table string) []byte {
			return strconv.AppendUint(fmt.Appendf(nil, "tenant-%d/%s/", random.IntN(3), table), random.Uint64(), base)
		}
		var demand Demand
		require.Empty(t, demand.GetPrefixes())
		for _, tables := range [][2]string{{"container", "event"}, {"event", "container"}} {
			for range sampleCount * (sampleInterval + initialSampleInterval) {
				if random.IntN(1000) == 0 {
					demand.RecordKey(drawKey("settings"))
				} else {
					demand.RecordKey(drawKey(tables[0]))
				}
			}
			prefixes, coveredCount := demand.GetPrefixes(), 0
			for range 1000 {
				require.False(t, prefixes.CoversKey(drawKey(tables[1])), "base %d", base)
				if prefixes.CoversKey(drawKey(tables[0])) {
					coveredCount++
				}
			}
			require.GreaterOrEqual(t, coveredCount, 970, "base %d", base)
		}
	}
}
