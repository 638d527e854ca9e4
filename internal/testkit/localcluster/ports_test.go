package localcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPickedPortIsNotEphemeral(t *testing.T) {
	for _, ephemeral := range []portRange{{32768, 60999}, {16384, 32767}, {1024, 5000}, {1024, 65534}, {10001, 65535}} {
		for range 1000 {
			port := pickPort(ephemeral)
			require.True(t, port >= firstPort && port <= lastPort, "port %d", port)
			require.True(t, port < ephemeral.first || port > ephemeral.last, "port %d is in %v", port, ephemeral)
		}
	}
	require.GreaterOrEqual(t, pickPort(portRange{1024, lastPort}), firstPort)
}
