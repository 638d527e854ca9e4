package host

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// MapHeap gives the Go heap sizeBytes of free memory in huge pages, so that later allocations cause no page faults.
func MapHeap(sizeBytes int64) {
	var group sync.WaitGroup
	slots := make(chan struct{}, runtime.GOMAXPROCS(0))
	reserveHeap(sizeBytes, func(piece []byte) bool {
		_ = unix.Madvise(piece, unix.MADV_HUGEPAGE) // A failure costs CPU time only.
		slots <- struct{}{}
		group.Go(func() {
			clear(piece)
			<-slots
		})
		return true
	})
	group.Wait()
}
