package host

import (
	"runtime"
	"runtime/metrics"
	"sync"

	"golang.org/x/sys/unix"
)

// MapHeap fills the Go heap up to the collector's goal with garbage in huge pages, so that later allocations cause no page faults.
// The collector must be on, and starts by itself. After a forced collection, the runtime would return those pages to the system.
func MapHeap() {
	var group sync.WaitGroup
	startCount := readCollectionCount()
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for readCollectionCount() == startCount {
				piece := make([]byte, reservationBytes)
				_ = unix.Madvise(piece, unix.MADV_HUGEPAGE) // A failure costs CPU time only.
				clear(piece)
			}
		})
	}
	group.Wait()
}

func readCollectionCount() uint64 {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
