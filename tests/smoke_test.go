package tests

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// The tests of this file are the process tests that run without a build tag.

const smokeKey = "container/MSCU1234566"

// commitHandoffs moves smokeKey from the holder first to the holder last, one conditional transaction at a time.
func commitHandoffs(ctx context.Context, t *testing.T, terminal *client.Client, first, last int) {
	t.Helper()
	for holder := first; holder < last; holder++ {
		_, err := terminal.Commit(ctx, client.Transaction{
			Conditions: []client.Condition{client.RequireValue(smokeKey, fmt.Append(nil, holder))},
			Writes:     []client.Write{{Key: smokeKey, Value: fmt.Append(nil, holder+1)}},
		})
		require.NoError(t, err)
	}
}

func TestSmokeHandoffsSurviveALeaderKillAndAnEmptyDisk(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, SnapshotInterval: 20})
	terminal := newClient(t, cluster.GetEndpoints()...)
	_, err := terminal.Put(ctx, smokeKey, []byte("0"))
	require.NoError(t, err)
	commitHandoffs(ctx, t, terminal, 0, 30)
	leader, err := cluster.WaitForLeader(ctx)
	require.NoError(t, err)
	require.NoError(t, leader.Kill())
	commitHandoffs(ctx, t, terminal, 30, 60)
	require.NoError(t, leader.WipeDisk())
	require.NoError(t, leader.Start())
	require.NoError(t, cluster.WaitUntilReady(ctx))
	item, err := newClient(t, leader.Endpoint).Get(ctx, smokeKey)
	require.NoError(t, err)
	require.Equal(t, "60", string(item.Value))
	stopAndAudit(ctx, t, cluster)
}

func TestSmokeCommandsImportProveAndRestore(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	endpoints := "--endpoints=" + parent.Nodes[0].Endpoint
	runWithInput(ctx, t, 0, strings.NewReader("key;value\n"+smokeKey+";held by A\n"), "import", "-", endpoints)
	transactionID, _, _ := strings.Cut(runCommand(ctx, t, "history", smokeKey, endpoints), "\t")
	receiptPath := filepath.Join(t.TempDir(), "receipt.json")
	require.NoError(t, os.WriteFile(receiptPath, []byte(runCommand(ctx, t, "receipt", "get", transactionID, endpoints)), 0o600))
	require.Contains(t, runCommand(ctx, t, "receipt", "verify", receiptPath, "--trust", parent.TrustPath), transactionID)

	location := t.TempDir()
	runCommand(ctx, t, "backup", location, endpoints)
	child := startCluster(ctx, t, localcluster.Options{NodeCount: 1, CreateCommand: []string{"restore", location, "--trust", parent.TrustPath}})
	require.Contains(t, runCommand(ctx, t, "get", smokeKey, "--endpoints", child.Nodes[0].Endpoint), "held by A")
	stopAndAudit(ctx, t, child)
}

// bench exits with status 0 only if every answer and every replica's files pass its checks.
func TestSmokeMainJobPassesItsChecks(t *testing.T) {
	t.Parallel()
	output := runCommand(newContext(t), t, "bench", "--local", "--tls", "--data-dir", t.TempDir(), "--fault=leader-kill", "--fault-interval=1s",
		"--terminals=20", "--rate=200", "--keys=200", "--warmup=0s", "--duration=3s", "--drain-timeout=2m", "--chunk-size=16KiB", "--json")
	require.Contains(t, output, "leader-kill node")
}
