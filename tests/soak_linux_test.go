//go:build process

package tests

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/bench"
)

func getSoakArguments(directory string, more ...string) []string {
	return append([]string{
		"soak", "--data-dir", directory, "--warmup", "0s", "--rate", "400", "--terminals", "20", "--keys", "200", "--event-keys", "200",
		"--chunk-size", "16KiB", "--snapshot-interval", "50",
		// A slow machine sends the scheduled requests late. It must still send and check all of them.
		"--drain-timeout", "2m",
	}, more...)
}

func TestSoakChecksAndDiscardsChunksUnderFaults(t *testing.T) {
	directory, reportPath := t.TempDir(), filepath.Join(t.TempDir(), "report.html")
	output := runCommand(newContext(t), t, getSoakArguments(directory, "--duration", "10s", "--fault-interval", "1500ms", "--json", "--report", reportPath)...)

	var result bench.Result
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.Positive(t, result.Writes.SuccessCount)
	require.Positive(t, result.TermIncrease)
	require.NotEmpty(t, result.Faults)
	for _, injected := range result.Faults {
		require.NotContains(t, []string{"leader-kill node 1", "leader-term node 1"}, injected.Description)
	}
	require.Positive(t, result.Soak.Chunks.Compared)
	require.Positive(t, result.Soak.Chunks.Discarded)
	firstNode := result.Soak.Samples[0][0]
	require.Positive(t, min(firstNode.PrivateBytes, firstNode.DiskBytes, uint64(firstNode.FileCount), uint64(firstNode.SocketCount)))
	report, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	require.Contains(t, string(report), "Private memory")
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestSoakEndsAtAnAlteredChunk(t *testing.T) {
	ctx, directory := newContext(t), t.TempDir()
	var output strings.Builder
	// With this snapshot interval no chunk is pruned or discarded.
	command := exec.CommandContext(ctx, binaryPath, getSoakArguments(directory, "--duration", "100s", "--fault", "none", "--snapshot-interval", "1000000")...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = command.Wait()
	}()

	// Every chunk is altered, because the soak may already have compared any one of them.
	isAltered := map[string]bool{}
	waitUntil(ctx, t, "the soak exits", func() bool {
		paths, err := filepath.Glob(filepath.Join(directory, "*", "archive", "*", "ledger", "*.chunk"))
		require.NoError(t, err)
		for _, path := range paths {
			if content, err := os.ReadFile(path); err == nil && !isAltered[path] {
				content[len(content)/2]++
				replacement := filepath.Join(directory, "altered")
				require.NoError(t, os.WriteFile(replacement, content, 0o600))
				require.NoError(t, os.Rename(replacement, path))
				isAltered[path] = true
			}
		}
		select {
		case <-exited:
			return true
		default:
			return false
		}
	})
	require.Equal(t, 1, command.ProcessState.ExitCode(), "%s", &output)
	require.Contains(t, output.String(), bench.ErrCheckFailed.Error())
	require.Contains(t, output.String(), "differs")
	require.Contains(t, output.String(), "logs and data remain")
}
