package unfair

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// A lost wake-up leaves every goroutine blocked, which fails the bubble.
func TestMutexExcludesAndLosesNoWakeUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const goroutineCount, lockCount = 8, 300
		var mutex Mutex
		var goroutines sync.WaitGroup
		total := 0
		for seed := range uint64(goroutineCount) {
			goroutines.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range lockCount {
					mutex.Lock()
					before := total
					if random.IntN(8) == 0 {
						runtime.Gosched()
					}
					total = before + 1
					mutex.Unlock()
				}
			})
		}
		goroutines.Wait()
		require.Equal(t, goroutineCount*lockCount, total)
	})
}

func TestOneUnlockWakesAllWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 20
		var mutex Mutex
		var servedCount atomic.Int64
		mutex.Lock()
		for range waiterCount {
			go func() {
				mutex.Lock()
				defer mutex.Unlock()
				servedCount.Add(1)
			}()
		}
		synctest.Wait()
		require.Zero(t, servedCount.Load())
		require.False(t, mutex.TryLock())
		mutex.Unlock()
		synctest.Wait()
		require.EqualValues(t, waiterCount, servedCount.Load())
		require.True(t, mutex.TryLock())
	})
}

func TestUnlockOfAnUnlockedMutexPanics(t *testing.T) {
	require.Panics(t, new(Mutex).Unlock)
}
