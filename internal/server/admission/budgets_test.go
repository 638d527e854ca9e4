package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/host"
)

func TestWorkersFollowTheLatencyOfSmallCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newTestController(t)
		terminal, reader := controller.AdmitConnection(&testConnection{}), controller.AdmitConnection(&testConnection{})
		cpuTime, stepCPUTime := time.Duration(0), time.Millisecond
		controller.cpuMeter.readThreadTime = func() host.ThreadTime { return host.ThreadTime{ThreadID: 1, CPUTime: cpuTime} }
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
				cpuTime += stepCPUTime
			}
			return stepCount / 2000
		}
		measureShare(time.Millisecond)
		require.InDelta(t, 1, measureShare(time.Millisecond), 0.01)
		measureShare(time.Second)
		require.InDelta(t, minWorkerShare, measureShare(time.Second), 0.01)
		stepCPUTime /= 10
		require.InDelta(t, 1, measureShare(time.Hour), 0.01, "a wait for the disk was charged")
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

func TestTurnThatChangedThreadsIsEstimatedFromTheOthers(t *testing.T) {
	meter := cpuMeter{readThreadTime: func() host.ThreadTime { return host.ThreadTime{ThreadID: 1, CPUTime: time.Millisecond} }}
	require.Equal(t, time.Second, meter.measureTurn(host.ThreadTime{ThreadID: 2}, time.Second))
	for range 200 {
		require.Equal(t, time.Millisecond, meter.measureTurn(host.ThreadTime{ThreadID: 1}, 10*time.Millisecond))
	}
	require.InEpsilon(t, 100*time.Millisecond, meter.measureTurn(host.ThreadTime{ThreadID: 2}, time.Second), 0.01)
}
