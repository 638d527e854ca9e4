package pki

import (
	"container/list"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
)

// maxHandshakeBytes holds a long certificate chain. crypto/tls alone would buffer 256 KiB.
const maxHandshakeBytes = 32 << 10

// From largeHandshakeBytes on, a connection counts once for each weightUnitBytes, since crypto/tls retains several copies of them.
const (
	largeHandshakeBytes = 8 << 10
	weightUnitBytes     = 2 << 10
)

var errHandshakeTooLarge = fmt.Errorf("handshake exceeds the limit of %d bytes", maxHandshakeBytes)

// AdmissionLimit bounds the connections of a port that have not authenticated. It
// closes the oldest to admit another, so idle ones cannot exclude a real client.
type AdmissionLimit struct {
	mutex   sync.Mutex
	sockets list.List // of *admittedSocket, oldest first
	// weight is the sum over sockets.
	weight int
}

// admittedSocket counts as weight connections. The weight is 0 once it has left the list.
type admittedSocket struct {
	socket net.Conn
	weight int
}

func (l *AdmissionLimit) removeLocked(element *list.Element) net.Conn {
	admitted := l.sockets.Remove(element).(*admittedSocket)
	l.weight, admitted.weight = l.weight-admitted.weight, 0
	return admitted.socket
}

// setWeight closes the oldest connections until the sum is at most maxCount, or one is left.
func (l *AdmissionLimit) setWeight(element *list.Element, weight, maxCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if admitted := element.Value.(*admittedSocket); admitted.weight > 0 {
		l.weight, admitted.weight = l.weight+weight-admitted.weight, weight
		l.evictLocked(maxCount)
	}
}

func (l *AdmissionLimit) evictLocked(maxCount int) {
	for l.weight > maxCount && l.sockets.Len() > 1 {
		_ = l.removeLocked(l.sockets.Front()).Close() // Its owner sees the next read fail.
	}
}

// AdmitConnection leaves at most maxCount such connections, socket included.
func (l *AdmissionLimit) AdmitConnection(socket net.Conn, maxCount int) *LimitedConnection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	connection := &LimitedConnection{Conn: socket, limit: l, maxCount: maxCount}
	connection.element.Store(l.sockets.PushBack(&admittedSocket{socket, 1}))
	l.weight++
	l.evictLocked(maxCount)
	return connection
}

// LimitedConnection fails once it has read maxHandshakeBytes, unless FinishHandshake was called.
type LimitedConnection struct {
	net.Conn
	limit    *AdmissionLimit
	maxCount int
	// element is nil once the connection no longer counts toward the limit.
	element     atomic.Pointer[list.Element]
	readBytes   int
	isUnlimited atomic.Bool
	// OnClose, unless nil, is called by every Close. It is set before the connection is used.
	OnClose func()
	// socketMutex orders ReplaceSocket and Close.
	socketMutex sync.Mutex
}

// ReplaceSocket sets Conn, for the only goroutine that reads and writes. Any goroutine may call Close meanwhile.
func (c *LimitedConnection) ReplaceSocket(socket net.Conn) {
	c.socketMutex.Lock()
	defer c.socketMutex.Unlock()
	c.Conn = socket
}

// FinishHandshake removes the limit on bytes.
func (c *LimitedConnection) FinishHandshake() {
	c.isUnlimited.Store(true)
}

// AllowLargeInput removes the limit on bytes from a connection that has not authenticated, which then counts weight times.
func (c *LimitedConnection) AllowLargeInput(weight int) {
	c.isUnlimited.Store(true)
	if element := c.element.Load(); element != nil {
		c.limit.setWeight(element, weight, c.maxCount)
	}
}

// MarkAuthenticated exempts the connection from its AdmissionLimit.
func (c *LimitedConnection) MarkAuthenticated() {
	c.releaseSlot()
}

func (c *LimitedConnection) releaseSlot() {
	if element := c.element.Swap(nil); element != nil {
		c.limit.mutex.Lock()
		defer c.limit.mutex.Unlock()
		c.limit.removeLocked(element)
	}
}

func (c *LimitedConnection) Read(buffer []byte) (int, error) {
	if c.isUnlimited.Load() {
		return c.Conn.Read(buffer)
	}
	if c.readBytes >= maxHandshakeBytes {
		return 0, errHandshakeTooLarge
	}
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), maxHandshakeBytes-c.readBytes)])
	c.readBytes += byteCount
	if element := c.element.Load(); element != nil && c.readBytes >= largeHandshakeBytes {
		c.limit.setWeight(element, c.readBytes/weightUnitBytes, c.maxCount)
	}
	return byteCount, err
}

// CloseWrite lets a server deliver a refusal before it closes with input unread.
func (c *LimitedConnection) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return nil
}

// Close also frees the connection's slot in its AdmissionLimit.
func (c *LimitedConnection) Close() error {
	c.releaseSlot()
	if c.OnClose != nil {
		c.OnClose()
	}
	c.socketMutex.Lock()
	socket := c.Conn
	c.socketMutex.Unlock()
	return socket.Close()
}
