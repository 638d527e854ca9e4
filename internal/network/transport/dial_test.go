package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/timing"
)

func TestConnectionFollowsTheEndOfACutWithinOneInterval(t *testing.T) {
	const roundTrip = 3 * minConnectInterval / 2
	for _, cutDuration := range []time.Duration{0, 450 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			healedAt := time.Now().Add(cutDuration)
			_, wasPathDown, err := connectRepeatedly(t.Context(), func() time.Duration { return minConnectInterval }, func(ctx context.Context) (net.Conn, error) {
				if time.Now().Before(healedAt) {
					<-ctx.Done()
				}
				timing.SleepContext(ctx, roundTrip)
				socket, _ := net.Pipe()
				return socket, ctx.Err()
			})
			require.NoError(t, err)
			require.Equal(t, cutDuration > 0, wasPathDown)
			require.Less(t, time.Since(healedAt), minConnectInterval+roundTrip)
		})
	}
}
