//go:build process

package tests

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/testkit/bench"
)

// It is not parallel: its short window must contain commits.
func TestProductionProfileRunsEveryCheck(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) { checkProductionProfile(t, nodeCount, binaryPath) })
	}
	t.Run("retention", func(t *testing.T) { checkProductionProfile(t, 3, binaryPath, "--retention=1s", "--duration=5s") })
	t.Run("previous release", func(t *testing.T) { checkProductionProfile(t, 3, getPreviousBinary(t)) })
}

func checkProductionProfile(t *testing.T, nodeCount int, nodeBinary string, retentionFlags ...string) {
	t.Helper()
	var stderr bytes.Buffer
	profileDirectory := t.TempDir()
	command := exec.CommandContext(newContext(t), binaryPath, "bench", "--local", "--profile=production", "--json", "--data-dir", t.TempDir(),
		fmt.Sprint("--nodes=", nodeCount), "--terminals=10", "--read-terminals=4", "--rate=200", "--read-rate=50", "--keys=1000", "--scan-rate=2000", "--watchers=10", "--history-rate=20",
		"--receipt-rate=20", "--start=loaded", "--duration=3s", "--drain-timeout=2m", "--chunk-size=64KiB", "--snapshot-interval=100", "--local-retention=0",
		"--binary", nodeBinary, "--cache-fraction=0", "--cpu-profile", profileDirectory)
	if nodeBinary == binaryPath && nodeCount > 1 {
		command.Args = append(command.Args, "--hold-rule", "--holds=1500")
	}
	command.Args, command.Stderr = append(command.Args, retentionFlags...), &stderr
	output, err := command.Output()
	var result bench.Result
	require.NoError(t, json.Unmarshal(output, &result), "%s", &stderr)
	// A loaded machine makes the generator lag, which invalidates the figures and not the checks.
	require.Equal(t, err != nil, result.CheckProfile() != nil, "%s", &stderr)
	require.Equal(t, []string{
		"answers", "final state", "ledger records", "equal replicas", "audit", "principals", "watch events", "history pages", "receipts", "scans at one version",
	}, result.Checks)
	if len(retentionFlags) == 0 {
		require.Equal(t, 1001, result.Production.LiveKeyCount)
	}

	costs := result.Production.Costs
	for step := range stage.StepCount {
		// Only a follower of this release reads for its own requests, and one that is starved of CPU time may skip them.
		if step != stage.StepLookup {
			require.True(t, slices.ContainsFunc(costs.Stages, func(measured bench.StageTime) bool { return measured.Stage == step.String() }), "stage %v", step)
		}
	}
	for _, name := range []string{"WAL", "ledger"} {
		source := costs.Written[slices.IndexFunc(costs.Written, func(source bench.SourceBytes) bool { return source.Source == name })]
		require.Greater(t, source.Bytes, 2*128.0, name)
	}
	profiles, err := os.ReadDir(profileDirectory)
	require.NoError(t, err)
	require.Len(t, profiles, nodeCount)
}
