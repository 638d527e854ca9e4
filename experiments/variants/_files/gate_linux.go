package reactor

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// gateID is that of the event which states that the gate has events.
const gateID = -1

// gate is an epoll instance within the poller's. While it is closed, its events wake no thread, and wait until an active
// worker polls it. Opening it reports the events that have arrived meanwhile, so none is lost.
type gate struct {
	descriptor, pollerDescriptor int
	// shouldBeClosed is the last decision of the reactor, and isClosed the state in the kernel. mutex orders the changes of the latter.
	shouldBeClosed, isClosed atomic.Bool
	mutex                    sync.Mutex
}

func (g *gate) addToPoller(pollerDescriptor int) (err error) {
	g.pollerDescriptor = pollerDescriptor
	if g.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	return unix.EpollCtl(pollerDescriptor, unix.EPOLL_CTL_ADD, g.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: gateID})
}

// applyDecision passes shouldBeClosed to the kernel. It never waits: a caller that holds the mutex checks again after releasing it.
func (g *gate) applyDecision() {
	for g.shouldBeClosed.Load() != g.isClosed.Load() && g.mutex.TryLock() {
		isClosed := g.shouldBeClosed.Load()
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: gateID}
		if isClosed {
			event.Events = unix.EPOLLET
		}
		// The descriptors are never closed, and the call allocates nothing, so it cannot fail.
		_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(g.pollerDescriptor), unix.EPOLL_CTL_MOD, uintptr(g.descriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
		g.isClosed.Store(isClosed)
		g.mutex.Unlock()
	}
}

// dispatchGateEvents empties the gate, and uses buffer meanwhile.
func (p *poller) dispatchGateEvents(buffer *eventBuffer) {
	for count := len(buffer.events); count == len(buffer.events); {
		count = pollEvents(p.gate.descriptor, buffer.events[:])
		p.notifyHandlers(buffer.events[:count])
	}
}

// decideGateLocked closes the gate while a worker is active, which polls it after each turn through the queues.
func (r *reactor) decideGateLocked() {
	gate := &r.poller.gate
	wasClosed := gate.shouldBeClosed.Load()
	// Without a blocked worker, no event wakes a thread anyway.
	if isClosed := len(r.activeWorkers) > 0 && (wasClosed || r.blockedCount > 0); isClosed != wasClosed {
		gate.shouldBeClosed.Store(isClosed)
	}
}

// pollClosedGateLocked releases the mutex meanwhile.
func (r *reactor) pollClosedGateLocked(w *worker) {
	if r.poller != nil && r.poller.gate.isClosed.Load() {
		r.unlockMutex()
		r.poller.dispatchGateEvents(&w.events)
		r.lockMutex()
	}
}

func isGateEvent(event unix.EpollEvent) bool {
	return event.Fd == gateID
}

// selectGatedInstance recognizes a client's socket by its onPeerClose.
func (p *poller) selectGatedInstance(handler eventHandler) int {
	if socket, isSocket := handler.(*Socket); isSocket && socket.onPeerClose != nil {
		return p.gate.descriptor
	}
	return p.descriptor
}
