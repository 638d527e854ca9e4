//go:build process

package tests

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestNodeThatCannotConfirmItsStateGivesNoStaleAnswer(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseProxies: true})
	isolated, connected := cluster.Nodes[0], cluster.Nodes[1]
	knownPath := "/v1/transactions/" + sendUntilAnswered(ctx, t, connected, http.MethodPut, "/v1/kv/key", "first").TransactionID.String()
	require.Equal(t, http.StatusOK, sendUntilAnswered(ctx, t, isolated, http.MethodGet, knownPath+"/receipt", "").statusCode)
	cluster.Network.GetBoundaryLinks(isolated.ID).Cut()
	missedPath := "/v1/transactions/" + sendUntilAnswered(ctx, t, connected, http.MethodPut, "/v1/kv/key", "second").TransactionID.String()

	for _, path := range []string{
		missedPath, missedPath + "/receipt", "/v1/checkpoint", "/v1/checkpoint/consistency", "/v1/members", "/v1/history/key", "/v1/kv", "/v1/watch",
	} {
		require.Equal(t, http.StatusServiceUnavailable, sendRequest(ctx, t, isolated, http.MethodGet, path+"?timeout=60s", "").statusCode, path)
	}
	require.Equal(t, "committed", sendRequest(ctx, t, isolated, http.MethodGet, knownPath, "").Status)
}
