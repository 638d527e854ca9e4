package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOpenResumesACompactionBacklog(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	e := openTestEngine(t, options)
	e.stopBackground()
	writeUniformTable(t, options.FS, "/table", 1)
	for range 4 * options.Shape.RunsPerTier {
		require.NoError(t, e.Ingest("/table"))
	}
	require.Positive(t, e.countExcessRuns(behindFactor))
	require.NoError(t, e.Close())

	options.Deterministic = false
	e = openTestEngine(t, options)
	e.workers.Wait()
	require.False(t, e.countExcessRuns(behindFactor) > 0)
}

func TestViewCountsTheTablesThatWereReplaced(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	e := openTestEngine(t, options)
	writeUniformTable(t, options.FS, "/table", 1)
	require.NoError(t, e.Ingest("/table"))
	view, viewBytes := e.AcquireView(), e.GetMetrics().DiskBytes
	for range 8 * options.Shape.RunsPerTier {
		require.NoError(t, e.Ingest("/table"))
	}
	require.Equal(t, viewBytes, e.GetMetrics().ObsoleteBytes)
	view.Release()
	require.Zero(t, e.GetMetrics().ObsoleteBytes)
}

func TestBacklogOfALowerTierDelaysIngests(t *testing.T) {
	newRun := func(rowBytes int64) run {
		sizes := size{rowBytes: rowBytes, rowCount: 1}
		return run{size: sizes, spans: spanList{{table: &table{size: sizes}}}}
	}
	// Ten runs of 1 GiB are planned above a bottom run of 10 GiB.
	for runCount, expected := range map[int]time.Duration{10: 0, 16: 0, 21: 800 * time.Millisecond, 26: 1600 * time.Millisecond, 200: 1600 * time.Millisecond} {
		e, view := &Engine{options: Options{Shape: DefaultShape}}, &View{}
		view.layout.bottom, view.layout.tiers[1].runs = newRun(10<<30).spans, slices.Repeat([]run{newRun(1 << 30)}, runCount)
		e.current.Store(view)
		require.Equal(t, expected, e.GetIngestDelay(), "run_count=%d", runCount)
	}
}
