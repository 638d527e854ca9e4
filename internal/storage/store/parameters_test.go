package store

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

func TestParametersOfReleasedClusterVersionsNeverChange(t *testing.T) {
	version1 := parameters{
		flushBytes: 67_108_864, flushWriteCount: math.MaxUint32, entryCostBytes: 256, decisionCostBytes: 24,
		requestLimits: requesttable.Limits{IdleTimeout: 24 * time.Hour, MaxActiveClients: 200_000, MaxOutcomes: 8_000_000},
		baseCadence:   snapshot.Cadence{IntervalFlushes: 32, OverlapFlushes: 8},
	}
	version2 := version1
	version2.flushWriteCount, version2.flushChunkCount = 200_000, 1024
	version2.requestLimits.MaxTimeStep, version2.requestLimits.DatedLifetime = time.Hour, 720*time.Hour
	require.Equal(t, []parameters{version1, version2, version2}, parametersByVersion[ledger.ClusterVersion1:], "a change needs a new cluster version")
	require.Equal(t, 1024, transaction.RetainedOutcomeCount)
}
