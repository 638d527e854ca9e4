package stage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPollingTasksHoldNoWorkerAndEndAtStop(t *testing.T) {
	const taskCount, expectedPollCount = 2 * prefetchWorkerCount, 3
	events, pollCounts := make(chan Event, taskCount), make([]int, taskCount)
	runner := StartRunner(func(event Event) { events <- event })
	defer runner.Stop()
	for index := range taskCount {
		var pollForever, pollThrice Task
		pollForever = func() Event {
			runner.SchedulePoll(pollForever)
			return nil
		}
		pollThrice = func() Event {
			if pollCounts[index]++; pollCounts[index] < expectedPollCount {
				runner.SchedulePoll(pollThrice)
				return nil
			}
			return NewEvent(func() { require.Equal(t, expectedPollCount, pollCounts[index]) })
		}
		runner.ScheduleLookup(pollForever)
		runner.ScheduleLookup(pollThrice)
	}
	for range taskCount {
		require.NoError(t, (<-events)())
	}
}
