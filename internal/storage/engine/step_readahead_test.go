package engine

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A step takes less from each run than it reads ahead, as in a wide tier.
func TestStepsReadEachByteOfARunOnce(t *testing.T) {
	const keyCount, deltaCount, keyStride = 40_000, 40, 10
	options := newTestOptions(vfs.NewMem())
	options.Shape, options.MemoryBytes = Shape{RunsPerTier: 32, StepBytes: 512 << 10, BottomRatio: 1}, 1<<30
	e, source, expected := openTestEngine(t, options), rand.NewChaCha8([32]byte{}), model{}
	random, value := rand.New(source), make([]byte, 128)
	var ingestedBytes uint64
	for range deltaCount {
		writer, err := CreateTable(options.FS, "/delta")
		require.NoError(t, err)
		for index := 0; index < keyCount; index += 1 + random.IntN(2*keyStride) {
			_, _ = source.Read(value)
			expected[formatKey(index)] = string(value)
			require.NoError(t, writer.AddRow([]byte(formatKey(index)), value))
		}
		require.NoError(t, writer.Close())
		ingestedBytes += uint64(writer.EstimateBytes())
		require.NoError(t, e.Ingest("/delta"))
	}
	view := e.AcquireView()
	retainedCount := 0
	for _, listed := range view.tables {
		if listed.retainedReadahead.Load() != nil {
			retainedCount++
		}
	}
	require.LessOrEqual(t, retainedCount, len(view.runs), "retained buffers")
	requireRows(t, expected, view, random, keyCount)
	writtenBytes := ingestedBytes
	for index := range e.counters.tierBytes {
		writtenBytes += e.counters.tierBytes[index].Load()
	}
	require.Greater(t, writtenBytes, ingestedBytes*3/2, "the test needs compactions")
	t.Log(e.GetMetrics().CompactionReadBytes, writtenBytes)
	require.Less(t, e.GetMetrics().CompactionReadBytes, writtenBytes, "compactions have read more than the size of all tables")
}
