package transport

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestNonMemberMaySendUntilItBecomesAPeer(t *testing.T) {
	firstOptions, secondOptions := newPairOptions(t)
	peers := secondOptions.Peers
	secondOptions.Peers = Peers{}
	secondOptions.Routes = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	first, second := startNode(t, firstOptions), startNode(t, secondOptions)
	waitUntil(t, "the non-member is connected", func() bool { return first.IsConnected(2) })
	require.True(t, first.Send(2, cluster.ControlStream, []byte("members")))
	require.Equal(t, "members", string(<-second.messages))
	require.False(t, second.Send(1, cluster.ControlStream, []byte("answer")))
	_, err := first.Get(t.Context(), 2, "/chunks", nil)
	require.ErrorContains(t, err, "which is not a peer of node 2")

	second.SetPeers(peers)
	waitUntil(t, "the new peer is dialed", func() bool { return second.IsConnected(1) })
	response, err := first.Get(t.Context(), 2, "/chunks", nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestRetiredPeerIsDisconnectedAndTold(t *testing.T) {
	firstOptions, secondOptions := newPairOptions(t)
	var isTold atomic.Bool
	firstOptions.OnRemoved = func() { isTold.Store(true) }
	first, second := startPair(t, firstOptions, secondOptions)
	require.False(t, isTold.Load())

	second.SetPeers(Peers{IsRetired: func(id ledger.NodeID) bool { return id == 1 }})
	waitUntil(t, "the retired node is told", isTold.Load)
	waitUntil(t, "its streams are closed", func() bool { return !first.IsConnected(2) })
	require.False(t, second.Send(1, cluster.ControlStream, nil))
	_, err := first.Get(t.Context(), 2, "/chunks", nil)
	require.ErrorContains(t, err, "removed from the cluster")
}
