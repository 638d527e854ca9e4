//go:build process

package tests

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	storageChunkSizeBytes   = 128 << 10
	storageSnapshotInterval = 25
	storageValueBytes       = 2500
	// baseWriteCount writes make the empty store unavailable as a base, and fill several WAL segments.
	baseWriteCount = (snapshot.BaseIntervalFlushes + snapshot.BaseOverlapFlushes + 1) * storageSnapshotInterval
)

// storageCluster is three nodes that keep as little WAL as they can. Tests
// damage target and write through the other two.
type storageCluster struct {
	*localcluster.Cluster
	ctx        context.Context
	t          *testing.T
	target     *localcluster.Node
	writer     *client.Client
	writeCount int
}

func startStorageCluster(t *testing.T) *storageCluster {
	t.Helper()
	return startStorageClusterWithOptions(t, localcluster.Options{})
}

func startStorageClusterWithOptions(t *testing.T, options localcluster.Options) *storageCluster {
	t.Helper()
	ctx := newContext(t)
	options.NodeCount, options.ChunkSizeBytes, options.SnapshotInterval = 3, storageChunkSizeBytes, storageSnapshotInterval
	local := startCluster(ctx, t, options)
	c := &storageCluster{Cluster: local, ctx: ctx, t: t, target: local.Nodes[2], writer: newClient(t, local.GetEndpoints()[:2]...)}
	if options.Binary != "" {
		c.writer = connectWithChosenID(t, client.Options{Endpoints: local.GetEndpoints()[:2], DisableDiscovery: true})
	}
	require.NoError(t, c.Stop(ctx))
	for _, node := range c.Nodes {
		editFile(t, c.getConfigPath(node), func(content []byte) []byte {
			return append([]byte("wal_retention = \"64 KiB\"\nscrub_per_second = \"100 MiB\"\n"), content...)
		})
		require.NoError(t, node.Start())
	}
	require.NoError(t, c.WaitUntilReady(ctx))
	return c
}

func (c *storageCluster) getConfigPath(node *localcluster.Node) string {
	return filepath.Join(filepath.Dir(c.TrustPath), fmt.Sprintf("node-%d", node.ID), "config.toml")
}

func formatStorageItem(index int) (key string, value []byte) {
	key = fmt.Sprintf("key/%06d", index)
	return key, bytes.Repeat([]byte(key), storageValueBytes/len(key))
}

// writeKeys commits count new keys.
func (c *storageCluster) writeKeys(count int) {
	c.t.Helper()
	var writers errgroup.Group
	writers.SetLimit(32)
	for range count {
		key, value := formatStorageItem(c.writeCount)
		c.writeCount++
		writers.Go(func() error {
			_, err := c.writer.Put(c.ctx, key, value)
			return err
		})
	}
	require.NoError(c.t, writers.Wait())
}

// waitUntilFlushed waits until nodes have flushed every snapshot point.
func (c *storageCluster) waitUntilFlushed(nodes ...*localcluster.Node) {
	c.t.Helper()
	committed, err := c.WaitUntilConverged(c.ctx)
	require.NoError(c.t, err)
	// A status reports the applied state, which can lag the acknowledged writes.
	version := max(committed.Version, ledger.Version(c.writeCount))
	name := snapshot.FormatManifestName(version - version%storageSnapshotInterval)
	for _, node := range nodes {
		waitUntil(c.ctx, c.t, name+" exists", func() bool {
			_, err := os.Stat(filepath.Join(node.GetSnapshotDirectory(), name))
			return err == nil
		})
	}
}

// trimWALs makes nodes drop their full WAL segments. A trim follows a flush
// asynchronously and keeps the active segment, so it takes further flushes.
func (c *storageCluster) trimWALs(nodes ...*localcluster.Node) {
	c.t.Helper()
	for range 3 {
		c.writeKeys(storageSnapshotInterval)
		c.waitUntilFlushed(nodes...)
	}
}

