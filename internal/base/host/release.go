package host

import (
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	watchInterval = 2 * time.Second
	// A process that allocates less than this per watchInterval is idle.
	idleAllocationBytes = 256 << 10
	minGarbageBytes     = 2 << 20
	// releasePassCount passes also empty every sync.Pool, and free what the
	// replica drops a few seconds after the load ends.
	releasePassCount = 5
)

// memoryReleaser returns free memory to the operating system. The runtime would
// take minutes, and keep room for the heap to triple.
type memoryReleaser struct {
	allocatedBytes, allocatedBytesAtRelease uint64
	remainingPassCount                      int
}

func (r *memoryReleaser) releaseIfIdle() {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	allocatedBytes := samples[0].Value.Uint64()
	// The busy mode, and with it the prefaulter, can outlast the last pass.
	hadPrefaultedPages := r.isIdle(allocatedBytes) && allocatePrefaultedPages()
	if r.isReleaseDue(allocatedBytes, samples[1].Value.Uint64()) || hadPrefaultedPages {
		debug.FreeOSMemory()
	}
}

func (r *memoryReleaser) isIdle(allocatedBytes uint64) bool {
	return allocatedBytes-r.allocatedBytes < idleAllocationBytes
}

// isReleaseDue keeps the cost of collections in proportion to the garbage.
func (r *memoryReleaser) isReleaseDue(allocatedBytes, liveBytes uint64) bool {
	isIdle := r.isIdle(allocatedBytes)
	r.allocatedBytes = allocatedBytes
	if !isIdle {
		return false
	}
	if allocatedBytes-r.allocatedBytesAtRelease >= max(minGarbageBytes, liveBytes/4) {
		r.allocatedBytesAtRelease, r.remainingPassCount = allocatedBytes, releasePassCount
	}
	if r.remainingPassCount == 0 {
		return false
	}
	r.remainingPassCount--
	// The passes between the first and the last would find nothing new.
	return r.remainingPassCount%2 == 0
}
