package host

import (
	"errors"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes    = 2 << 20
	prefaultInterval = 100 * time.Millisecond
	// The runtime returns pages within the mapped range, so each pass also repeats this much of it.
	prefaultRepeatBytes = 8 * hugePageBytes
	// prefaultMarginBytes covers fragmentation, and the copies of a maximal transaction.
	prefaultMarginBytes = 64 << 20
)

// heapPrefaulter maps the pages of a busy process's heap before the allocator reaches them.
//
// Where a hypervisor supplies memory on demand, the first access to a huge page takes 8 ms. The
// loop would spend over 100 ms on those for one transaction of 4 MiB. See journal/decisions/101.
type heapPrefaulter struct {
	// start and sizeBytes describe the range that the allocator fills from its lowest address.
	start, sizeBytes uintptr
	isEnabled        atomic.Bool

	// mutex is held by the one goroutine that runs.
	mutex                                      sync.Mutex
	mappedBytes, lastTargetBytes, repeatOffset uintptr
}

var prefaulter heapPrefaulter

func (p *heapPrefaulter) setEnabled(isEnabled bool) {
	if !p.isEnabled.Swap(isEnabled) && isEnabled {
		go p.followHeap()
	}
}

func (p *heapPrefaulter) followHeap() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.isEnabled.Load() && (!limitResidentMemory() || p.mapPages() == nil) {
		time.Sleep(prefaultInterval)
	}
}

// mapPages fails before Linux 5.14.
func (p *heapPrefaulter) mapPages() error {
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	targetBytes := min(uintptr(samples[0].Value.Uint64()+samples[1].Value.Uint64())+prefaultMarginBytes, p.sizeBytes)
	// The runtime returns the pages above its goal first.
	startOffset := min(p.mappedBytes, p.lastTargetBytes)
	targetBytes -= targetBytes % hugePageBytes
	if p.lastTargetBytes = targetBytes; p.repeatOffset >= targetBytes {
		p.repeatOffset = 0
	}
	repeatOffset := p.repeatOffset
	p.repeatOffset += prefaultRepeatBytes
	return errors.Join(p.mapRange(startOffset, targetBytes), p.mapRange(repeatOffset, min(p.repeatOffset, targetBytes)))
}

func (p *heapPrefaulter) mapRange(startOffset, endOffset uintptr) error {
	// Each call holds the lock of the address space, so it covers one page.
	for offset := startOffset; offset < endOffset && p.isEnabled.Load(); offset += hugePageBytes {
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, p.start+offset, hugePageBytes, unix.MADV_POPULATE_WRITE); errno != 0 {
			return errno
		}
		p.mappedBytes = max(p.mappedBytes, offset+hugePageBytes)
	}
	return nil
}

// allocatePrefaultedPages precedes debug.FreeOSMemory, which returns only pages that the runtime has used.
func allocatePrefaultedPages() (hadPages bool) {
	if !prefaulter.mutex.TryLock() {
		return false
	}
	defer prefaulter.mutex.Unlock()
	if prefaulter.mappedBytes == 0 {
		return false
	}
	reserveHeap(int64(prefaulter.mappedBytes), func(piece []byte) bool { return getAddress(piece) < prefaulter.start+prefaulter.mappedBytes })
	prefaulter.mappedBytes = 0
	return true
}
