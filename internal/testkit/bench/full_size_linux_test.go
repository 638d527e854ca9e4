//go:build process

package bench_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/diskemulator"
)

// The test needs root, which the tests of the directory tests give up.
func TestFullSizeProfileGivesEachNodeADisk(t *testing.T) {
	if testing.Short() {
		t.Skip("the benchmark runs in another process, which -race does not instrument")
	}
	binaryPath := filepath.Join(t.TempDir(), "ledgerkv")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", binaryPath, "hubbard.example/ledgerkv/cmd/ledgerkv").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for realDisk, realIndex := range map[string]int{"leader": 0, "follower": 2} {
		t.Run(realDisk, func(t *testing.T) {
			directory := t.TempDir()
			if err := diskemulator.CheckSupport(directory); err != nil {
				t.Skip(err)
			}
			var stderr bytes.Buffer
			command := exec.CommandContext(t.Context(), binaryPath, "bench", "--local", "--profile=full-size", "--real-disk", realDisk, "--json", "--data-dir", directory,
				"--nodes=3", "--terminals=10", "--read-terminals=4", "--rate=200", "--read-rate=50", "--keys=1000", "--scan-rate=2000", "--watchers=10", "--history-rate=20",
				"--receipt-rate=20", "--start=cold", "--duration=3s", "--drain-timeout=2m", "--chunk-size=64KiB", "--snapshot-interval=100", "--local-retention=0")
			command.Stderr = &stderr
			output, err := command.Output()
			var result bench.Result
			require.NoError(t, json.Unmarshal(output, &result), "%s", &stderr)
			// The share of 1,000 keys in a full-size node's memory holds no cache, so the run must be invalid.
			require.Error(t, err)
			require.ErrorContains(t, result.CheckProfile(), "the caches of node 1 were not limited")
			require.Subset(t, result.Checks, []string{"answers", "final state", "equal replicas", "audit"})

			figures := result.Production
			require.Contains(t, result.Target, "EMULATED")
			require.Positive(t, figures.Emulation.Capacity.RequestsPerSecond)
			require.Len(t, figures.Nodes, 3)
			require.Len(t, figures.Disks, 3)
			for index, disk := range figures.Disks {
				require.Equal(t, index != realIndex, disk.IsEmulated)
				require.Greater(t, disk.WriteBytesPerHandoff, 4*128.0, "the WAL and the ledger of node %d", index+1)
				require.Positive(t, disk.SyncLatency.Count)
			}
			require.Greater(t, figures.Measures.WrittenBytes, 4*128.0)
			require.Positive(t, figures.Measures.LeaderCPUMicroseconds)

			mounts, err := os.ReadFile("/proc/self/mountinfo")
			require.NoError(t, err)
			require.False(t, strings.Contains(string(mounts), directory), "a disk under %s is still mounted", directory)
			entries, err := os.ReadDir(directory)
			require.NoError(t, err)
			require.Empty(t, entries)
		})
	}
}
