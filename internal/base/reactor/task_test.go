package reactor

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A lost wake-up leaves a task suspended, and the test times out.
func TestEveryWakeIsFollowedByARun(t *testing.T) {
	const taskCount, wakerCount, wakeCount = 100, 3, 200
	var goroutines sync.WaitGroup
	var overlapCount atomic.Int64
	for seed := range uint64(taskCount) {
		var sentCount, activeCount atomic.Int64
		random := rand.New(rand.NewPCG(seed, 0))
		task := NewTask(Priority(seed%2), func(task *Task) {
			for ; sentCount.Load() < wakerCount*wakeCount; task.Suspend() {
				overlapCount.Add(activeCount.Add(1) - 1)
				if random.IntN(4) == 0 {
					task.Detach()
					runtime.Gosched()
				}
				activeCount.Add(-1)
			}
		})
		goroutines.Go(task.Run)
		for range wakerCount {
			goroutines.Go(func() {
				for range wakeCount {
					sentCount.Add(1)
					task.Wake()
					runtime.Gosched()
				}
			})
		}
	}
	goroutines.Wait()
	require.Zero(t, overlapCount.Load())
}

func TestBlockedTasksDoNotStopTheOthers(t *testing.T) {
	for name, callsDetach := range map[string]bool{"after Detach": true, "through the watchdog": false} {
		t.Run(name, func(t *testing.T) {
			const taskCount = 5
			var allBlocked, tasks sync.WaitGroup
			var finishedCount atomic.Int64
			allBlocked.Add(taskCount)
			for range taskCount {
				tasks.Go(NewTask(Normal, func(task *Task) {
					if callsDetach {
						task.Detach()
					}
					allBlocked.Done()
					allBlocked.Wait()
					finishedCount.Add(1)
				}).Run)
			}
			tasks.Wait()
			require.EqualValues(t, taskCount, finishedCount.Load())
		})
	}
}

func hasWorker(task *Task) bool {
	task.reactor.mutex.Lock()
	defer task.reactor.mutex.Unlock()
	return !task.isDetached
}

func TestLongTaskIsDetachedFromTheStart(t *testing.T) {
	hadWorker := true
	NewTask(Urgent, func(task *Task) {
		for range 4 {
			time.Sleep(2 * longRunDuration)
			task.Wake()
			task.Suspend()
		}
		hadWorker = hasWorker(task)
	}).Run()
	require.False(t, hadWorker)
}

func TestBusyTaskDoesNotStarveTheOtherPriority(t *testing.T) {
	for _, priorities := range [][2]Priority{{Urgent, Normal}, {Normal, Urgent}} {
		var hasRun atomic.Bool
		other := NewTask(priorities[1], func(*Task) { hasRun.Store(true) })
		NewTask(priorities[0], func(task *Task) {
			for other.Wake(); !hasRun.Load(); task.Suspend() {
				task.Wake()
			}
		}).Run()
		require.True(t, hasRun.Load())
	}
}

func TestCompletionIgnoresOtherWakeUps(t *testing.T) {
	var isComplete atomic.Bool
	wasComplete := false
	NewTask(Normal, func(task *Task) {
		var completion Completion
		completion.Start(task)
		go func() {
			for range 100 {
				task.Wake()
				runtime.Gosched()
			}
			isComplete.Store(true)
			completion.Complete()
		}()
		completion.Wait()
		wasComplete = isComplete.Load()
	}).Run()
	require.True(t, wasComplete)
}

func TestAlarmWakesItsTaskAtTheLastTimeSet(t *testing.T) {
	delays, waits := []time.Duration{-time.Second, 0, 300 * time.Microsecond, 3 * stallTimeout}, []time.Duration{}
	NewTask(Urgent, func(task *Task) {
		alarm := NewAlarm(task)
		defer alarm.Close()
		for _, delay := range delays {
			startedAt := readClock()
			alarm.SetDelay(time.Hour)
			alarm.SetDelay(delay)
			task.Suspend()
			waits = append(waits, readClock()-startedAt)
		}
	}).Run()
	for index, delay := range delays {
		require.GreaterOrEqual(t, waits[index], delay)
	}
}

// With few processors workers only park, and with more they also block.
func TestMain(m *testing.M) {
	if err := flag.Set("test.cpu", "1,8"); err != nil {
		panic(err)
	}
	m.Run()
}
