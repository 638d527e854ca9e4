package engine

import (
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func buildFilter(keyCount int) []byte {
	writer := filterPolicy{}.NewWriter(pebble.TableFilter)
	for index := range keyCount {
		writer.AddKey(formatFilterKey(index))
	}
	return writer.Finish([]byte("prefix"))[len("prefix"):]
}

func TestFilterHasNoFalseNegativesAndFewFalsePositives(t *testing.T) {
	const probeCount = 100_000
	for _, keyCount := range []int{0, 1, 15, 16, 17, 50_000} {
		filter := buildFilter(keyCount)
		falsePositiveCount := 0
		for index := range keyCount + probeCount {
			mayContain := filterPolicy{}.MayContain(pebble.TableFilter, filter, formatFilterKey(index))
			if index < keyCount {
				require.True(t, mayContain, "key %d of %d", index, keyCount)
			} else if mayContain {
				falsePositiveCount++
			}
		}
		require.Less(t, falsePositiveCount, probeCount/500, "key_count=%d", keyCount)
	}
}

// A change of these bytes would hide stored keys; it needs a new filterName.
func TestFilterFormatIsStable(t *testing.T) {
	require.Equal(t, "a109620c6820898943500e4d101a00320422d628205240ac0686c0820111a02888088201181a15050010e3c402a00038101430017e0082380c804074012520aa", hex.EncodeToString(buildFilter(20)))
}

func FuzzProbeFilter(f *testing.F) {
	f.Add(buildFilter(20), formatFilterKey(1))
	f.Fuzz(func(t *testing.T, filter, key []byte) {
		if len(filter) < filterBlockBytes {
			require.True(t, filterPolicy{}.MayContain(pebble.TableFilter, filter, key))
		}
		require.NotPanics(t, func() { filterPolicy{}.MayContain(pebble.TableFilter, filter, key) })
	})
}

func formatFilterKey(index int) []byte { return fmt.Appendf(nil, "%c\xff%d", 'a'+index%3, index) }
