package reactor

import (
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// interruptID is that of the event that belongs to no handler.
const interruptID = 0

// poller is an edge-triggered epoll instance. Calls that cannot block are raw system calls,
// which the runtime does not track.
type poller struct {
	descriptor int
	// interrupt is an eventfd in the instance.
	interrupt int
	// outer is an instance that holds this one as a one-shot event. Only outer is in the
	// runtime's poller, so an event wakes none of the runtime's threads unless a worker is parked.
	outer syscall.RawConn

	mutex sync.RWMutex
	// handlers is not keyed by descriptor, since an event can follow the reuse of one.
	handlers map[int32]eventHandler
	lastID   int32
}

// eventBuffer holds the events that one worker has not dispatched yet.
type eventBuffer struct {
	events [64]unix.EpollEvent
	count  int
}

func (b *eventBuffer) isEmpty() bool {
	return b.count == 0
}

// openPoller returns nil if the process can open no more descriptors.
func openPoller() *poller {
	descriptor, innerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	outer, outerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	interrupt, interruptErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if errors.Join(innerErr, outerErr, interruptErr, unix.SetNonblock(outer, true),
		unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, interrupt, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: interruptID}),
		unix.EpollCtl(outer, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLONESHOT}),
	) != nil {
		_, _, _ = unix.Close(descriptor), unix.Close(outer), unix.Close(interrupt)
		return nil
	}
	p := &poller{descriptor: descriptor, interrupt: interrupt, handlers: map[int32]eventHandler{}}
	p.outer, _ = os.NewFile(uintptr(outer), "epoll").SyscallConn() // It fails for a nil file only.
	return p
}

// waitForEvents blocks the thread. A longer timeout would prolong a pause of the runtime that misses the call; see journal/decisions/77.
func (p *poller) waitForEvents(buffer *eventBuffer, timeout time.Duration) {
	count, _ := unix.EpollWait(p.descriptor, buffer.events[:], int(timeout.Milliseconds())) // An interruption equals a timeout.
	buffer.count = max(count, 0)
}

// interruptWait ends one call of waitForEvents. Each write is an event, so nothing reads the counter.
func (p *poller) interruptWait() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.interrupt), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// parkUntilReady parks the goroutine until there may be events.
func (p *poller) parkUntilReady() {
	isArmed := false
	// The descriptors are never closed, so no call fails.
	_ = p.outer.Read(func(outer uintptr) bool {
		events := [1]unix.EpollEvent{{Events: unix.EPOLLIN | unix.EPOLLONESHOT}}
		if !isArmed {
			isArmed, _ = true, unix.EpollCtl(int(outer), unix.EPOLL_CTL_MOD, p.descriptor, &events[0])
		}
		return pollEvents(int(outer), events[:]) > 0
	})
}

func pollEvents(descriptor int, events []unix.EpollEvent) int {
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return max(int(count), 0)
}

func (p *poller) readEvents(buffer *eventBuffer) {
	buffer.count = pollEvents(p.descriptor, buffer.events[:])
}

// dispatchEvents empties buffer. After a full one it reads more, so that thousands of clients do not hide a peer's event.
func (p *poller) dispatchEvents(buffer *eventBuffer) (wasInterrupted bool) {
	for {
		events := buffer.events[:buffer.count]
		wasInterrupted = wasInterrupted || slices.ContainsFunc(events, func(event unix.EpollEvent) bool { return event.Fd == interruptID })
		p.notifyHandlers(events)
		if buffer.count = 0; len(events) < len(buffer.events) {
			return wasInterrupted
		}
		p.readEvents(buffer)
	}
}

func (p *poller) notifyHandlers(events []unix.EpollEvent) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for _, event := range events {
		if handler := p.handlers[event.Fd]; handler != nil {
			handler.handleEvent(pollEvent{
				isReadable:   event.Events&unix.EPOLLIN != 0,
				isWritable:   event.Events&unix.EPOLLOUT != 0,
				isPeerClosed: event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0,
				isReset:      event.Events&unix.EPOLLERR != 0,
			})
		}
	}
}

// addSocket returns a duplicate of descriptor, whose events go to socket until removeDescriptor.
func (p *poller) addSocket(socket *Socket, descriptor uintptr) (registration, error) {
	duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return registration{}, err
	}
	return p.addDescriptor(socket, duplicate)
}

func (p *poller) addTimer(alarm *Alarm) (registration, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return registration{}, err
	}
	return p.addDescriptor(alarm, descriptor)
}

// setTimer also clears the timer's last expiration, so nothing reads it.
func setTimer(descriptor int, delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// addDescriptor takes ownership of descriptor.
func (p *poller) addDescriptor(handler eventHandler, descriptor int) (registration, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for isUsed := true; isUsed; isUsed = p.handlers[p.lastID] != nil {
		p.lastID = max(p.lastID+1, 1)
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: p.lastID}
	if err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event); err != nil {
		return registration{}, errors.Join(err, unix.Close(descriptor))
	}
	p.handlers[p.lastID] = handler
	return registration{poller: p, descriptor: descriptor, id: p.lastID}, nil
}

// removeDescriptor closes the descriptor. The kernel then ends the registration.
func (p *poller) removeDescriptor(removed registration) error {
	p.mutex.Lock()
	delete(p.handlers, removed.id)
	p.mutex.Unlock()
	return unix.Close(removed.descriptor)
}
