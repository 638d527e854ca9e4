//go:build process

package tests

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// replaceLastHostField changes one field of the node's record of its last host, and returns the earlier value.
func replaceLastHostField(t *testing.T, node *localcluster.Node, field, value string) string {
	path := filepath.Join(node.DataDirectory, datadir.LastHostFileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var record map[string]any
	require.NoError(t, json.Unmarshal(content, &record))
	earlier := record[field].(string)
	record[field] = value
	content, err = json.Marshal(record)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return earlier
}

func TestConfirmationLeavesNoOtherValidSyncMarker(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	local := startCluster(ctx, t, localcluster.Options{NodeCount: 3})
	survivors := local.Nodes[:2]
	rebootSite(ctx, t, local, survivors)

	markerName := filepath.Base(replaceLastHostField(t, survivors[1], "marker_path", ""))
	otherMarkerPath := filepath.Join(t.TempDir(), markerName)
	require.NoError(t, os.WriteFile(otherMarkerPath, nil, 0o600))
	replaceLastHostField(t, survivors[1], "marker_path", otherMarkerPath)
	replaceLastHostField(t, survivors[0], "hostname", "first-host")
	require.Contains(t, runRejoin(ctx, t, local, 1, confirmFlag), `node 1 does not count, because it last ran on host "first-host"`)
	require.FileExists(t, otherMarkerPath, "a refusal changes nothing")

	require.NoError(t, os.Remove(filepath.Join(survivors[0].DataDirectory, datadir.LastHostFileName)))
	require.Contains(t, runRejoin(ctx, t, local, 0, confirmFlag), "The cluster has a leader")
	require.NoFileExists(t, otherMarkerPath)
}

func TestRejoinUsesTheCommitOfARunningNode(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	local := startCluster(ctx, t, localcluster.Options{})
	running, restored := local.Nodes[0], local.Nodes[1:4]
	forEachNode(t, restored, (*localcluster.Node).Kill, (*localcluster.Node).SaveDisk, (*localcluster.Node).Start)
	require.NoError(t, local.WaitUntilReady(ctx))
	putValue(ctx, t, running, "key")
	requireValue(ctx, t, local.Nodes[:1], "key")

	forEachNode(t, local.Nodes[1:], (*localcluster.Node).Kill, (*localcluster.Node).ClearRuntimeDirectory)
	forEachNode(t, restored, (*localcluster.Node).RestoreDisk, (*localcluster.Node).Start)
	waitUntil(ctx, t, "the restored nodes are reachable", func() bool {
		plan, err := newClient(t, running.Endpoint).GetRejoinPlan(ctx)
		return err == nil && len(plan.ListNodeIDs("waiting")) == len(restored)
	})
	require.Contains(t, runRejoin(ctx, t, local, 1, confirmFlag, "--endpoints", running.Endpoint), "a disk was restored: node 1")
}

func TestRemovedNodeAnswersNoRejoinRequest(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t, localcluster.Options{NodeCount: 3})
	removed := c.Nodes[0]
	c.addNode(removed.ID)
	waitUntil(c.ctx, t, "the node reports its removal", func() bool {
		status, err := removed.GetStatus(c.ctx)
		return err == nil && status.Role == "removed"
	})
	response, err := http.Get(removed.Endpoint + "/v1/rejoin")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}
