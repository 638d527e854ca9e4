// Package tests runs the ledgerkv binary as its users do: real processes,
// sockets and files. Timeouts here only bound a hang; no test asserts on speed.
package tests

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/internal/testkit/tier"
)

const testTimeout = 3 * time.Minute

// binaryPath is the ledgerkv executable that TestMain builds.
var binaryPath string

func TestMain(m *testing.M) {
	os.Exit(runWithBinary(m))
}

func runWithBinary(m *testing.M) int {
	directory, err := os.MkdirTemp("", "ledgerkv-tests-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer func() { _ = os.RemoveAll(directory) }()
	binaryPath = filepath.Join(directory, "ledgerkv")
	build := exec.Command("go", "build", "-C", "..", "-o", binaryPath, "./cmd/ledgerkv")
	// Releases have no cgo, and the runtime's threads and system calls differ with it.
	// The default tier keeps the caller's setting, since another one would compile every package again.
	if tier.IsFull {
		build.Env = append(os.Environ(), "CGO_ENABLED=0")
	}
	if output, err := build.CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "build ledgerkv: %v\n%s", err, output)
		return 1
	}
	return m.Run()
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// startCluster starts a cluster that ends with the test. Unset options select
// five nodes, and chunks and snapshots small enough for a test to cross many.
func startCluster(ctx context.Context, t *testing.T, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	options.Binary, options.Directory = cmp.Or(options.Binary, binaryPath), t.TempDir()
	options.NodeCount = cmp.Or(options.NodeCount, 5)
	options.ChunkSizeBytes = cmp.Or(options.ChunkSizeBytes, 16<<10)
	options.SnapshotInterval = cmp.Or(options.SnapshotInterval, 200)
	cluster, err := localcluster.StartCluster(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			if err := cluster.DumpSilentNodes(localcluster.MaxListenDelay); err != nil {
				t.Log(err)
			}
			for _, node := range cluster.Nodes {
				t.Logf("log of node %d:\n%s", node.ID, node.ReadLogTail())
			}
		}
		require.NoError(t, cluster.Close())
	})
	return cluster
}

func newClient(t *testing.T, endpoints ...string) *client.Client {
	t.Helper()
	created, err := client.New(client.Options{Endpoints: endpoints, DisableDiscovery: true})
	require.NoError(t, err)
	t.Cleanup(created.Close)
	return created
}

func waitUntil(ctx context.Context, t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for !isSatisfied() {
		require.NoError(t, ctx.Err(), "waiting until %s", description)
		time.Sleep(10 * time.Millisecond)
	}
}

// getStatus repeats a request that exceeds the short timeout of Node.GetStatus. Any other error fails the test.
func getStatus(ctx context.Context, t *testing.T, node *localcluster.Node) (status cluster.Status) {
	t.Helper()
	var err error
	waitUntil(ctx, t, "the node answers with its status", func() bool {
		status, err = node.GetStatus(ctx)
		return !errors.Is(err, context.DeadlineExceeded)
	})
	require.NoError(t, err)
	return status
}

// runCommand runs ledgerkv, requires exit status 0 and returns its standard output.
func runCommand(ctx context.Context, t *testing.T, arguments ...string) string {
	t.Helper()
	return runWithInput(ctx, t, 0, nil, arguments...)
}

// runWithInput runs ledgerkv, requires expectedStatus and returns its standard output.
func runWithInput(ctx context.Context, t *testing.T, expectedStatus int, input io.Reader, arguments ...string) string {
	t.Helper()
	var stderr strings.Builder
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	command.Stdin, command.Stderr = input, &stderr
	output, err := command.Output()
	require.Equal(t, expectedStatus, command.ProcessState.ExitCode(), "ledgerkv %v: %v: %s%s", arguments, err, output, stderr.String())
	return string(output)
}

// stopAndAudit stops the cluster once its nodes agree, and requires that their
// ledgers verify and match.
func stopAndAudit(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) {
	t.Helper()
	_, err := cluster.WaitUntilConverged(ctx)
	require.NoError(t, err)
	require.NoError(t, cluster.Stop(ctx))
	arguments := []string{"audit", "compare"}
	for _, node := range cluster.Nodes {
		// The cluster may have stopped between its first write and its first checkpoint.
		runCommand(ctx, t, "audit", "verify", node.GetLedgerDirectory(), "--trust", cluster.TrustPath, "--allow-unsigned")
		arguments = append(arguments, node.GetLedgerDirectory())
	}
	if len(cluster.Nodes) > 1 {
		runCommand(ctx, t, arguments...)
	}
}
