package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchTriesAnotherNodeWithinAShortTimeout(t *testing.T) {
	paused, other := startMockNode(t, blockUntilDisconnect), startMockNode(t, blockUntilDisconnect)
	c := newMockClient(t, Options{Timeout: watchSilenceTimeout - time.Millisecond}, paused, other)
	for _, err := range c.Watch(t.Context(), WatchOptions{}) {
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	require.NotEmpty(t, other.getRequests())
}
