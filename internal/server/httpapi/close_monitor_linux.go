package httpapi

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// closeMonitor reports the connections that their clients close. fasthttp does not read
// during a handler. One epoll instance that ignores data costs a request nothing, whereas
// a background read would cost each one a goroutine and two wake-ups.
type closeMonitor struct {
	*os.File
	epoll syscall.RawConn

	mutex sync.Mutex
	// sockets is not keyed by descriptor, since an event can follow the reuse of one.
	sockets map[int32]*clientSocket
	lastID  int32
}

func startCloseMonitor() (*closeMonitor, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	// The runtime polls a nonblocking file, so the monitor occupies no thread.
	err = unix.SetNonblock(descriptor, true)
	m := &closeMonitor{File: os.NewFile(uintptr(descriptor), "epoll"), sockets: map[int32]*clientSocket{}}
	if err == nil {
		m.epoll, err = m.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("poll epoll instance: %w", err), m.Close())
	}
	go func() { _ = m.epoll.Read(m.dispatchEvents) }() // It ends at Close.
	return m, nil
}

// dispatchEvents returns false, so that RawConn.Read waits for more.
func (m *closeMonitor) dispatchEvents(epoll uintptr) bool {
	var events [128]unix.EpollEvent
	for {
		count, err := unix.EpollWait(int(epoll), events[:], 0)
		if count <= 0 && !errors.Is(err, unix.EINTR) {
			return false
		}
		m.mutex.Lock()
		for _, event := range events[:max(count, 0)] {
			switch socket := m.sockets[event.Fd]; {
			case socket == nil:
			case event.Events&unix.EPOLLERR != 0:
				socket.client.Cancel()
			default:
				socket.handlePeerClose()
			}
		}
		m.mutex.Unlock()
	}
}

// addSocket ignores a failure, after which the socket's requests end at their deadlines only.
func (m *closeMonitor) addSocket(socket *clientSocket) (remove func()) {
	m.mutex.Lock()
	m.lastID++
	id := m.lastID
	m.sockets[id] = socket
	m.mutex.Unlock()
	if connection, isSocket := socket.Conn.(syscall.Conn); isSocket {
		if raw, err := connection.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = m.epoll.Control(func(epoll uintptr) {
					_ = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_ADD, int(descriptor), &unix.EpollEvent{Events: unix.EPOLLRDHUP | unix.EPOLLONESHOT, Fd: id})
				})
			})
		}
	}
	// The kernel removes a closed descriptor by itself.
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.sockets, id)
	}
}
