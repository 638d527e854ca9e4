package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayIsTheAgeOfTheOldestUnacknowledgedFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter delayMeter
		for endOffset := uint64(1); endOffset <= 6; endOffset++ {
			meter.recordFrame(endOffset, 0)
			time.Sleep(time.Second)
		}
		require.Equal(t, 6*time.Second, meter.getDelay(0))
		require.Equal(t, 2*time.Second, meter.getDelay(4))
		require.Zero(t, meter.getDelay(6))
	})
}
