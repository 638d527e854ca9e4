//go:build process

package main

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

var testWorkload = workload{containerCount: 100, intervalCount: 3, intervalHandoffs: 300, valueBytes: 128, sizeDivisor: 1}

func TestEveryStrategyStoresTheWorkload(t *testing.T) {
	for _, candidate := range strategies {
		result, err := measureStrategy(candidate, t.TempDir(), testWorkload)
		require.NoError(t, err, candidate.name)
		require.Greater(t, result.writtenBytes, uint64(testWorkload.intervalCount*testWorkload.intervalHandoffs*testWorkload.valueBytes), candidate.name)
	}
}

func TestPreloadedWorkloadIsStored(t *testing.T) {
	load := testWorkload
	load.isPreloaded = true
	result, err := measureStrategy(strategies[0], t.TempDir(), load)
	require.NoError(t, err)
	require.InEpsilon(t, load.getMeasuredIntervalCount()*(int(load.containerCount)+load.intervalHandoffs)*160, result.writtenBytes, 0.25)
}

func TestVerifyStateRejectsMissingAndWrongValues(t *testing.T) {
	state, err := openDatabase(strategies[0], t.TempDir(), 1)
	require.NoError(t, err)
	require.ErrorContains(t, testWorkload.verifyState(state.DB), "state has 0 keys")
	for _, writes := range testWorkload.iterateIntervals {
		require.NoError(t, state.Set([]byte(writes[0].key), []byte("wrong"), pebble.NoSync))
	}
	require.ErrorContains(t, testWorkload.verifyState(state.DB), "has value checksum")
	require.NoError(t, state.Close())
}
