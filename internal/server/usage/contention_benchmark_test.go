package usage

import (
	"crypto/sha256"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hubbard.example/ledgerkv/internal/base/reactor"
)

// BenchmarkRecordFromTasks saturates the reactor with connections whose requests each compute for about 10 µs and record three keys.
// It reports how late a sleeping goroutine runs meanwhile. Run it on fewer cores than GOMAXPROCS, so that the kernel preempts the locks' holders.
func BenchmarkRecordFromTasks(b *testing.B) {
	const taskCount, sleepDuration = 800, time.Millisecond
	tracker, content, now := NewTracker(), make([]byte, 16<<10), time.Now()
	var startedCount atomic.Int64
	var tasks sync.WaitGroup
	baseCount := runtime.NumGoroutine() + taskCount
	tasks.Add(taskCount)
	for range taskCount {
		reactor.NewTask(reactor.Normal, func(task *reactor.Task) {
			defer tasks.Done()
			for number := startedCount.Add(1); number <= int64(b.N); number = startedCount.Add(1) {
				key := sha256.Sum256(content[number%1024:])
				for offset := range 3 {
					tracker.RecordKey(now, key[offset:], Counts{Requests: 1, Bytes: 150})
				}
				task.Wake()
				task.Suspend()
			}
		}).Wake()
	}
	var delays []time.Duration
	workerTotal := 0
	for len(delays) == 0 || startedCount.Load() < int64(b.N) {
		dueAt := time.Now().Add(sleepDuration)
		time.Sleep(sleepDuration)
		delays, workerTotal = append(delays, time.Since(dueAt)), workerTotal+runtime.NumGoroutine()-baseCount
	}
	tasks.Wait()
	slices.Sort(delays)
	b.ReportMetric(float64(delays[len(delays)*9/10].Microseconds()), "p90-delay-µs")
	b.ReportMetric(float64(workerTotal)/float64(len(delays)), "workers")
}
