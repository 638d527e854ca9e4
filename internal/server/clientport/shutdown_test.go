package clientport

import (
	"context"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShutdownClosesIncompleteRequestsAtItsTimeout(t *testing.T) {
	started := make(chan struct{})
	port, address := startPort(t, nil, func(connection *Connection) {
		if connection.WaitForRequest(testTimeout*2) == nil {
			close(started)
			_, _ = connection.Input.ReadBytes('\n')
		}
	})
	connection := dialPort(t, address)
	sendText(t, connection, "incomplete")
	<-started
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, port.Shutdown(ctx), context.Canceled)
	_, err := io.ReadAll(connection)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}
