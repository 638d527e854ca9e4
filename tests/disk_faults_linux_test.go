//go:build process

package tests

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// makeUnreadable makes reads of path fail with EIO, because no process has memory at address 0.
func makeUnreadable(t *testing.T, path string) (restore func()) {
	savedPath := filepath.Join(t.TempDir(), "saved")
	require.NoError(t, os.Rename(path, savedPath))
	require.NoError(t, os.Symlink("/proc/self/mem", path))
	return func() { require.NoError(t, os.Rename(savedPath, path)) }
}

func TestClusterResumesAfterReadErrorsOnEveryNode(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.trimWALs(c.Nodes...)
	forEachNode(t, c.Nodes, (*localcluster.Node).Kill)
	var restores []func()
	for _, node := range c.Nodes {
		paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "ledger", "*.open"))
		restores = append(restores, makeUnreadable(t, paths[0]))
		require.NoError(t, node.Start())
	}
	for _, node := range c.Nodes {
		waitUntilRecovering(c.ctx, t, node, "waiting until a file is readable")
	}
	for _, restore := range restores {
		restore()
	}
	c.requireRecovery()
}

func TestFileThatStaysUnreadableIsReplaced(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"ledger/*.open", "wal/MANIFEST", "store/MANIFEST"} {
		t.Run(filepath.Dir(pattern), func(t *testing.T) {
			t.Parallel()
			c := startStorageCluster(t)
			c.trimWALs(c.Nodes...)
			c.stopTarget()
			makeUnreadable(t, c.listFiles(pattern)[0])
			require.NoError(t, c.target.Start())
			c.requireRecovery()
		})
	}
}

func TestFilesThatARunningNodeLosesAreRepaired(t *testing.T) {
	t.Parallel()
	for _, name := range []string{datadir.LedgerDirectoryName, datadir.SnapshotsDirectoryName, datadir.WALDirectoryName} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStorageCluster(t)
			c.trimWALs(c.Nodes...)
			// The first scrub would find the loss by itself.
			c.waitForMetric(`scrub_passes_total{kind="store"}`)
			path := filepath.Join(c.target.DataDirectory, name)
			require.NoError(t, os.Rename(path, filepath.Join(t.TempDir(), name)))
			waitUntil(c.ctx, t, name+" exists again", func() bool {
				require.NoError(t, c.CheckExits())
				c.writeKeys(storageSnapshotInterval)
				_, err := os.Stat(path)
				return err == nil
			})
			c.requireRecovery()
		})
	}
}

func TestDamageThatAStartCorrectsIsCounted(t *testing.T) {
	t.Parallel()
	for kind, pattern := range map[string]string{"wal": "wal/*", "chunk": "ledger/*.open"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := startStorageCluster(t)
			c.writeKeys(3)
			_, err := c.WaitUntilConverged(c.ctx)
			require.NoError(t, err)
			require.NoError(t, c.target.Terminate(c.ctx))
			_, value := formatStorageItem(0)
			for _, path := range c.listFiles(pattern) {
				editFile(t, path, func(content []byte) []byte { return bytes.Replace(content, value, bytes.ToUpper(value), 1) })
			}
			require.NoError(t, c.target.Start())
			require.NoError(t, c.WaitUntilReady(c.ctx))
			require.Positive(t, c.getMetric(`damage_found_total{kind="`+kind+`"}`))
		})
	}
}

func TestReplicaStaysClosedWithoutThePruningReserve(t *testing.T) {
	t.Parallel()
	if os.Getenv(mountNamespaceVariable) == "" {
		runInMountNamespace(t)
		return
	}
	c := startStorageClusterWithOptions(t, localcluster.Options{Archive: config.ArchiveOptions{Location: t.TempDir()}})
	require.NoError(t, c.target.Terminate(c.ctx))
	if err := syscall.Mount("tmpfs", c.target.DataDirectory, "tmpfs", 0, "size=128m"); err != nil {
		t.Skipf("mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(c.target.DataDirectory, syscall.MNT_DETACH)) })
	fillerPath := filepath.Join(c.target.DataDirectory, "filler")
	require.NoError(t, os.Truncate(fillerPath, fillDisk(t, fillerPath)-4<<20))
	require.NoError(t, c.target.Start())
	waitUntil(c.ctx, t, "the node has opened its replica or waits for space", func() bool {
		return c.getMetric("disk_full") > 0 || c.getMetric("committed_version") > 0
	})
	require.Contains(t, readNodeLog(t, c.target), "reserve disk space for pruning: no space")
	removeFile(t, fillerPath)
	require.NoError(t, c.WaitUntilReady(c.ctx))
	require.FileExists(t, filepath.Join(c.target.DataDirectory, datadir.ReserveFileName))
}

func TestRequestsEndAtTheirTimeoutWhileAChunkStalls(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	result, err := c.writer.Put(c.ctx, "first", []byte("value"))
	require.NoError(t, err)
	c.trimWALs(c.Nodes...)
	// Opening a pipe blocks until it has a writer.
	path, savedPath, pipePath := c.listFiles("ledger/*.chunk")[0], filepath.Join(t.TempDir(), "saved"), filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, errors.Join(os.Link(path, savedPath), syscall.Mkfifo(pipePath, 0o600), os.Rename(pipePath, path)))
	httpClient := http.Client{Timeout: 20 * time.Second}
	getStatusCode := func(target string) int {
		response, err := httpClient.Get(c.target.Endpoint + target)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	for _, target := range []string{"/v1/history/first?", fmt.Sprintf("/v1/transactions/%s/receipt?", result.TransactionID), "/v1/backup/records?from=1&"} {
		require.Equal(t, http.StatusGatewayTimeout, getStatusCode(target+"timeout=500ms"), target)
	}
	waitUntil(c.ctx, t, "the node is not ready", func() bool { return getStatusCode("/readyz") == http.StatusServiceUnavailable })
	for _, target := range []string{"/v1/status", "/metrics", "/v1/kv/first"} {
		require.Equal(t, http.StatusOK, getStatusCode(target), target)
	}
	require.NoError(t, errors.Join(c.target.Kill(), os.Rename(savedPath, path), c.target.Start()))
	c.requireRecovery()
}

func TestBackupEndsAtItsTimeoutWhileItsStagingStalls(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	c.writeKeys(2 * storageSnapshotInterval)
	c.waitUntilFlushed(c.Nodes...)
	// Opening a pipe blocks until it has a writer.
	paths := c.listFiles("snapshots/*" + snapshot.DeltaSuffix)
	path, savedPath, pipePath := paths[0], filepath.Join(t.TempDir(), "saved"), filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, errors.Join(os.Link(path, savedPath), syscall.Mkfifo(pipePath, 0o600), os.Rename(pipePath, path)))
	httpClient := http.Client{Timeout: 20 * time.Second}
	// The second request waits for the staging of the first.
	for range 2 {
		request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, c.target.Endpoint+"/v1/backup?timeout=2s", nil)
		require.NoError(t, err)
		request.Header.Set("Ledger-Max-Cluster-Version", fmt.Sprint(ledger.MaxClusterVersion))
		request.Header.Set("Ledger-Snapshot", "newest")
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusGatewayTimeout, response.StatusCode)
	}
	require.NoError(t, errors.Join(c.target.Kill(), os.Rename(savedPath, path), c.target.Start()))
	c.requireRecovery()
}
