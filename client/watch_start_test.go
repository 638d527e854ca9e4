package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchOfAPausedNodeEndsBeforeTheSilenceTimeout(t *testing.T) {
	c, startTime := newMockClient(t, Options{Timeout: 10 * time.Millisecond}, startMockNode(t, blockUntilDisconnect)), time.Now()
	for _, err := range c.Watch(t.Context(), WatchOptions{}) {
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	require.Less(t, time.Since(startTime), watchSilenceTimeout)
}
