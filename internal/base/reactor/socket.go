package reactor

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// A task detaches once it has read maxAttachedBytes without a wait, or to write more than that.
	maxAttachedBytes = 128 << 10
	// maxTransferBytes bounds a raw system call, during which the runtime cannot stop the thread.
	maxTransferBytes = 256 << 10
)

// Socket is a net.Conn on which a task can wait without blocking its worker. Until
// Register succeeds, it detaches its task and passes each call to the wrapped connection.
type Socket struct {
	net.Conn
	// registration is zero until Register succeeds.
	registration registration
	onPeerClose  func(isReset bool)

	// lifetime is read-locked during each use of the descriptor.
	lifetime     sync.RWMutex
	isClosed     bool
	isPeerClosed atomic.Bool
	input        direction
	output       direction
	// unwaitedBytes were read since the last wait. input.mutex guards it.
	unwaitedBytes int
}

type registration struct {
	poller     *poller
	descriptor int
	id         int32
}

type eventHandler interface {
	handleEvent(pollEvent)
}

type pollEvent struct {
	isReadable, isWritable, isPeerClosed, isReset bool
}

// direction is the state of the reads or of the writes.
type direction struct {
	// mutex is held during a call.
	mutex sync.Mutex
	task  atomic.Pointer[Task]
	// isBlocked is set before each system call, and cleared by any event after which another may have a different result.
	isBlocked atomic.Bool
	// signal wakes a caller that cannot suspend.
	signal   chan struct{}
	deadline deadline
}

// NewSocket takes ownership of connection.
func NewSocket(connection net.Conn) *Socket {
	s := &Socket{Conn: connection}
	s.input.signal, s.input.deadline.wake = make(chan struct{}, 1), s.wakeReader
	s.output.signal, s.output.deadline.wake = make(chan struct{}, 1), s.wakeWriter
	return s
}

// Register moves a TCP connection from the runtime's poller to that of the workers, and clears its deadlines. Only Close
// may overlap it. onPeerClose, unless nil, is called once when the peer has closed at least its sending side;
// it must neither block nor close a socket. A failure, as on systems other than Linux, costs that call and speed.
func (s *Socket) Register(onPeerClose func(isReset bool)) {
	connection, isTCP := s.Conn.(*net.TCPConn)
	s.lifetime.Lock()
	defer s.lifetime.Unlock()
	if !isTCP || s.isClosed || getReactor().poller == nil {
		return
	}
	s.onPeerClose = onPeerClose
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { s.registration, _ = getReactor().poller.addSocket(s, descriptor) })
	}
	if s.isRegistered() {
		_ = connection.Close() // The duplicate keeps the connection open.
	}
}

func (s *Socket) isRegistered() bool {
	return s.registration.poller != nil
}

// SetReader states that only task calls Read from now on, or any goroutine if task is nil. No Read may be in progress.
func (s *Socket) SetReader(task *Task) {
	s.input.task.Store(task)
}

// SetWriter names the task to detach before a Write blocks. Any goroutine may still call Write.
func (s *Socket) SetWriter(task *Task) {
	s.output.task.Store(task)
}

func (s *Socket) handleEvent(event pollEvent) {
	if event.isPeerClosed && !s.isPeerClosed.Swap(true) && s.onPeerClose != nil {
		s.onPeerClose(event.isReset)
	}
	if event.isReadable || event.isPeerClosed {
		s.wakeReader()
	}
	if event.isWritable || event.isPeerClosed {
		s.wakeWriter()
	}
}

func (s *Socket) wakeReader() {
	if !s.input.isBlocked.Swap(false) {
		return
	}
	if task := s.input.task.Load(); task != nil {
		task.Wake()
	} else {
		s.input.sendSignal()
	}
}

func (s *Socket) wakeWriter() {
	if s.output.isBlocked.Swap(false) {
		s.output.sendSignal()
	}
}

func (d *direction) sendSignal() {
	select {
	case d.signal <- struct{}{}:
	default:
	}
}

// waitUntilUnblocked suspends task, or blocks if that is nil.
func (d *direction) waitUntilUnblocked(task *Task) {
	for d.isBlocked.Load() {
		if d.deadline.armTimer(); task != nil {
			task.Suspend()
		} else {
			<-d.signal
		}
	}
}

