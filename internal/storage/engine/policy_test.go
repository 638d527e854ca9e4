package engine

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A first sweep that starts late overshoots, and every later one repeats its burst.
func TestSteadyIngestsNeverMakeTheFirstTierFallBehind(t *testing.T) {
	const keyCount, rowsPerIngest = 20_000, 100
	options, random, loaded, value := newTestOptions(vfs.NewMem()), rand.New(rand.NewPCG(7, 0)), model{}, strings.Repeat("v", 40)
	options.Shape = Shape{RunsPerTier: DefaultShape.RunsPerTier, StepBytes: 4 << 10, BottomRatio: DefaultShape.BottomRatio}
	e := openTestEngine(t, options)
	for index := range keyCount {
		loaded[formatKey(index)] = value
	}
	require.NoError(t, ingestChanges(t, e, options.FS, loaded))
	for index := range 4 * options.Shape.RunsPerTier {
		changes := model{}
		for range rowsPerIngest {
			changes[formatKey(random.IntN(keyCount))] = value
		}
		require.NoError(t, ingestChanges(t, e, options.FS, changes))
		require.LessOrEqual(t, e.GetMetrics().FirstTierRunCount, options.Shape.RunsPerTier+3, "after %d ingests", index+1)
	}
}
