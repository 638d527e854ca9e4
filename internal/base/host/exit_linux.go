package host

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// Linux closes a dead process's sockets only after its last thread has freed
// the memory, which takes about 0.2 ms per MiB. Any other thread exits at once,
// and closes the descriptors that it alone holds. So one thread, the holder, has
// a descriptor table of its own. journal/decisions/20-failover.md has the figures.

// maxHeldSockets bounds the holder's table. A node needs one socket per peer.
const maxHeldSockets = 256

// holderChannel passes descriptors to the holder. It is nil if there is none.
var holderChannel atomic.Pointer[os.File]

// holderEpoll belongs to the holder.
var holderEpoll *os.File

// startSocketHolder must precede every lock and listener, since the holder keeps
// a copy of each open descriptor. A failure costs only failover time.
func startSocketHolder() {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return
	}
	defer func() { _ = unix.Close(pair[1]) }() // The holder has its own copy.
	// This also creates the descriptors of the runtime's poller, which every thread needs.
	channel := os.NewFile(uintptr(pair[0]), "socket holder")
	started := make(chan error)
	go runSocketHolder(pair[1], started)
	if <-started != nil {
		_ = channel.Close()
		return
	}
	holderChannel.Store(channel)
}

// runSocketHolder sends one result to started. The holder never returns.
func runSocketHolder(channel int, started chan<- error) {
	runtime.LockOSThread()
	if unix.Gettid() == unix.Getpid() {
		// /proc/self/fd lists the main thread's table. While this goroutine occupies that thread, the next one gets another.
		defer runtime.UnlockOSThread()
		result := make(chan error)
		go runSocketHolder(channel, result)
		started <- <-result
		return
	}
	holder := socketHolder{channel: channel}
	events, err := holder.openPrivateEpoll()
	if started <- err; err == nil {
		// The holder waits in the runtime's poller. In Go 1.26, a stop-the-world pause can miss a thread that
		// enters a blocking system call, and then lasts until the next timer, or 60 s. See journal/decisions/77.
		_ = events.Read(holder.handleEvents)
	}
}

// socketHolder keeps each socket that arrives on channel until its connection
// ends. Its descriptors are valid only on the holder's thread.
type socketHolder struct {
	channel, epoll int
	heldCount      int
	// subscribers are the held sockets that receive stall notices.
	subscribers []int
}

func (h *socketHolder) openPrivateEpoll() (_ syscall.RawConn, err error) {
	// The range is empty. Container sandboxes allow this call, but not unshare.
	if err := unix.CloseRange(math.MaxUint32, math.MaxUint32, unix.CLOSE_RANGE_UNSHARE); err != nil {
		return nil, err
	}
	if h.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	if err := errors.Join(unix.SetNonblock(h.epoll, true), h.watchDescriptor(h.channel, unix.EPOLLIN)); err != nil {
		return nil, err
	}
	// The global keeps the finalizer from closing the same number in the table of another thread.
	holderEpoll = os.NewFile(uintptr(h.epoll), "socket holder events")
	return holderEpoll.SyscallConn()
}

func (h *socketHolder) watchDescriptor(descriptor int, events uint32) error {
	return unix.EpollCtl(h.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

// handleEvents returns false once no event is pending and no stall notice is scheduled.
func (h *socketHolder) handleEvents(uintptr) bool {
	var events [1]unix.EpollEvent
	for {
		count, err := unix.EpollWait(h.epoll, events[:], 0)
		switch descriptor := int(events[0].Fd); {
		case errors.Is(err, unix.EINTR):
		case count < 1:
			if !h.followStallSchedule() {
				stallSchedule.isFollowed.Store(false)
				return false
			}
		case descriptor == h.channel:
			h.acceptSockets()
		case events[0].Events == unix.EPOLLIN:
			_, _ = unix.Read(descriptor, make([]byte, 1))
			_ = unix.EpollCtl(h.epoll, unix.EPOLL_CTL_MOD, descriptor, &unix.EpollEvent{Events: unix.EPOLLRDHUP, Fd: int32(descriptor)})
			h.subscribers = append(h.subscribers, descriptor)
		default:
			h.subscribers = slices.DeleteFunc(h.subscribers, func(subscriber int) bool { return subscriber == descriptor })
			// Closing does not end the registration while the sender has its own descriptor.
			_ = unix.EpollCtl(h.epoll, unix.EPOLL_CTL_DEL, descriptor, nil)
			_ = unix.Close(descriptor)
			h.heldCount--
		}
	}
}

func (h *socketHolder) acceptSockets() {
	for _, descriptor := range receiveDescriptors(h.channel) {
		if h.heldCount < maxHeldSockets && h.watchDescriptor(descriptor, unix.EPOLLIN|unix.EPOLLRDHUP) == nil {
			h.heldCount++
		} else {
			_ = unix.Close(descriptor)
		}
	}
}

// receiveDescriptors returns nil if no message is waiting.
func receiveDescriptors(channel int) []int {
	const descriptorBytes = 4
	control := make([]byte, unix.CmsgSpace(descriptorBytes))
	_, controlBytes, _, _, err := unix.Recvmsg(channel, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return nil
	}
	messages, _ := unix.ParseSocketControlMessage(control[:controlBytes])
	if len(messages) == 0 {
		return nil
	}
	descriptors, _ := unix.ParseUnixRights(&messages[0])
	return descriptors
}

// CanHoldUntilExit reports whether HoldUntilExit is available in this process.
func CanHoldUntilExit() bool {
	return holderChannel.Load() != nil
}

// HoldUntilExit keeps socket open until the other end closes it or this process
// ends. The other end then learns of a crash within about a millisecond, whatever
// the size of the process. The caller must close its own descriptor.
func HoldUntilExit(socket net.Conn) error {
	channel := holderChannel.Load()
	source, isSocket := socket.(syscall.Conn)
	if channel == nil || !isSocket {
		return fmt.Errorf("hold a connection of type %T: %w", socket, errors.ErrUnsupported)
	}
	raw, err := source.SyscallConn()
	if err != nil {
		return err
	}
	var sendErr error
	err = raw.Control(func(descriptor uintptr) {
		sendErr = unix.Sendmsg(int(channel.Fd()), []byte{0}, unix.UnixRights(int(descriptor)), nil, unix.MSG_DONTWAIT)
	})
	return errors.Join(err, sendErr)
}
