//go:build process

package tests

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/promotion"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// Node 1 truncates its ledger at the damage, node 2 is behind, and node 3 has the write.
func TestFailoverAfterATruncationWaitsForTheNodeWithTheRecords(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 3})
	writer, damaged := newClient(t, cluster.GetEndpoints()...), standby.Nodes[0]
	earlier, err := writer.Put(ctx, "earlier", nil)
	require.NoError(t, err)
	waitForStandby(ctx, t, earlier.TransactionID, standby.Nodes...)
	require.NoError(t, standby.Nodes[1].Terminate(ctx))
	written, err := writer.Put(ctx, "key", []byte("value to damage"))
	require.NoError(t, err)
	waitForStandby(ctx, t, written.TransactionID, damaged, standby.Nodes[2])
	killNodes(t, cluster.Nodes...)
	require.NoError(t, errors.Join(damaged.Terminate(ctx), standby.Nodes[2].Terminate(ctx)))
	path := listFiles(t, damaged.GetLedgerDirectory())[0]
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("is broken"), int64(bytes.Index(content, []byte("to damage"))))
	require.NoError(t, errors.Join(err, file.Close()))
	startNodes(t, damaged)
	waitUntil(ctx, t, "the node has truncated its ledger", func() bool {
		status, err := damaged.GetStatus(ctx)
		return err == nil && status.Committed.Version > 0 && status.Committed.Version < written.TransactionID.Version
	})

	startUntilAnswering(ctx, t, standby.Nodes[1])
	waitForStandby(ctx, t, earlier.TransactionID, standby.Nodes[1])
	arguments := append(listFailoverArguments(cluster, standby), "--confirm-never-served")
	output, _ := exec.CommandContext(ctx, binaryPath, arguments...).CombinedOutput()
	require.Contains(t, string(output), "damage has truncated the ledger of node 1", "the promotion discarded records that a silent node has")
	startUntilAnswering(ctx, t, standby.Nodes[2])
	waitForStandby(ctx, t, written.TransactionID, standby.Nodes[2])
	var result promotion.Result
	waitUntil(ctx, t, "the standby is promoted", func() bool { return tryJSONCommand(ctx, t, &result, arguments...) })
	require.GreaterOrEqual(t, result.LastKeptID.Version, written.TransactionID.Version)
}
