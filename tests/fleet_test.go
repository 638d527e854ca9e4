//go:build process

package tests

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/fleet"
	"hubbard.example/ledgerkv/internal/testkit/fleetbench"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestFleetBenchChecksEveryCluster(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("fleet bench needs Linux")
	}
	t.Parallel()
	checkFleetBench(t)
	checkFleetBench(t, "--batch-interval", "20ms")
}

func checkFleetBench(t *testing.T, flags ...string) {
	directory := t.TempDir()
	arguments := []string{
		"fleet", "bench", "--clusters", "3", "--rate", "150", "--terminals", "12", "--fault-share", "0.6",
		"--fault-interval", "1500ms", "--warmup", "0s", "--duration", "3s", "--idle", "1s", "--data-dir", directory, "--json",
	}
	output := runCommand(newContext(t), t, append(arguments, flags...)...)
	var result fleetbench.Result
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.Positive(t, result.Load.FaultFree.SuccessCount)
	require.Positive(t, result.Load.Faulted.SuccessCount)
	require.Positive(t, result.Load.FaultCount)
	require.Equal(t, map[fleet.Health]int{fleet.HealthOK: 1, fleet.HealthDegraded: 2}, result.StatusWithHungNodes.HealthCounts)
	require.Positive(t, result.Idle.PrivateMB.Median)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestFleetStatusUsesEachClustersCredentials(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	first := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true})
	second := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	path := filepath.Join(t.TempDir(), "ports.csv")
	runStatus := func(expectedStatus int, secondToken string) string {
		inventory := fmt.Sprintf("name,credentials,endpoints,ca_file,token_file\nfirst,%s\nsecond,,%s,%s/ca.crt,%s/token\n",
			first.AdminDirectory, second.Nodes[0].Endpoint, second.AdminDirectory, secondToken)
		require.NoError(t, os.WriteFile(path, []byte(inventory), 0o600))
		var command *exec.Cmd
		var output []byte
		repeatAfterElection(ctx, t, first, func() {
			command = exec.CommandContext(ctx, binaryPath, "fleet", "status", path, "--timeout", "1m")
			output, _ = command.Output()
		})
		require.Equal(t, expectedStatus, command.ProcessState.ExitCode(), "%s", output)
		return string(output)
	}
	require.Regexp(t, `first +ok .* 3/3 .* 3 agree .*\nsecond +ok .* 1/1 `, runStatus(0, second.AdminDirectory))
	require.Regexp(t, `first +ok .*\nsecond +unavailable .*unauthenticated`, runStatus(1, first.AdminDirectory))
	require.Regexp(t, `first +ok .*\nsecond +unavailable .*no such file`, runStatus(1, t.TempDir()))
}
