//go:build process

package tests

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/chaos"
)

func getChaosArguments(directory string, more ...string) []string {
	return append([]string{
		"chaos", "--data-dir", directory, "--rate", "300", "--terminals", "30", "--keys", "1000",
		"--chunk-size", "32768", "--snapshot-interval", "500",
	}, more...)
}

func TestChaosKeepsEveryPromise(t *testing.T) {
	directory, reportPath := t.TempDir(), filepath.Join(t.TempDir(), "report.html")
	output := runCommand(newContext(t), t, getChaosArguments(directory, "--seed", "1", "--leader-changes", "12", "--json", "--report", reportPath)...)

	var result chaos.Result
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.True(t, result.Passed)
	require.Equal(t, 12, result.LeaderChangeCount)
	require.Positive(t, result.OperationCount)
	require.Positive(t, result.Load.Writes.SuccessCount)
	report, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	for _, promise := range []string{"linearizability", "P1", "P2", "P3", "P4"} {
		require.Contains(t, string(report), promise)
	}
	require.NotContains(t, string(report), "nothing to check")
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestFailedChaosRunKeepsItsDirectory(t *testing.T) {
	directory := t.TempDir()
	command := exec.CommandContext(newContext(t), binaryPath, getChaosArguments(directory, "--seed", "2", "--leader-changes", "1000", "--duration", "1s")...)
	output, _ := command.CombinedOutput()
	require.Equal(t, 1, command.ProcessState.ExitCode(), "%s", output)
	require.Regexp(t, `FAIL +progress and convergence: \d+ leader changes within the duration of 1s, expected 1000`, string(output))
	histories, err := filepath.Glob(filepath.Join(directory, "*", "history.json"))
	require.NoError(t, err)
	require.Len(t, histories, 1)
	require.Regexp(t, `remain in `+regexp.QuoteMeta(filepath.Dir(histories[0]))+` \([1-9][\d.]* [KM]iB\)`, string(output))
}

func TestChaosRefusesInvalidFlags(t *testing.T) {
	for flag, expected := range map[string]string{
		"--nodes=2":           "nodes is 2, expected 3 to 15",
		"--duration=0s":       "duration is 0s",
		"--leader-changes=-1": "leader-changes is -1",
		"--rate=-1":           "rate is -1",
		"--chunk-size=large":  "--chunk-size",
	} {
		command := exec.CommandContext(newContext(t), binaryPath, getChaosArguments(t.TempDir(), flag)...)
		output, _ := command.CombinedOutput()
		require.Equal(t, 2, command.ProcessState.ExitCode(), "%s", output)
		require.Contains(t, string(output), expected)
	}
}
