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
// a descriptor table of its own. journal/20-failover.md has the figures.

// maxHeldSockets bounds the holder's table. A node needs one socket per peer.
const maxHeldSockets = 256

// holderChannel passes descriptors to the holder. It is nil if there is none.
var holderChannel atomic.Pointer[os.File]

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
	go func() {
		runtime.LockOSThread()
		// The range is empty. Container sandboxes allow this call, but not unshare.
		err := unix.CloseRange(math.MaxUint32, math.MaxUint32, unix.CLOSE_RANGE_UNSHARE)
		started <- err
		if err == nil {
			holdSockets(pair[1])
		}
	}()
	if <-started != nil {
		_ = channel.Close()
		return
	}
	holderChannel.Store(channel)
}

// holdSockets runs on the holder and never returns. It keeps each socket that
// arrives on channel until the connection ends.
func holdSockets(channel int) {
	watched := []unix.PollFd{{Fd: int32(channel), Events: unix.POLLIN}}
	for {
		if _, err := unix.Poll(watched, -1); err != nil {
			continue
		}
		watched = slices.DeleteFunc(watched, func(socket unix.PollFd) bool {
			hasEnded := int(socket.Fd) != channel && socket.Revents != 0
			if hasEnded {
				_ = unix.Close(int(socket.Fd))
			}
			return hasEnded
		})
		for _, descriptor := range receiveDescriptors(channel) {
			if len(watched) > maxHeldSockets {
				_ = unix.Close(descriptor)
			} else {
				watched = append(watched, unix.PollFd{Fd: int32(descriptor), Events: unix.POLLRDHUP})
			}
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
