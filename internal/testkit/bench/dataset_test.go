package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func getDatasetOptions() Options {
	options := getTestOptions(WorkloadHandoff)
	options.UsesDataset, options.KeyPrefix, options.Distribution = true, "large/", DistributionUniform
	options.KeyCount = 2*statePageLimit + 100
	return options
}

func TestInterruptedDatasetLoadResumes(t *testing.T) {
	t.Parallel()
	store, options := startMockStore(t, &mockStore{}), getDatasetOptions()
	options.Values = ValuesPadded
	var progress strings.Builder
	target := newTestTarget(t, store)
	target.Progress = &progress
	interrupted := newGenerator(options, target.Driver)
	defer interrupted.closeConnections()
	containers := interrupted.history.keys.containers
	require.NoError(t, interrupted.connectDatasetClients())
	require.NoError(t, interrupted.putInitialValues(t.Context(), containers, 3000, containers.sortKeys(3000)))
	require.NoError(t, interrupted.writeDatasetMarker(t.Context(), datasetLoadingSuffix+"3000"))
	_, err := Run(t.Context(), options, target)
	require.NoError(t, err)
	require.Contains(t, progress.String(), "loading 1100 keys")

	options.Values = ValuesRandom
	_, err = Run(t.Context(), options, target)
	require.ErrorContains(t, err, `describes the dataset as "format=1 keys=4100 value-size=128 values=padded"`)
}

func TestDatasetIsLoadedOnceAndRestoredAfterAnInterruptedRun(t *testing.T) {
	t.Parallel()
	store, options := startMockStore(t, &mockStore{interceptAnswer: dropEveryFiftiethAnswer}), getDatasetOptions()
	options.ReadRate = 500
	for index, expectedStage := range []string{"loading", "running", "restoring"} {
		var progress strings.Builder
		target := newTestTarget(t, store)
		options.Seed = uint64(index)
		if expectedStage == "restoring" {
			interrupted := newGenerator(options, target.Driver)
			_, err := prepareAndMeasureLoad(t.Context(), interrupted, target)
			require.NoError(t, err)
			interrupted.closeConnections()
		}
		target.Progress = &progress
		result, err := Run(t.Context(), options, target)
		require.NoError(t, err)
		require.NotZero(t, result.Writes.SuccessCount)
		require.Regexp(t, "^"+expectedStage, progress.String())
	}
	options.KeyCount++
	_, err := Run(t.Context(), options, newTestTarget(t, store))
	require.ErrorContains(t, err, `describes the dataset as "format=1 keys=4100 value-size=128"`)
}

func TestDatasetRunFindsDefects(t *testing.T) {
	t.Parallel()
	for kind, expectedMessage := range map[defect]string{
		defectNone:       "",
		defectLoseWrite:  "does not hold its last acknowledged value|refused although|is stale",
		defectLeakWrite:  "does not hold its last acknowledged value|refused although|matches no acknowledged",
		defectLoseEvent:  "event keys, expected",
		defectOmitRecord: "is not in the ledger",
	} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			store, options := startMockStore(t, &mockStore{defect: kind}), getDatasetOptions()
			options.Duration = 600 * time.Millisecond
			_, err := runAndCheckLedger(t, options, newTestTarget(t, store), store)
			if kind == defectNone {
				require.NoError(t, err)
				return
			}
			require.ErrorIs(t, err, ErrCheckFailed)
			require.Regexp(t, expectedMessage, err.Error())
		})
	}
}

func TestStoreUsageOmitsRestartedNodes(t *testing.T) {
	newSample := func(startTime, flushCount float64) metricValues {
		return metricValues{
			"process_start_time_seconds": startTime, "ledgerkv_store_flushes_total": flushCount, "ledgerkv_store_flush_seconds_total": flushCount / 4,
			"ledgerkv_store_flush_bytes_total": 10 * flushCount, "ledgerkv_store_compaction_bytes_total": 30 * flushCount, "ledgerkv_keys": flushCount,
		}
	}
	actual := computeStoreUsage([]metricValues{newSample(1, 2), newSample(1, 2), nil}, []metricValues{newSample(1, 6), newSample(2, 9), newSample(1, 9)})
	require.Equal(t, &StoreUsage{KeyCount: 6, WriteAmplification: 4, FlushDuration: 250}, actual)
}
