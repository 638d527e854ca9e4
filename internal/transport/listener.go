package transport

import (
	"container/list"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/pki"
)

// maxUnidentifiedConnections bounds the connections that have passed no identity
// check. The oldest is closed to admit another, so idle ones cannot exclude a peer.
const maxUnidentifiedConnections = 256

// peerListener bounds what strangers can hold on the peer port, and adds TLS.
type peerListener struct {
	net.Listener
	// tlsConfig is nil in an insecure cluster.
	tlsConfig *tls.Config

	mutex        sync.Mutex
	unidentified list.List
}

// acceptedConnection is the socket of an inbound connection.
type acceptedConnection struct {
	pki.LimitedConnection
	listener *peerListener
	element  *list.Element
}

type acceptedConnectionKey struct{}

func (l *peerListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	accepted := &acceptedConnection{LimitedConnection: pki.LimitedConnection{Conn: socket}, listener: l}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.unidentified.Len() >= maxUnidentifiedConnections {
		l.unidentified.Remove(l.unidentified.Front()).(net.Conn).Close()
	}
	accepted.element = l.unidentified.PushBack(socket)
	if l.tlsConfig == nil {
		return accepted, nil
	}
	return tls.Server(accepted, l.tlsConfig), nil
}

func (c *acceptedConnection) stopTracking() {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.listener.unidentified.Remove(c.element)
}

func (c *acceptedConnection) Close() error {
	c.stopTracking()
	return c.Conn.Close()
}

// CloseWrite lets http.Server deliver a refusal before it closes with input unread.
func (c *acceptedConnection) CloseWrite() error {
	if socket, ok := c.Conn.(*net.TCPConn); ok {
		return socket.CloseWrite()
	}
	return nil
}

func addConnectionToContext(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, acceptedConnectionKey{}, getSocket(connection))
}

// markIdentified lifts the limits from the connection of a request's context.
func markIdentified(ctx context.Context) {
	accepted := ctx.Value(acceptedConnectionKey{}).(*acceptedConnection)
	accepted.RemoveLimit()
	accepted.stopTracking()
}

// getSocket returns the connection below TLS, if there is any.
func getSocket(connection net.Conn) net.Conn {
	if secured, ok := connection.(interface{ NetConn() net.Conn }); ok {
		return secured.NetConn()
	}
	return connection
}

// serverLog rate-limits the messages of http.Server, which logs every failed handshake.
type serverLog struct {
	logger  *slog.Logger
	limiter rate.Sometimes
}

func (l *serverLog) Write(message []byte) (int, error) {
	// A dialer that is interrupted or probes a stall closes its connection early.
	if text := strings.TrimSpace(string(message)); !strings.HasSuffix(text, io.EOF.Error()) {
		l.limiter.Do(func() { l.logger.Warn("a connection to the peer port failed", "error", text) })
	}
	return len(message), nil
}
