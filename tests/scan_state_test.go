//go:build process

package tests

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestLongScanContinuesFromTheRetainedStateOfARestartedNode(t *testing.T) {
	t.Parallel()
	const valueCount, valueBytes = 50, 256 << 10
	ctx := newContext(t)
	local := startCluster(ctx, t, localcluster.Options{NodeCount: 3, ChunkSizeBytes: 1 << 20, SnapshotInterval: 10})
	c := &storageCluster{Cluster: local, ctx: ctx, t: t, target: local.Nodes[1], writer: newClient(t, local.Nodes[0].Endpoint)}
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	putValues := func() {
		for index := range valueCount {
			_, _ = random.Read(value)
			_, err := c.writer.Put(ctx, fmt.Sprint(index), value)
			require.NoError(t, err)
		}
	}
	putValues()
	expected, err := c.writer.Scan(ctx, client.ScanOptions{})
	require.NoError(t, err)
	require.Len(t, expected.Items, valueCount)
	putValues()

	waitUntil(ctx, t, "another node has retained the state of the scan", func() bool {
		_, err := c.writer.Scan(ctx, client.ScanOptions{AsOf: expected.ReadAt, Limit: 1})
		require.NoError(t, err)
		_, err = os.Stat(filepath.Join(c.target.DataDirectory, datadir.ScanStatesDirectoryName, fmt.Sprint(expected.ReadAt.Version)))
		return err == nil
	})
	require.NoError(t, c.target.Terminate(ctx))
	require.NoError(t, c.target.Start())
	require.NoError(t, local.WaitUntilReady(ctx))
	var actual []client.Item
	for item, err := range newClient(t, c.target.Endpoint).ScanAll(ctx, client.ScanOptions{AsOf: expected.ReadAt}) {
		require.NoError(t, err)
		actual = append(actual, item)
	}
	require.True(t, assert.ObjectsAreEqual(expected.Items, actual))
	// An unfinished scan keeps its files open for a minute.
	_, err = newClient(t, c.target.Endpoint).Scan(ctx, client.ScanOptions{AsOf: expected.ReadAt, Limit: 1})
	require.NoError(t, err)
	processID, err := c.target.GetProcessID()
	require.NoError(t, err)
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID))
	require.NoError(t, err)
	require.True(t, runtime.GOOS != "linux" || slices.ContainsFunc(descriptors, func(descriptor string) bool {
		path, _ := os.Readlink(descriptor)
		return strings.Contains(path, datadir.ScanStatesDirectoryName)
	}), "the session did not open the retained state")
}
