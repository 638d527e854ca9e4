package host

import (
	"os"
	"sync"
)

const (
	// The process may grow to this share of the machine's memory. The rest serves as page cache.
	maxBudgetShare = 0.75
	// It grows only while this share stays available, since other processes may share the machine.
	minAvailableShare = 0.125
	// Each change of the heap's limit stops all threads, so an allowance grows by multiples of allowanceStepBytes.
	allowanceStepBytes = 64 << 20
	// A cache needs this part of its size again for the free space between its allocations.
	cacheOverheadDivisor = 16
)

// machineMemory is zero if the system does not report it. totalBytes respects the limits of the process's cgroups.
type machineMemory struct {
	totalBytes, availableBytes int64
}

// CacheAllowance lets a cache on the heap, and with it the process's memory budget, grow with the need for it.
// It never shrinks. It is safe for concurrent use.
type CacheAllowance struct {
	readMemory  func() machineMemory
	raiseBudget func(addedBytes int64)

	mutex                   sync.Mutex
	budgetBytes, cacheBytes int64
}

// NewCacheAllowance takes the initial budget of the process, and the cache's part of it.
// The allowance never grows if the environment sets GOMEMLIMIT, or on a system other than Linux.
func NewCacheAllowance(budgetBytes, cacheBytes int64) *CacheAllowance {
	allowance := &CacheAllowance{readMemory: readMachineMemory, raiseBudget: raiseMemoryLimit, budgetBytes: budgetBytes, cacheBytes: cacheBytes}
	if os.Getenv("GOMEMLIMIT") != "" {
		allowance.readMemory = func() machineMemory { return machineMemory{} }
	}
	return allowance
}

// ReserveBytes returns the size that the cache may have, which is at least neededBytes if the machine has room.
func (a *CacheAllowance) ReserveBytes(neededBytes int64) (cacheBytes int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if neededBytes <= a.cacheBytes {
		return a.cacheBytes
	}
	const stepCostBytes = allowanceStepBytes + allowanceStepBytes/cacheOverheadDivisor
	memory := a.readMemory()
	freeBytes := min(int64(maxBudgetShare*float64(memory.totalBytes))-a.budgetBytes, memory.availableBytes-int64(minAvailableShare*float64(memory.totalBytes)))
	if stepCount := min((neededBytes-a.cacheBytes+allowanceStepBytes-1)/allowanceStepBytes, freeBytes/stepCostBytes); stepCount > 0 {
		a.budgetBytes, a.cacheBytes = a.budgetBytes+stepCount*stepCostBytes, a.cacheBytes+stepCount*allowanceStepBytes
		a.raiseBudget(stepCount * stepCostBytes)
	}
	return a.cacheBytes
}
