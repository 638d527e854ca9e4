package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkersFollowTheLatencyOfSmallCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newTestController(t)
		terminal, reader := controller.AdmitConnection(&testConnection{}), controller.AdmitConnection(&testConnection{})
		// measureShare returns the part of two seconds for which the reader had the only worker.
		measureShare := func(latency time.Duration) float64 {
			end := time.Now().Add(2 * time.Second)
			go func() {
				for ; time.Now().Before(end); time.Sleep(time.Millisecond) {
					terminal.RecordSmallCommit(time.Now().Add(-latency))
				}
			}()
			var slot Slot
			defer slot.Release()
			stepCount := 0.0
			for ; time.Now().Before(end); stepCount++ {
				require.NoError(t, slot.Acquire(reader, Workers, func() {}))
				time.Sleep(time.Millisecond)
			}
			return stepCount / 2000
		}
		measureShare(time.Millisecond)
		require.InDelta(t, 1, measureShare(time.Millisecond), 0.01)
		measureShare(time.Second)
		require.InDelta(t, minWorkerShare, measureShare(time.Second), 0.01)
		time.Sleep(time.Second)
		used, _ := controller.GetUsage(Workers)
		require.Zero(t, used)
	})
}

func TestMaximalWriteDoesNotWaitForAllOtherBulkWrites(t *testing.T) {
	bulk := &newTestController(t).pools[BulkWrites]
	bulk.adjustUsage(bulk.capacity)
	waiters := []*waiter{bulk.addWaiter("", bulk.capacity, 1), bulk.addWaiter("", 1, 1)}
	require.Zero(t, countGranted(waiters))
	bulk.adjustUsage(-1)
	require.Equal(t, 1, countGranted(waiters))
}
