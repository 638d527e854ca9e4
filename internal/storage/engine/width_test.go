package engine

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestWidthFollowsTheRatioOfIngestsToScans(t *testing.T) {
	const deltaBytes, flushInterval = 18 << 20, 1700 * time.Millisecond
	var selector widthSelector
	selector.initialize(DefaultShape)
	selector.recordLoad(deltaBytes, flushInterval)
	require.False(t, selector.isWide.Load(), "one delta proves no load")
	for _, phase := range []struct {
		interval       time.Duration
		scansPerSecond int64
		isWide         bool
	}{{flushInterval, 5, true}, {flushInterval, 1000, false}, {flushInterval, 50, true}, {10 * flushInterval, 0, false}} {
		for range 200 {
			selector.scanCount.Add(phase.scansPerSecond * int64(phase.interval) / int64(time.Second))
			selector.recordLoad(deltaBytes, phase.interval)
		}
		require.Equal(t, phase.isWide, selector.isWide.Load(), "%+v", phase)
	}
}

// widthFixture has a bottom run of the size of 64 deltas. That takes two merges with narrow tiers, and one with a wide tier.
type widthFixture struct {
	options  Options
	engine   *Engine
	random   *rand.Rand
	expected model
}

const widthKeyCount, widthRowsPerIngest = 6400, 100

func newWidthFixture(t *testing.T, wideRunsPerTier int) *widthFixture {
	f := &widthFixture{options: newTestOptions(vfs.NewMem()), random: rand.New(rand.NewPCG(7, 0)), expected: model{}}
	f.options.Shape = Shape{RunsPerTier: 8, WideRunsPerTier: wideRunsPerTier, StepBytes: 4 << 10, BottomRatio: 1}
	f.options.MemoryBytes = 1 << 30
	f.engine = openTestEngine(t, f.options)
	for index := range widthKeyCount {
		f.expected[formatKey(index)] = strings.Repeat("v", 40)
	}
	require.NoError(t, ingestChanges(t, f.engine, f.options.FS, f.expected))
	return f
}

// ingestDeltas returns the bytes that steps have written meanwhile.
func (f *widthFixture) ingestDeltas(t *testing.T, count int, check func()) uint64 {
	before := f.engine.GetMetrics().CompactionBytes
	for range count {
		changes := model{}
		for range widthRowsPerIngest {
			key := formatKey(f.random.IntN(widthKeyCount))
			changes[key] = strings.Repeat(formatKey(f.random.IntN(widthKeyCount)), 40)[:40]
			f.expected[key] = changes[key]
		}
		require.NoError(t, ingestChanges(t, f.engine, f.options.FS, changes))
		check()
	}
	return f.engine.GetMetrics().CompactionBytes - before
}

func (f *widthFixture) requireRows(t *testing.T) {
	view, actual := f.engine.AcquireView(), model{}
	defer view.Release()
	require.NoError(t, view.VisitRows(KeyRange{}, func(row *Row) error {
		actual[string(row.Key)] = string(row.Value)
		return nil
	}))
	require.Equal(t, f.expected, actual)
}

func TestWideTiersRewriteFewerBytes(t *testing.T) {
	var writtenBytes []uint64
	for _, wideRunsPerTier := range []int{0, 64} {
		f := newWidthFixture(t, wideRunsPerTier)
		f.ingestDeltas(t, 128, func() {})
		writtenBytes = append(writtenBytes, f.ingestDeltas(t, 128, func() {}))
		f.requireRows(t)
	}
	require.Less(t, float64(writtenBytes[1]), 0.7*float64(writtenBytes[0]))
}

func TestNarrowingDelaysNoIngestAndMergesTheRuns(t *testing.T) {
	f := newWidthFixture(t, 64)
	requireNoDelay := func() {
		require.Zero(t, f.engine.countExcessRuns(behindFactor))
		require.Zero(t, f.engine.countExcessLowerRuns())
	}
	f.ingestDeltas(t, 128, requireNoDelay)
	require.Greater(t, f.engine.GetMetrics().FirstTierRunCount, 48)

	// No step can run, so only the plan changes.
	f.engine.width.scanCount.Add(maxHistoryBytes / bytesPerScan)
	f.engine.sweeps[0].isBusy = true
	f.ingestDeltas(t, 3, requireNoDelay)
	require.Equal(t, f.options.Shape.RunsPerTier, f.engine.getShape().getWidth())

	f.engine.sweeps[0].isBusy = false
	f.ingestDeltas(t, 32, requireNoDelay)
	metrics := f.engine.GetMetrics()
	require.LessOrEqual(t, metrics.FirstTierRunCount, 10)
	require.LessOrEqual(t, metrics.NormalFirstTierRunCount, 10)
	f.requireRows(t)
}

func TestWideTierDisplacesNoTail(t *testing.T) {
	f := newWidthFixture(t, 64)
	f.ingestDeltas(t, 256, func() {})
	wide := f.engine.GetMetrics()
	f.engine.options.MemoryBytes = int64(wide.TailBytes) * 4 / 5
	f.ingestDeltas(t, 32, func() {})
	f.ingestDeltas(t, 128, func() {
		metrics := f.engine.GetMetrics()
		require.Equal(t, metrics.TailBytes, metrics.ResidentTailBytes)
		require.Less(t, metrics.FirstTierRunCount, wide.FirstTierRunCount)
	})
}

func TestScansAloneNarrowTheTiersAfterARestart(t *testing.T) {
	f := newWidthFixture(t, 64)
	f.ingestDeltas(t, 128, func() {})
	require.NoError(t, f.engine.Close())
	f.options.Deterministic = false
	f.engine = openTestEngine(t, f.options)
	require.Zero(t, f.engine.GetIngestDelay())
	for deadline := time.Now().Add(5 * time.Minute); f.engine.GetMetrics().FirstTierRunCount > 10; {
		require.True(t, time.Now().Before(deadline), "the first tier is still wide")
		view := f.engine.AcquireView()
		require.NoError(t, view.NewIterator(KeyRange{Start: []byte("~")}).Close())
		view.Release()
	}
	f.requireRows(t)
}