func (c *storageCluster) stopTarget() {
	c.t.Helper()
	c.waitUntilFlushed(c.target)
	require.NoError(c.t, c.target.Terminate(c.ctx))
}

// waitForMetric waits until the target's series, given with its labels, is positive.
func (c *storageCluster) waitForMetric(series string) {
	c.t.Helper()
	waitUntil(c.ctx, c.t, series+" is positive", func() bool {
		require.NoError(c.t, c.CheckExits())
		return c.getMetric(series) > 0
	})
}

// getMetric returns 0 if the series is absent or the target does not listen yet.
func (c *storageCluster) getMetric(series string) float64 {
	response, err := http.Get(c.target.Endpoint + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	match := regexp.MustCompile(`(?m)^ledgerkv_` + regexp.QuoteMeta(series) + ` (.*)$`).FindSubmatch(body)
	if match == nil {
		return 0
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(c.t, err)
	return value
}

func formatRepairSeries(kind string) string {
	return fmt.Sprintf(`repairs_total{kind=%q,result="succeeded"}`, kind)
}

// requireRecovery requires that the target serves every write, and that all
// nodes end with the same chunks and manifests.
func (c *storageCluster) requireRecovery() {
	c.t.Helper()
	require.NoError(c.t, c.WaitUntilReady(c.ctx))
	// The target must also write the same files as the others from now on.
	c.writeKeys(storageSnapshotInterval)
	index := 0
	// No write is in progress, so the pages need no as_of, which a target of release 0.1.0 lacks.
	reader := newClient(c.t, c.target.Endpoint)
	for page := (client.Page{HasMore: true}); page.HasMore; {
		var err error
		page, err = reader.Scan(c.ctx, client.ScanOptions{Prefix: "key/", StartAfter: page.NextStartAfter})
		require.NoError(c.t, err)
		for _, item := range page.Items {
			key, value := formatStorageItem(index)
			require.Equal(c.t, key, item.Key)
			require.Equal(c.t, value, item.Value)
			index++
		}
	}
	require.Equal(c.t, c.writeCount, index)

	waitUntilFilesAreEqual(c.ctx, c.t, c.Cluster)
	stopAndAudit(c.ctx, c.t, c.Cluster)
	require.NoDirExists(c.t, filepath.Join(c.target.DataDirectory, "catchup"))
}

func waitUntilFilesAreEqual(ctx context.Context, t *testing.T, c *localcluster.Cluster) {
	t.Helper()
	waitUntil(ctx, t, "all nodes have the same sealed chunks and manifests", func() bool {
		expected := readReplicatedFiles(c.Nodes[0])
		return len(expected) > 0 && !slices.ContainsFunc(c.Nodes[1:], func(node *localcluster.Node) bool { return !maps.Equal(expected, readReplicatedFiles(node)) })
	})
}

// readReplicatedFiles skips a file that a running node removes meanwhile.
func readReplicatedFiles(node *localcluster.Node) map[string]string {
	contents := map[string]string{}
	for _, pattern := range []string{"ledger/*.chunk", "snapshots/*.manifest"} {
		paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
		for _, path := range paths {
			if content, err := os.ReadFile(path); err == nil {
				contents[filepath.Base(path)] = string(content)
			}
		}
	}
	return contents
}

// listFiles returns the target's files that match pattern, in order, and requires one.
func (c *storageCluster) listFiles(pattern string) []string {
	c.t.Helper()
	paths, err := filepath.Glob(filepath.Join(c.target.DataDirectory, pattern))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths, pattern)
	return paths
}

// editFile writes in place, so every hard link to the file changes.
func editFile(t *testing.T, path string, edit func(content []byte) []byte) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, edit(content), 0o600))
}

func flipMiddleByte(t *testing.T, path string) {
	editFile(t, path, func(content []byte) []byte {
		content[len(content)/2] ^= 1
		return content
	})
}

func removeFile(t *testing.T, path string) {
	require.NoError(t, os.RemoveAll(path))
}
