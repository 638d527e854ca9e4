package clientport

import (
	"bufio"
	"io"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/server/admission"
)

const (
	// InputBufferBytes is the size of Connection.Input.
	InputBufferBytes = 8 << 10
	// lingerTimeout bounds how long unread input is discarded before a close.
	lingerTimeout = 2 * time.Second
)

// The states of a Connection. A shutdown ends only a new or idle one, so a request that has begun gets its response.
const (
	stateNew int32 = iota
	stateIdle
	stateActive
	stateEnded
)

// Connection is an admitted connection. Its reads and writes are plaintext.
type Connection struct {
	net.Conn
	// Input buffers the reads of Conn.
	Input  *bufio.Reader
	Client *admission.Client
	Task   *reactor.Task
	// ID counts the connections of the port.
	ID         uint64
	AcceptedAt time.Time

	port   *Port
	state  atomic.Int32
	socket socket
	// secured is unused unless the port has TLS.
	secured         tlsSocket
	isAuthenticated atomic.Bool
	// reservedRate is nil until the first anonymous request.
	reservedRate *rate.Limiter
	// pacedCount counts the calls of YieldPeriodically.
	pacedCount uint
}

// WaitForRequest states that no request is in progress, and returns nil once another has begun within timeout.
// After the start of a shutdown it returns net.ErrClosed, except for the first request.
func (c *Connection) WaitForRequest(timeout time.Duration) error {
	// The deadline precedes the state, so it never replaces that of endIfInState.
	_ = c.SetReadDeadline(time.Now().Add(timeout)) // The read reports a closed connection.
	c.state.CompareAndSwap(stateActive, stateIdle)
	state := c.state.Load()
	if state == stateEnded || state == stateIdle && c.port.shutdownContext.Err() != nil {
		return net.ErrClosed
	}
	_, err := c.Input.Peek(1)
	if !c.state.CompareAndSwap(state, stateActive) {
		return net.ErrClosed
	}
	return err
}

// endIfInState makes WaitForRequest, or the handshake, fail at once.
func (c *Connection) endIfInState(state int32) {
	if c.state.CompareAndSwap(state, stateEnded) {
		_ = c.SetReadDeadline(time.Now()) // It fails only on a closed connection.
	}
}

// SetReadDeadline implements net.Conn, without the detour through TLS.
func (c *Connection) SetReadDeadline(deadline time.Time) error {
	return c.socket.SetReadDeadline(deadline)
}

// SetWriteDeadline implements net.Conn, without the detour through TLS.
func (c *Connection) SetWriteDeadline(deadline time.Time) error {
	return c.socket.SetWriteDeadline(deadline)
}

// Share lets the task block, and other goroutines read, until EndSharing.
func (c *Connection) Share() {
	c.Task.Detach()
	c.socket.SetReader(nil)
}

// EndSharing states that only the task reads from now on. No read may be in progress.
func (c *Connection) EndSharing() {
	c.socket.SetReader(c.Task)
}

// IsPeerClosed reports whether the client has closed at least its sending side.
func (c *Connection) IsPeerClosed() bool {
	return c.socket.isPeerClosed.Load()
}

// LimitUnsentBytes bounds what the kernel queues for a client that does not read.
func (c *Connection) LimitUnsentBytes(sizeBytes int) {
	_ = c.socket.LimitUnsentBytes(sizeBytes) // A failure costs memory of the kernel only.
}

// DiscardInput reads until the client closes. Closing a socket with unread
// input resets it, and the client can then lose the last response.
func (c *Connection) DiscardInput() {
	discardInput(c.Conn)
}

// discardInput ignores errors, because the connection is closed next in any case.
func discardInput(connection net.Conn) {
	_ = connection.SetDeadline(time.Now().Add(lingerTimeout))
	if halfCloser, canHalfClose := connection.(interface{ CloseWrite() error }); canHalfClose {
		_ = halfCloser.CloseWrite()
	}
	_, _ = io.Copy(io.Discard, connection)
}

// Close does not wait for a client that has stopped reading. It may be repeated.
func (c *Connection) Close() error {
	if c.secured.tls == nil {
		return c.socket.Close()
	}
	// If the client has left, the alert would cost more than the rest of the close, and thousands of clients can leave at once.
	if !c.IsPeerClosed() {
		c.sendCloseAlert()
	}
	return c.secured.Close()
}

// Abort closes the connection without a TLS alert, which would wait for the client to read.
func (c *Connection) Abort() {
	_ = c.socket.Close()
}
