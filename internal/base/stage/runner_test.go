package stage

import (
	"errors"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOrderedStagesCompleteInOrder(t *testing.T) {
	const taskCount = 1000
	mailbox := NewMailbox[Event]()
	runner := StartRunner(mailbox.Post)
	defer runner.Stop()
	var completedCounts [Prefetch]int
	for index := range taskCount {
		for stage := range Prefetch {
			runner.Schedule(stage, func() Event {
				return NewEvent(func() {
					require.Equal(t, index, completedCounts[stage])
					completedCounts[stage]++
				})
			})
		}
	}
	var events []Event
	for remainingCount := taskCount * int(Prefetch); remainingCount > 0; remainingCount -= len(events) {
		<-mailbox.Signal
		events = mailbox.Drain(events)
		for _, event := range events {
			require.NoError(t, event())
		}
	}
}

func TestPrefetchTasksRunInParallel(t *testing.T) {
	events, expected := make(chan Event), errors.New("read failed")
	runner := StartRunner(func(event Event) { events <- event })
	defer runner.Stop()
	var barrier sync.WaitGroup
	barrier.Add(prefetchWorkerCount)
	for range prefetchWorkerCount {
		runner.Schedule(Prefetch, func() Event {
			barrier.Done()
			barrier.Wait()
			return ReportError(expected)
		})
	}
	for range prefetchWorkerCount {
		require.ErrorIs(t, (<-events)(), expected)
	}
}

func TestStopWaitsForRunningTaskAndDiscardsQueuedOnes(t *testing.T) {
	runner := StartRunner(func(Event) { t.Error("a nil completion was posted") })
	started, completedCount := make(chan struct{}, 2), 0
	for range 2 {
		runner.Schedule(Log, func() Event {
			started <- struct{}{}
			for !runner.isStopped.Load() {
				runtime.Gosched()
			}
			completedCount++
			return nil
		})
	}
	<-started
	runner.Stop()
	require.Equal(t, 1, completedCount)
}