// Read implements net.Conn. A short read has emptied the socket, so a task's next Read waits without a system call.
func (s *Socket) Read(buffer []byte) (int, error) {
	task := s.input.task.Load()
	if !s.isRegistered() {
		task.Detach()
		return s.Conn.Read(buffer)
	}
	if len(buffer) == 0 {
		return 0, nil
	}
	s.input.mutex.Lock()
	defer s.input.mutex.Unlock()
	for mayWait := task != nil; ; mayWait = true {
		if mayWait && s.input.isBlocked.Load() {
			s.input.waitUntilUnblocked(task)
			s.unwaitedBytes = 0
		}
		count, err := s.transferBytes(&s.input, "read", receiveBytes, buffer)
		if errors.Is(err, errWouldBlock) {
			continue
		}
		// The end of the input has no event of its own if it arrived with the last bytes.
		if count == 0 || count == min(len(buffer), maxTransferBytes) || s.isPeerClosed.Load() {
			s.input.isBlocked.Store(false)
		}
		if s.unwaitedBytes += count; s.unwaitedBytes > maxAttachedBytes {
			s.unwaitedBytes = 0
			task.Detach()
		}
		if count == 0 && err == nil {
			err = io.EOF
		}
		return count, err
	}
}

// Write implements net.Conn.
func (s *Socket) Write(data []byte) (sentBytes int, err error) {
	task := s.output.task.Load()
	if !s.isRegistered() || len(data) > maxAttachedBytes {
		task.Detach()
	}
	if !s.isRegistered() {
		return s.Conn.Write(data)
	}
	s.output.mutex.Lock()
	defer s.output.mutex.Unlock()
	defer s.output.isBlocked.Store(false)
	for sentBytes < len(data) {
		count, err := s.transferBytes(&s.output, "write", sendBytes, data[sentBytes:])
		if sentBytes += count; errors.Is(err, errWouldBlock) {
			task.Detach()
			s.output.waitUntilUnblocked(nil)
		} else if err != nil {
			return sentBytes, err
		}
	}
	return sentBytes, nil
}

var errWouldBlock = errors.New("socket is not ready")

// transferBytes makes one system call. Its other errors are those of package net.
func (s *Socket) transferBytes(d *direction, operation string, transfer func(int, []byte) (int, syscall.Errno), buffer []byte) (int, error) {
	s.lifetime.RLock()
	defer s.lifetime.RUnlock()
	d.isBlocked.Store(true)
	var cause error
	if s.isClosed {
		cause = net.ErrClosed
	} else if d.deadline.isExceeded() {
		cause = os.ErrDeadlineExceeded
	} else if count, errno := transfer(s.registration.descriptor, buffer[:min(len(buffer), maxTransferBytes)]); errno == 0 {
		return count, nil
	} else if errno == syscall.EAGAIN {
		return 0, errWouldBlock
	} else {
		cause = os.NewSyscallError(operation, errno)
	}
	return 0, &net.OpError{Op: operation, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: cause}
}

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(expiresAt time.Time) error {
	return errors.Join(s.SetReadDeadline(expiresAt), s.SetWriteDeadline(expiresAt))
}

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(expiresAt time.Time) error {
	if !s.isRegistered() {
		return s.Conn.SetReadDeadline(expiresAt)
	}
	s.input.setDeadline(expiresAt)
	return nil
}

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(expiresAt time.Time) error {
	if !s.isRegistered() {
		return s.Conn.SetWriteDeadline(expiresAt)
	}
	s.output.setDeadline(expiresAt)
	return nil
}

func (d *direction) setDeadline(expiresAt time.Time) {
	if d.deadline.setTime(expiresAt); d.isBlocked.Load() {
		d.deadline.armTimer()
	}
}

// useDescriptor does nothing if the wrapped connection has no descriptor.
func (s *Socket) useDescriptor(use func(descriptor int) error) (err error) {
	if s.isRegistered() {
		s.lifetime.RLock()
		defer s.lifetime.RUnlock()
		if s.isClosed {
			return net.ErrClosed
		}
		return use(s.registration.descriptor)
	}
	connection, hasDescriptor := s.Conn.(syscall.Conn)
	if !hasDescriptor {
		return nil
	}
	raw, controlErr := connection.SyscallConn()
	if controlErr == nil {
		controlErr = raw.Control(func(descriptor uintptr) { err = use(int(descriptor)) })
	}
	return errors.Join(controlErr, err)
}

// CloseWrite closes the sending side.
func (s *Socket) CloseWrite() error {
	return s.useDescriptor(func(descriptor int) error { return syscall.Shutdown(descriptor, syscall.SHUT_WR) })
}

// DiscardAtClose makes Close reset the connection and drop the unsent bytes.
func (s *Socket) DiscardAtClose() error {
	return s.useDescriptor(func(descriptor int) error {
		return syscall.SetsockoptLinger(descriptor, syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
	})
}

// Close implements net.Conn.
func (s *Socket) Close() error {
	s.lifetime.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.lifetime.Unlock()
	if !s.isRegistered() {
		return s.Conn.Close()
	}
	if wasClosed {
		return net.ErrClosed
	}
	s.input.deadline.stopTimer()
	s.output.deadline.stopTimer()
	s.wakeReader()
	s.wakeWriter()
	return s.registration.poller.removeDescriptor(s.registration)
}
