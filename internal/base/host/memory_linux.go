package host

import (
	"cmp"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// defaultHugePageHeapBytes holds the heap of the default budget. Each GiB costs an idle process 1 MB.
	defaultHugePageHeapBytes = 1536 << 20
	// A larger heap holds the filters of a large state, whose probes would miss the TLB; see journal/decisions/89.
	// Its last smallPageHeapBytes keep the rounding to huge pages within the budget.
	smallPageHeapBytes   = 1 << 30
	maxHugePageHeapBytes = 16 << 30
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
	var start, end uintptr
	reserveHeap(min(heapBudgetBytes, max(defaultHugePageHeapBytes, heapBudgetBytes-smallPageHeapBytes), maxHugePageHeapBytes), func(piece []byte) bool {
		start, end = cmp.Or(start, getAddress(piece)), max(end, getAddress(piece)+reservationBytes)
		return unix.Madvise(piece, unix.MADV_HUGEPAGE) == nil
	})
	// The budget also covers the runtime's metadata.
	prefaulter.start, prefaulter.sizeBytes = start, min(end-start, uintptr(max(heapBudgetBytes-prefaultMarginBytes, 0)))
}

// hasRaisedBudget is set once the heap may exceed what adviseHugePages has covered.
var hasRaisedBudget atomic.Bool

// AllocateForRandomReads returns a buffer that is in huge pages wherever the start of the heap is.
func AllocateForRandomReads(sizeBytes int64) []byte {
	buffer := make([]byte, sizeBytes)
	if hasRaisedBudget.Load() && sizeBytes > 0 {
		// The runtime maps its heap in aligned pieces of reservationBytes. Adjacent advised pieces become one mapping.
		start := getAddress(buffer) &^ (reservationBytes - 1)
		end := (getAddress(buffer) + uintptr(sizeBytes) + reservationBytes - 1) &^ (reservationBytes - 1)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE) // A failure costs CPU time only.
	}
	return buffer
}

// reserveHeap allocates up to sizeBytes in pieces, for as long as visit returns true, and then frees them.
func reserveHeap(sizeBytes int64, visit func(piece []byte) bool) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	reservations := make([][]byte, sizeBytes/reservationBytes)
	for index := range reservations {
		if reservations[index] = make([]byte, reservationBytes); !visit(reservations[index]) {
			break
		}
	}
	clear(reservations)
	runtime.GC()
}

func getAddress(piece []byte) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(piece)))
}

// allowHugePages overrides the advice and the system's setting for later page faults, and starts or stops the prefaulter.
func allowHugePages(isAllowed bool) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.isBusy = isAllowed
	limiter.applyHugePagesLocked()
	prefaulter.setEnabled(isAllowed)
}

func (l *residentLimiter) applyHugePagesLocked() {
	var disable uintptr
	if !l.isBusy || l.isNearBudget {
		disable = 1
	}
	_ = unix.Prctl(unix.PR_SET_THP_DISABLE, disable, 0, 0, 0) // A failure costs memory only.
}
