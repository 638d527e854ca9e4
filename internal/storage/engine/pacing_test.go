//go:build process && !race

package engine

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/pacing"
)

var (
	pacingKeyCount    = flag.Int("pacing-keys", 8000, "rows of 256 KiB in the store of TestLargeStepsAreEvenlyPaced")
	pacingIngestCount = flag.Int("pacing-ingests", 150, "ingests that it measures")
)

// The steps of a store of 200 GB take 140 MB, so a lower tier earns its credit only at every eighth ingest.
// The test has such steps in a smaller store, whose rows compress well, and a simulated clock.
func TestLargeStepsAreEvenlyPaced(t *testing.T) {
	narrowShape := DefaultShape
	narrowShape.WideRunsPerTier = 0
	t.Run("narrow", func(t *testing.T) { requireEvenPacing(t, narrowShape, *pacingIngestCount) })
	t.Run("wide", func(t *testing.T) { requireEvenPacing(t, DefaultShape, 3**pacingIngestCount) })
}

func requireEvenPacing(t *testing.T, shape Shape, ingestCount int) {
	const rowBytes, rowsPerIngest, ingestInterval, stepBytes = 256 << 10, 70, 1700 * time.Millisecond, 140 << 20
	keyCount := *pacingKeyCount
	// A pooled coder has a channel, which no goroutine outside its bubble may use.
	emptyPools := func() {
		zstdEncoders, zstdDecoders = sync.Pool{New: zstdEncoders.New}, sync.Pool{New: zstdDecoders.New}
	}
	emptyPools()
	defer emptyPools()
	synctest.Test(t, func(t *testing.T) {
		options, random, value := newTestOptions(vfs.NewMem()), rand.New(rand.NewPCG(1, 0)), make([]byte, rowBytes)
		options.Deterministic, options.Shape, options.Governor = false, shape, pacing.NewGovernor(func() float64 { return 0 })
		options.Shape.MaxStepCount = int64(keyCount) * rowBytes * 4 / 3 / stepBytes
		options.ShortLivedKeysEnd, options.MemoryBytes = []byte("b"), 1<<30
		e := openTestEngine(t, options)
		var mergedCount atomic.Int64
		e.SetRowFilter(&RowFilter{IsExpired: func(_, value []byte) bool { return mergedCount.Add(int64(len(value)/rowBytes)) < 0 }})
		writeTable := func(path string, rows []Row, indexes []int) string {
			writer, err := CreateTable(options.FS, path)
			require.NoError(t, err)
			for _, index := range indexes {
				rows = append(rows, Row{fmt.Appendf(nil, "key/%06d", index), value})
			}
			for _, row := range rows {
				require.NoError(t, writer.AddRow(row.Key, row.Value))
			}
			require.NoError(t, writer.Close())
			return path
		}
		var paths []string
		for indexes := range slices.Chunk(slices.Sorted(slices.Values(random.Perm(keyCount))), stepBytes/2/rowBytes) {
			paths = append(paths, writeTable(fmt.Sprint("/load", len(paths)), nil, indexes))
		}
		require.NoError(t, e.Ingest(paths...))

		var rates []float64
		maxRunCount := 0
		for ordinal := range ingestCount {
			indexes := map[int]bool{}
			for len(indexes) < rowsPerIngest {
				indexes[random.IntN(keyCount)] = true
			}
			// The request table of 4,000 terminals gains 1 MB per flush, and keeps it for 82 flushes.
			pages := []Row{{Key: fmt.Appendf(nil, "a%06d", ordinal)}, {fmt.Appendf(nil, "a%06d", ordinal+82), make([]byte, 4*rowBytes)}}
			require.NoError(t, e.Ingest(writeTable("/delta", pages, slices.Sorted(maps.Keys(indexes)))))
			// Slow syncs leave no spare rate.
			for range 17 {
				options.Governor.RecordSync(time.Microsecond)
				for range 4 {
					options.Governor.RecordSync(3 * time.Millisecond)
				}
				time.Sleep(ingestInterval / 17)
			}
			rates = append(rates, float64(mergedCount.Swap(0))/rowsPerIngest)
			require.Zero(t, e.GetIngestDelay(), "after %d ingests", ordinal+1)
			maxRunCount = max(maxRunCount, e.GetMetrics().FirstTierRunCount)
		}
		slices.Sort(rates)
		var sum float64
		for _, rate := range rates {
			sum += rate
		}
		summary := fmt.Sprintf("rows written per ingested row, in one interval: mean %.1f, p50 %.1f, p90 %.1f, p99 %.1f; at most %d runs in the first tier; %d tables",
			sum/float64(len(rates)), rates[len(rates)/2], rates[len(rates)*9/10], rates[len(rates)*99/100], maxRunCount, e.GetMetrics().TableCount)
		t.Log(summary)
		require.LessOrEqual(t, float64(maxRunCount), behindFactor*float64(max(shape.RunsPerTier, shape.WideRunsPerTier)), summary)
		require.LessOrEqual(t, float64(e.GetMetrics().FirstTierRunCount), maxCatchUpFactor*float64(max(shape.RunsPerTier, shape.WideRunsPerTier)), "the first tier must return to its plan")
		require.Less(t, rates[len(rates)-1], 5.0, summary)
		require.NoError(t, e.Close())
	})
}
