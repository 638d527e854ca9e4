package host

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	maxHugePageHeapBytes = 1 << 30
	// The runtime clears a whole allocation if any part was used before, so
	// small pieces keep nearly all of the range untouched.
	reservationBytes = 4 << 20
)

// adviseHugePages backs the start of the Go heap with transparent huge pages.
// They cut page faults and TLB misses, and they speed up failover: the kernel
// closes a killed process's sockets only after it has freed its pages.
//
// The runtime offers no option for this, but it never unmaps heap and reuses the
// lowest addresses first. So the advice is given on allocations that are freed unused.
func adviseHugePages(heapBudgetBytes int64) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	reservations := make([][]byte, min(heapBudgetBytes, maxHugePageHeapBytes)/reservationBytes)
	for index := range reservations {
		reservations[index] = make([]byte, reservationBytes)
		if unix.Madvise(reservations[index], unix.MADV_HUGEPAGE) != nil {
			break
		}
	}
	clear(reservations)
	runtime.GC()
}

// allowHugePages overrides the advice and the system's setting for later page faults.
func allowHugePages(isAllowed bool) {
	var disable uintptr
	if !isAllowed {
		disable = 1
	}
	_ = unix.Prctl(unix.PR_SET_THP_DISABLE, disable, 0, 0, 0) // A failure costs memory only.
}
