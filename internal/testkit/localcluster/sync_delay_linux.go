package localcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A seccomp filter makes each fsync and fdatasync of a node wait until this process lets it continue.
// That works with any binary and any file system, and needs no privilege.

// syscallNotice and syscallResponse are struct seccomp_notif and struct seccomp_notif_resp of linux/seccomp.h.
type (
	syscallNotice struct {
		id uint64
		_  [72]byte
	}
	syscallResponse struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// CheckSyncInterception returns errors.ErrUnsupported if Options.InterceptsSyncs cannot work on this system.
var CheckSyncInterception = sync.OnceValue(func() error {
	result := make(chan error)
	go func() {
		// The thread keeps its filter, so it must end with the goroutine.
		runtime.LockOSThread()
		listener, err := interceptSyncs(new(atomic.Int64))
		if err == nil {
			err = listener.Close()
		}
		result <- err
	}()
	return <-result
})

// interceptSyncs delays, by the nanoseconds in delay, the syncs of the calling thread and of the
// processes that it starts. The caller closes the result once those have exited.
func interceptSyncs(delay *atomic.Int64) (io.Closer, error) {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // The number of the system call.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 1},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return nil, fmt.Errorf("set no_new_privs: %w: %w", errors.ErrUnsupported, err)
	}
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})))
	if errno != 0 {
		return nil, fmt.Errorf("install a seccomp filter: %w: %w", errors.ErrUnsupported, errno)
	}
	nonblockErr := unix.SetNonblock(int(descriptor), true)
	listener := os.NewFile(descriptor, "seccomp listener")
	raw, err := listener.SyscallConn()
	if err := errors.Join(nonblockErr, err); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	go serveNotices(raw, delay)
	return listener, nil
}

// serveNotices returns when listener is closed.
func serveNotices(listener syscall.RawConn, delay *atomic.Int64) {
	_ = listener.Read(func(descriptor uintptr) bool {
		// The request for a notice blocks even on a nonblocking descriptor.
		for hasPendingNotice(descriptor) {
			var notice syscallNotice
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, descriptor, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&notice))); errno != 0 {
				continue
			}
			if duration := time.Duration(delay.Load()); duration > 0 {
				time.AfterFunc(duration, func() { continueSyscall(listener, notice.id) })
			} else {
				continueSyscall(listener, notice.id)
			}
		}
		return false
	})
}

func hasPendingNotice(descriptor uintptr) bool {
	for {
		events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
		// The listener reports POLLERR if a signal interrupts its lock.
		if _, err := unix.Poll(events, 0); !errors.Is(err, unix.EINTR) && events[0].Revents&unix.POLLERR == 0 {
			return events[0].Revents&unix.POLLIN != 0
		}
	}
}

// continueSyscall has no effect if the caller has exited, or if a signal has made it repeat the call.
func continueSyscall(listener syscall.RawConn, noticeID uint64) {
	_ = listener.Control(func(descriptor uintptr) {
		response := syscallResponse{id: noticeID, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		for errno := unix.EINTR; errno == unix.EINTR; {
			_, _, errno = unix.Syscall(unix.SYS_IOCTL, descriptor, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response)))
		}
	})
}
