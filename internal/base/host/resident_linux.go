package host

import (
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// residentMarginBytes is what huge pages and the prefaulter can add between two samples.
const residentMarginBytes = 32 << 20

// residentLimiter keeps the anonymous resident memory within the heap's budget. The runtime's limit does not,
// because huge pages and the prefaulter make pages resident that the runtime counts as released.
type residentLimiter struct {
	mutex sync.Mutex
	// budgetBytes is 0 if the environment sets the runtime's limit.
	budgetBytes, limitBytes int64
	isNearBudget, isBusy    bool
}

var limiter residentLimiter

func limitMemory(budgetBytes int64) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.budgetBytes, limiter.limitBytes = budgetBytes, budgetBytes
	debug.SetMemoryLimit(budgetBytes)
}

// raiseMemoryLimit has no effect before limitMemory.
func raiseMemoryLimit(addedBytes int64) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if limiter.budgetBytes > 0 {
		limiter.budgetBytes, limiter.limitBytes = limiter.budgetBytes+addedBytes, limiter.limitBytes+addedBytes
		debug.SetMemoryLimit(limiter.limitBytes)
		hasRaisedBudget.Store(true)
	}
}

// addSample takes the resident memory as the kernel and the runtime count it. Near the budget, the limit excludes their difference.
func (l *residentLimiter) addSample(residentBytes, countedBytes int64) {
	marginBytes := int64(residentMarginBytes)
	if l.isNearBudget {
		marginBytes *= 2
	}
	l.isNearBudget, l.limitBytes = residentBytes > l.budgetBytes-marginBytes, l.budgetBytes
	if l.isNearBudget {
		// A much lower limit would only make the collector run continuously.
		l.limitBytes -= min(max(residentBytes-countedBytes, 0), l.budgetBytes/4) / prefaultRepeatBytes * prefaultRepeatBytes
	}
}

// limitResidentMemory reports whether more pages may be mapped in advance.
func limitResidentMemory() bool {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	residentBytes, err := readAnonymousBytes()
	if err != nil || limiter.budgetBytes == 0 {
		return !limiter.isNearBudget
	}
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	previousLimitBytes, wasNearBudget := limiter.limitBytes, limiter.isNearBudget
	limiter.addSample(residentBytes, int64(samples[0].Value.Uint64()-samples[1].Value.Uint64()))
	if limiter.limitBytes != previousLimitBytes {
		debug.SetMemoryLimit(limiter.limitBytes) // It stops all threads.
	}
	if limiter.isNearBudget != wasNearBudget {
		limiter.applyHugePagesLocked()
	}
	return !limiter.isNearBudget
}

func readAnonymousBytes() (int64, error) {
	content, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return 0, err
	}
	var totalPageCount, residentPageCount, filePageCount int64
	_, err = fmt.Sscan(string(content), &totalPageCount, &residentPageCount, &filePageCount)
	return (residentPageCount - filePageCount) * int64(os.Getpagesize()), err
}
