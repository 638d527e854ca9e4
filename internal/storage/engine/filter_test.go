package engine

import (
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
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
	for _, keyCount := range []int{0, 1, 15, 16, 17, keyHashesPerPage, 50_000} {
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

// writeOrderedTable omits the row with omittedIndex, unless that is negative, from the table's filter.
func writeOrderedTable(t testing.TB, fs vfs.FS, rowCount, omittedIndex int) {
	created, err := CreateTable(fs, "/table")
	require.NoError(t, err)
	writer := created.(*pagedWriter)
	for index := range rowCount {
		require.NoError(t, writer.AddRow(fmt.Appendf(nil, "key/%09d", index), []byte("value")))
	}
	if omittedIndex >= 0 {
		writer.filter.pages[0][omittedIndex] = 0
	}
	require.NoError(t, writer.Close())
}

func TestVerifyTableFindsEachKeyThatTheFilterExcludes(t *testing.T) {
	const rowCount = 2*probeGroupSize + 10
	for omittedIndex := -1; omittedIndex < rowCount; omittedIndex++ {
		fs := vfs.NewMem()
		writeOrderedTable(t, fs, rowCount, omittedIndex)
		if err := VerifyTable(fs, "/table", func(int) error { return nil }); omittedIndex < 0 {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, ErrDamaged, "omitted_index=%d", omittedIndex)
		}
	}
}

// BenchmarkLargeFilter uses a filter of 10 MB, which exceeds a core's own caches.
func BenchmarkLargeFilter(b *testing.B) {
	const rowCount = 3_000_000
	reportRowTime := func(b *testing.B) { b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rowCount, "ns/row") }
	b.Run("finish", func(b *testing.B) {
		writer := filterWriter{extraBitsPerKey: ingestedExtraBitsPerKey}
		var filter []byte
		for b.Loop() {
			b.StopTimer()
			for index := range rowCount {
				writer.AddKey(formatFilterKey(index))
			}
			b.StartTimer()
			filter = writer.Finish(filter[:0])
		}
		reportRowTime(b)
	})
	b.Run("verify", func(b *testing.B) {
		fs := vfs.NewMem()
		writeOrderedTable(b, fs, rowCount, -1)
		for b.Loop() {
			require.NoError(b, VerifyTable(fs, "/table", func(int) error { return nil }))
		}
		reportRowTime(b)
	})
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
