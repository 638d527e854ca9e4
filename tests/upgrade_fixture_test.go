//go:build process

package tests

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// The release from which a cluster upgrades node by node, and its highest cluster version.
const (
	previousRelease        = "0.2.0"
	previousClusterVersion = ledger.ClusterVersion2
)

var buildPreviousRelease = sync.OnceValues(func() (string, error) {
	path := filepath.Join(filepath.Dir(binaryPath), "ledgerkv-"+previousRelease)
	if output, err := exec.Command("../scripts/build-previous-release", path).CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return path, nil
})

// getPreviousBinary returns the executable of previousRelease. It builds it once, unless the environment names one.
func getPreviousBinary(t *testing.T) string {
	t.Helper()
	const variable = "LEDGERKV_TEST_PREVIOUS_BINARY"
	if path := os.Getenv(variable); path != "" {
		return path
	}
	path, err := buildPreviousRelease()
	if err != nil {
		t.Skipf("needs release %s, from %s or built from the git history: %v", previousRelease, variable, err)
	}
	return path
}

// connectWithChosenID returns a client that can also write to the previous release, which rejects sessions.
func connectWithChosenID(t *testing.T, options client.Options) *client.Client {
	options.ClientID, options.FirstRequestNumber = rand.Text(), 1
	return connectToCluster(t, options)
}

// replaceBinaries restarts nodes with binary, one at a time.
func replaceBinaries(ctx context.Context, t *testing.T, c *localcluster.Cluster, binary string, nodes ...*localcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		node.SetBinary(binary)
		require.NoError(t, errors.Join(node.Terminate(ctx), node.Start(), c.WaitUntilReady(ctx)))
	}
}

// runEachAsLeader lets each node lead, seal chunks and take a snapshot. Another goroutine must be writing.
func runEachAsLeader(ctx context.Context, t *testing.T, c *localcluster.Cluster) {
	t.Helper()
	for _, node := range c.Nodes {
		admin := connectToCluster(t, c.GetClientOptions())
		waitUntil(ctx, t, "the node leads", func() bool {
			_, err := admin.TransferLeadership(ctx, node.ID)
			return err == nil
		})
		version := getStatus(ctx, t, node).Committed.Version + 50
		waitUntil(ctx, t, "a later version is signed", func() bool { return getStatus(ctx, t, node).CheckpointVersion > version })
	}
}

func runUpgradeCommand(ctx context.Context, t *testing.T, c *localcluster.Cluster, expectedStatus int, arguments ...string) string {
	t.Helper()
	return runWithInput(ctx, t, expectedStatus, nil, append(append([]string{"upgrade"}, arguments...), "--cluster-dir", c.GetConfigDirectory(), "--timeout", "1m")...)
}

// finalizeUpgrade repeats the command, since a member on a loaded machine may miss the leader's check.
func finalizeUpgrade(ctx context.Context, t *testing.T, c *localcluster.Cluster) {
	t.Helper()
	waitUntil(ctx, t, "the upgrade is finalized", func() bool {
		output, err := exec.CommandContext(ctx, binaryPath, "upgrade", "finalize", "--cluster-dir", c.GetConfigDirectory(),
			"--endpoints", strings.Join(c.GetEndpoints(), ","), "--timeout", "1m").CombinedOutput()
		if err != nil {
			require.Contains(t, string(output), "is down or has not caught up")
		}
		return err == nil
	})
	for _, node := range c.Nodes {
		waitUntil(ctx, t, "the node has applied the upgrade", func() bool { return getStatus(ctx, t, node).ClusterVersion == ledger.MaxClusterVersion })
	}
}

// startCounters increments counters, each under a condition on its value. stop
// requires that no request failed, and that each increment was applied once.
func startCounters(ctx context.Context, t *testing.T, c *localcluster.Cluster) (stop func()) {
	const counterCount = 4
	options := c.GetClientOptions()
	options.Timeout = testTimeout
	connection := connectWithChosenID(t, options)
	var isStopped atomic.Bool
	var writers errgroup.Group
	for index := range counterCount {
		writers.Go(func() error {
			key := fmt.Sprint("counter/", index)
			condition := client.RequireAbsent(key)
			for count, isLast := 0, false; !isLast; count++ {
				isLast = isStopped.Load()
				value := fmt.Append(nil, count)
				if _, err := connection.Commit(ctx, client.Transaction{Conditions: []client.Condition{condition}, Writes: []client.Write{{Key: key, Value: value}}}); err != nil {
					return fmt.Errorf("set %s to %d: %w", key, count, err)
				}
				condition = client.RequireValue(key, value)
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		})
	}
	return func() {
		isStopped.Store(true)
		require.NoError(t, writers.Wait())
	}
}

func readDirectoryFiles(t *testing.T, directory string) map[string]string {
	contents, files := map[string]string{}, os.DirFS(directory)
	require.NoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(files, name)
		contents[name] = string(content)
		return err
	}))
	return contents
}

// requireOldBinaryRefusesDirectory also requires that no file of the stopped node changes.
func requireOldBinaryRefusesDirectory(ctx context.Context, t *testing.T, node *localcluster.Node) {
	t.Helper()
	expected := readDirectoryFiles(t, node.DataDirectory)
	output, err := node.RunUntilExit(ctx, getPreviousBinary(t))
	require.ErrorContains(t, err, "exit status 1")
	require.Contains(t, string(output), "use a newer ledgerkv")
	require.True(t, maps.Equal(expected, readDirectoryFiles(t, node.DataDirectory)), "the previous release changed the data directory")
}

func readNodeLog(t *testing.T, node *localcluster.Node) string {
	log, err := os.ReadFile(node.LogPath)
	require.NoError(t, err)
	return string(log)
}

// requireNoLogMessage requires that no node has logged a message that matches pattern.
func requireNoLogMessage(t *testing.T, c *localcluster.Cluster, pattern string) {
	t.Helper()
	for _, node := range c.Nodes {
		lines := regexp.MustCompile(`msg="[^"]*(`+pattern+`).*`).FindAllString(readNodeLog(t, node), -1)
		// The message of a rejoin names damage as one possible cause, and its attribute says that there is none.
		require.Empty(t, slices.DeleteFunc(lines, func(line string) bool { return strings.HasSuffix(line, "wal_damage=<nil>") }), "log of node %d", node.ID)
	}
}
