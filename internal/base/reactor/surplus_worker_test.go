package reactor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkerBeyondTheProcessorCountLeavesTheBacklogToTheOthers(t *testing.T) {
	const backlogRunCount = 5
	r := &reactor{activeWorkers: []*worker{{}, {}}, isWatchdogArmed: true}
	r.processorCount.Store(1)
	runCount := 0
	task := NewTask(Normal, func(task *Task) {
		for runCount++; runCount < backlogRunCount; runCount++ {
			time.Sleep(pollInterval)
			task.Wake()
			task.Suspend()
		}
	})
	task.reactor = r
	task.Wake()

	r.lockMutex()
	defer r.unlockMutex()
	r.runTasksLocked(r.activeWorkers[0])
	require.Equal(t, 1, runCount)
	require.True(t, r.hasQueuedTaskLocked())
}
