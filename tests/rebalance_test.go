//go:build process

package tests

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestConnectionAcceptedDuringAnOutageIsClosedAfterTheRestart(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3})
	survivor, restarted := cluster.Nodes[0], cluster.Nodes[1]
	receivesClose := func(transport *http.Transport) bool {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, survivor.Endpoint+"/healthz", nil)
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		return response.Close
	}
	established, displaced := &http.Transport{}, &http.Transport{}
	defer established.CloseIdleConnections()
	// Requests make a node poll its members, at most every 100 ms.
	waitUntilPolled := func(isConnected bool) {
		waitUntil(ctx, t, "the survivor's link has the expected state", func() bool {
			return getStatus(ctx, t, survivor).Members[1].Connected == isConnected
		})
		for range 5 {
			require.False(t, receivesClose(established))
			time.Sleep(100 * time.Millisecond)
		}
	}
	waitUntilPolled(true)
	require.NoError(t, restarted.Kill())
	waitUntilPolled(false)
	require.False(t, receivesClose(displaced))
	require.NoError(t, restarted.Start())
	waitUntil(ctx, t, "a response has Connection: close", func() bool { return receivesClose(displaced) })
	require.False(t, receivesClose(established))
}
