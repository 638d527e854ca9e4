//go:build process

package tests

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/backup"
	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// The proxy never sends the request for a file to the node that made the plan.
func TestBackupThroughALoadBalancer(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3})
	load := startTerminalLoad(ctx, t, cluster, "gate")
	load.waitForWrites(ctx, t, 500)
	load.stop()
	var requestCount atomic.Int64
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		node := cluster.Nodes[1+requestCount.Add(1)%2]
		if request.In.URL.Path == "/v1/backup" {
			node = cluster.Nodes[0]
		}
		request.SetURL(&url.URL{Scheme: "http", Host: strings.TrimPrefix(node.Endpoint, "http://")})
	}})
	defer proxy.Close()

	result := runJSONCommand[backup.Result](ctx, t, "backup", location, "--endpoints", proxy.URL, "--skip-history")
	restored := runJSONCommand[restore.Result](ctx, t, listDryRunArguments(t, cluster, "restore", location)...)
	require.NotZero(t, result.SnapshotVersion)
	require.Equal(t, result.SnapshotVersion, restored.SnapshotVersion)
	require.False(t, getLastID(load.getWrites()).IsAfter(restored.Parent.TransactionID))
}

func TestEveryNodeKnowsTheLastBackup(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3})
	putValue(ctx, t, cluster.Nodes[0], "key")
	require.Nil(t, getStatus(ctx, t, cluster.Nodes[0]).Backup)
	require.NoError(t, cluster.Nodes[2].Kill())
	startedAt := time.Now()
	result := runJSONCommand[backup.Result](ctx, t, listBackupArguments(cluster, t.TempDir())...)
	expected := getStatus(ctx, t, cluster.Nodes[0]).Backup
	require.Equal(t, result.SignedVersion, expected.Version)
	require.WithinRange(t, expected.CompletedAt, startedAt, time.Now())

	// Alone, a restarted node has only its own file.
	forEachNode(t, cluster.Nodes, (*localcluster.Node).Kill)
	waitForBackup := func(node *localcluster.Node) error {
		waitUntil(ctx, t, "the node reports the backup", func() bool {
			status, err := node.GetStatus(ctx)
			return err == nil && status.Backup != nil
		})
		require.Equal(t, expected, getStatus(ctx, t, node).Backup)
		return nil
	}
	forEachNode(t, cluster.Nodes[1:2], (*localcluster.Node).Start, waitForBackup)
	forEachNode(t, cluster.Nodes[2:], (*localcluster.Node).Start, waitForBackup)
	forEachNode(t, cluster.Nodes[:1], (*localcluster.Node).WipeDisk, (*localcluster.Node).Start, waitForBackup)
	require.NoError(t, cluster.WaitUntilReady(ctx))

	response, err := http.Get(cluster.Nodes[0].Endpoint + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(metrics), fmt.Sprintf("\nledgerkv_backup_timestamp_seconds %g\n", float64(expected.CompletedAt.Unix())))
}
