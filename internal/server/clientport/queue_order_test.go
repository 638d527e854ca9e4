package clientport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLastingOverloadServesNewAndOldEntries(t *testing.T) {
	const entryCount, serviceTime, turnCount = 400, time.Millisecond, 10_000
	var order queueOrder
	enqueueTimes, promptCount := make([]time.Duration, entryCount), 0
	for now := serviceTime; now <= turnCount*serviceTime; now += serviceTime {
		oldestWait := now - enqueueTimes[0]
		require.LessOrEqual(t, oldestWait, starvationFactor*handshakeOverloadDelay+2*entryCount*serviceTime)
		if order.selectNewest(oldestWait, handshakeOverloadDelay) {
			enqueueTimes[entryCount-1] = now
			promptCount++
		} else {
			enqueueTimes = append(enqueueTimes[1:], now)
		}
	}
	require.Greater(t, promptCount, turnCount/2)
}
