package catchup

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/ledger"
)

func TestSlowResponseIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkBytesPerSecond = 50_000
		peer := Client{StallTimeout: 5 * time.Second, Get: func(ctx context.Context, _ ledger.NodeID, _ string, _ http.Header) (*http.Response, error) {
			// Like a chunked body, it fills the whole buffer before it returns.
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(readerFunc(func(buffer []byte) (int, error) {
				if !timing.SleepContext(ctx, time.Duration(len(buffer))*time.Second/linkBytesPerSecond) {
					return 0, context.Cause(ctx)
				}
				return len(buffer), nil
			}))}, nil
		}}
		stream, err := peer.OpenChunk(t.Context(), 1)
		require.NoError(t, err)
		defer stream.Close()
		_, err = io.ReadFull(stream, make([]byte, transferBytes))
		require.NoError(t, err)
	})
}
