package reactor

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// collectionYieldInterval bounds how long a waiting worker keeps its processor from the goroutines that it has woken.
const collectionYieldInterval = time.Millisecond

// writeBarrier is enabled while the garbage collector marks. The runtime keeps it available to other packages; see go.dev/issue/67401.
//
//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	enabled bool
	_       [3]byte
	_       uint64
}

// waitWithProcessor waits in a raw system call, during which the runtime cannot take the thread's processor.
func (r *reactor) waitWithProcessor(w *worker) {
	if readClock()-w.yieldedAt > collectionYieldInterval {
		r.yieldProcessor(w)
	}
	events := w.events.events[:]
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(r.poller.descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(collectionYieldInterval.Milliseconds()), 0, 0)
	w.events.count = max(int(count), 0)
}
