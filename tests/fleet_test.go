package tests

import (
	"encoding/json"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/fleet"
	"hubbard.example/ledgerkv/internal/fleetbench"
)

func TestFleetBenchChecksEveryCluster(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("fleet bench needs Linux")
	}
	t.Parallel()
	directory := t.TempDir()
	output := runCommand(newContext(t), t, "fleet", "bench", "--clusters", "3", "--rate", "150", "--terminals", "12", "--fault-share", "0.6",
		"--fault-interval", "1500ms", "--warmup", "0s", "--duration", "3s", "--idle", "1s", "--data-dir", directory, "--json")
	var result fleetbench.Result
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.Positive(t, result.Load.Calm.SuccessCount)
	require.Positive(t, result.Load.Faulted.SuccessCount)
	require.Positive(t, result.Load.FaultCount)
	require.Equal(t, map[fleet.Health]int{fleet.HealthOK: 1, fleet.HealthDegraded: 2}, result.StatusWithHungNodes.HealthCounts)
	require.Positive(t, result.Idle.PrivateMB.Median)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
