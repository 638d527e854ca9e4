package bench

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/internal/testkit/tier"
	"hubbard.example/ledgerkv/ledger"
)

func TestRunLocalWithRealServers(t *testing.T) {
	tier.SkipUnlessFull(t)
	binary := filepath.Join(t.TempDir(), "ledgerkv")
	output, err := exec.Command("go", "build", "-o", binary, "hubbard.example/ledgerkv/cmd/ledgerkv").CombinedOutput()
	require.NoError(t, err, "%s", output)

	options := getTestOptions(WorkloadHandoff)
	options.Rate, options.Duration = 500, 1500*time.Millisecond
	local := LocalOptions{
		Cluster: localcluster.Options{Binary: binary, Directory: t.TempDir(), NodeCount: 3, ChunkSizeBytes: 128 << 10, SnapshotInterval: 200},
		Fault:   FaultLeaderKill, FaultInterval: options.Duration, KeepFiles: true,
		NewTarget: func(cluster client.Options) (Target, error) {
			driver, err := NewPlainDriver(cluster, DefaultAttemptTimeout)
			return Target{Driver: driver}, err
		},
	}
	result, err := RunLocal(t.Context(), options, local)
	require.NoError(t, err)
	require.Len(t, result.Faults, 1)
	require.Greater(t, result.TermCount, 1)
	require.Positive(t, result.NodeCPUMicroseconds)
	var summary strings.Builder
	require.NoError(t, WriteSummary(&summary, result.GetSummary()))
	require.Contains(t, summary.String(), "ledger records, equal replicas, audit")

	// The kept files show that the file checks can fail.
	dataDirectories, err := filepath.Glob(filepath.Join(local.Cluster.Directory, "*", "node-?"))
	require.NoError(t, err)
	stopped := &localcluster.Cluster{TrustPath: filepath.Join(dataDirectories[0], "..", "config", "trust.json")}
	for index, directory := range dataDirectories {
		stopped.Nodes = append(stopped.Nodes, &localcluster.Node{ID: ledger.NodeID(index + 1), DataDirectory: directory})
	}
	require.NoError(t, CheckReplicaFiles(t.Context(), stopped, 1))
	require.ErrorContains(t, CheckReplicaFiles(t.Context(), stopped, 1_000_000), "expected at least 1000000")

	chunkPaths, err := filepath.Glob(filepath.Join(stopped.Nodes[2].GetLedgerDirectory(), "*.chunk"))
	require.NoError(t, err)
	chunk, err := os.ReadFile(chunkPaths[0])
	require.NoError(t, err)
	chunk[len(chunk)/2]++
	require.NoError(t, os.Remove(chunkPaths[0]))
	require.NoError(t, os.WriteFile(chunkPaths[0], chunk, 0o600))
	err = CheckReplicaFiles(t.Context(), stopped, 1)
	require.ErrorIs(t, err, ErrCheckFailed)
	require.ErrorContains(t, err, "ledger of node 3")
}
