package host

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A goroutine cannot show that its process runs: its timer can fire tens of milliseconds late, and a
// collection, the heap's lock or a lack of processors can stop it. The socket holder therefore sends the
// stall notices, in a state that the runtime takes for one long system call. See journal/decisions/118.

// stallSchedule is written by ScheduleStallNotices. Its times are nanoseconds of CLOCK_MONOTONIC.
var stallSchedule struct {
	startAt, endAt, interval int64
	// isFollowed is set from the wake-up of the holder until it has found the schedule expired.
	isFollowed atomic.Bool
}

var clockOrigin, monotonicOrigin = time.Now(), readMonotonicClock()

// ScheduleStallNotices replaces the previous schedule. From startAt, and for duration, one byte per interval goes to each
// socket of HoldUntilExit whose other end has sent a byte. A duration of 0 sends none. One goroutine at a time may call it.
func ScheduleStallNotices(startAt time.Time, interval, duration time.Duration) {
	if duration == 0 {
		atomic.StoreInt64(&stallSchedule.endAt, 0)
		return
	}
	start := monotonicOrigin + int64(startAt.Sub(clockOrigin))
	atomic.StoreInt64(&stallSchedule.interval, int64(interval))
	atomic.StoreInt64(&stallSchedule.startAt, start)
	atomic.StoreInt64(&stallSchedule.endAt, start+int64(duration))
	if channel := holderChannel.Load(); channel != nil && stallSchedule.isFollowed.CompareAndSwap(false, true) {
		if unix.Sendmsg(int(channel.Fd()), []byte{0}, nil, nil, unix.MSG_DONTWAIT) != nil {
			stallSchedule.isFollowed.Store(false)
		}
	}
}

// The runtime keeps these two functions available to other packages; see go.dev/issue/67401.
//
//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// followStallSchedule returns true once the holder has an event, and false once the schedule has expired.
//
// It runs without a processor. So it and its callees must not allocate, write a pointer, grow the stack or call the race detector.
//
//go:nosplit
//go:norace
func (h *socketHolder) followStallSchedule() (hasEvent bool) {
	enterBlockingSyscall()
	for !hasEvent {
		now := readMonotonicClock()
		if now >= loadWord(&stallSchedule.endAt) {
			break
		}
		delay := loadWord(&stallSchedule.startAt) - now
		if delay <= 0 {
			h.sendStallNotices()
			delay = loadWord(&stallSchedule.interval)
		}
		hasEvent = waitUntilReadable(h.epoll, delay)
	}
	exitSyscall()
	return hasEvent
}

//go:nosplit
//go:norace
func (h *socketHolder) sendStallNotices() {
	var notice byte
	for _, descriptor := range h.subscribers {
		// A failure equals the loss of the notice.
		_, _, _ = syscall.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor), uintptr(unsafe.Pointer(&notice)), 1, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	}
}

// timespec is that of the kernel, whose fields have the size of an int on every architecture.
type timespec struct{ seconds, nanoseconds int }

//go:nosplit
//go:norace
func waitUntilReadable(descriptor int, timeoutNanoseconds int64) bool {
	request := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}
	timeout := timespec{int(timeoutNanoseconds / 1e9), int(timeoutNanoseconds % 1e9)}
	_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return request.Revents != 0
}

//go:nosplit
//go:norace
func readMonotonicClock() int64 {
	var now timespec
	_, _, _ = syscall.RawSyscall6(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&now)), 0, 0, 0, 0)
	return int64(now.seconds)*1e9 + int64(now.nanoseconds)
}

// loadWord replaces atomic.LoadInt64, which calls the race detector. A stale value adds or omits one notice.
//
//go:nosplit
//go:norace
//go:noinline
func loadWord(word *int64) int64 {
	return *word
}
