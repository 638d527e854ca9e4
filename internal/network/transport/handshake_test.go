package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/testkit/tier"
)

func TestPeersConnectIfTheHandshakeExceedsItsTimeout(t *testing.T) {
	tier.SkipUnlessFull(t)
	t.Parallel()
	firstOptions, secondOptions := newSecuredPairOptions(t, newAuthority(t))
	proxy := startProxy(t, firstOptions.Peers.Addresses[2])
	// TLS and the upgrade take two round trips.
	proxy.delay.Store(minHandshakeTimeout * 3 / 10)
	firstOptions.Peers.Addresses[2] = proxy.listener.Addr().String()
	first, second := startPair(t, firstOptions, secondOptions)
	require.True(t, first.Send(2, cluster.DataStream, []byte("message")))
	require.Equal(t, []byte("message"), second.receiveMessage(t))
}
