package host

import (
	"math"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// startMemoryHolder starts a process that shares this one's address space, and only waits for its end.
//
// Linux would close the client sockets of a killed node after it has freed the memory, which takes up to 0.2 s per GiB.
// With a second user of that memory it closes them first. A failure costs only that delay. See journal/decisions/123.
var startMemoryHolder = sync.OnceFunc(func() {
	var pipe [2]int
	// The socket holder has shown that close_range is available.
	if !CanHoldUntilExit() || unix.Pipe2(pipe[:], unix.O_CLOEXEC) != nil {
		return
	}
	// The writing end stays open until this process ends.
	defer func() { _ = unix.Close(pipe[0]) }()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// The child inherits the mask. It must never run a signal handler of the runtime.
	var previous unix.Sigset_t
	if unix.PthreadSigmask(unix.SIG_SETMASK, &unix.Sigset_t{Val: [16]uint64{math.MaxUint64}}, &previous) == nil {
		cloneMemoryHolder(pipe[0], &memoryHolderName[0])
		_ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil) // The same call has just succeeded.
	}
})

var memoryHolderName = []byte("ledgerkv-memory\x00")

// cloneMemoryHolder returns in the parent only. The child uses no stack and writes no memory.
// It closes every descriptor but pipe, which is positive, and exits at the end of pipe's input.
func cloneMemoryHolder(pipe int, name *byte)
