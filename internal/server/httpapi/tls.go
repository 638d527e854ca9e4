package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/service"
)

const (
	handshakeTimeout = 10 * time.Second
	// closeTimeout bounds sending the alert that ends a TLS connection.
	closeTimeout = 100 * time.Millisecond
	// maxConcurrentHandshakes leaves half of a node's eight processors to commits while
	// a failed node's clients reconnect. See journal/decisions/22-tls.md.
	maxConcurrentHandshakes = 4
	// maxUnauthenticatedConnections lets all 4,000 terminals, with a standby each, connect to one node at once.
	maxUnauthenticatedConnections = 8192
)

// tlsListener adds TLS. Each handshake runs in its connection's task, detached.
type tlsListener struct {
	net.Listener
	identity *pki.Identity
	config   *tls.Config
	timeout  time.Duration
	// handshakes limits concurrent key exchanges and signatures. A slot is held
	// from a complete ClientHello to the response, never while waiting for a client.
	handshakes handshakeQueue

	admission               pki.AdmissionLimit
	maxUnauthenticatedCount int
}

// NewTLSListener returns a listener for Server.Serve whose clients can present certificates.
func NewTLSListener(listener net.Listener, identity *pki.Identity) net.Listener {
	l := &tlsListener{
		Listener: listener, identity: identity, config: identity.NewClientPortConfig(), timeout: handshakeTimeout,
		handshakes:              handshakeQueue{freeSlotCount: maxConcurrentHandshakes, overloadDelay: handshakeOverloadDelay},
		maxUnauthenticatedCount: maxUnauthenticatedConnections,
	}
	l.config.NextProtos = []string{"http/1.1", "http/1.0"}
	l.config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*handshakeSocket).acquireSlot(hello.Context())
	}
	return l
}

func (l *tlsListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket := &handshakeSocket{LimitedConnection: l.admission.AdmitConnection(accepted, l.maxUnauthenticatedCount), listener: l}
	return &tlsConnection{Conn: tls.Server(socket, l.config), socket: socket}, nil
}

// handshakeSocket is the connection below TLS.
type handshakeSocket struct {
	*pki.LimitedConnection
	listener  *tlsListener
	holdsSlot bool
}

// acquireSlot fails if the client has closed its sending side, since it cannot finish the handshake.
func (s *handshakeSocket) acquireSlot(ctx context.Context) error {
	getSocket(s.Conn).task.Detach()
	if err := s.listener.handshakes.acquireSlot(ctx); err != nil {
		return err
	}
	s.holdsSlot = true
	if getSocket(s.Conn).isPeerClosed.Load() {
		return net.ErrClosed
	}
	return nil
}

func (s *handshakeSocket) releaseSlot() {
	if s.holdsSlot {
		s.holdsSlot = false
		s.listener.handshakes.releaseSlot()
	}
}

func (s *handshakeSocket) Write(buffer []byte) (int, error) {
	s.releaseSlot()
	return s.Conn.Write(buffer)
}

// tlsConnection is a client's connection, with what its certificate proves.
type tlsConnection struct {
	*tls.Conn
	socket *handshakeSocket

	// certificate is nil until a request has used it.
	certificate *clientCertificate
}

// Handshake is called by fasthttp before the first request.
func (c *tlsConnection) Handshake() error {
	ctx, cancel := context.WithTimeout(getClient(c).Context, c.socket.listener.timeout)
	defer cancel()
	err := c.HandshakeContext(ctx)
	c.socket.releaseSlot()
	if err == nil {
		c.socket.FinishHandshake()
		return nil
	}
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil {
		var body encoder
		body.writeError(service.NewError(service.CodeInvalidRequest, "this port requires TLS; use an https:// URL").SetPart(service.PartHTTP), false)
		_, _ = fmt.Fprintf(header.Conn, "HTTP/1.1 400 Bad Request\r\nContent-Type: application/json\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", len(body.Buf), body.Buf)
		discardInput(c.socket.Conn)
	}
	return errors.Join(err, c.socket.Close())
}

func (c *tlsConnection) Read(buffer []byte) (int, error) {
	return getSocket(c).headers.readInput(c.Conn, buffer)
}

// Close does not wait for a client that has stopped reading.
func (c *tlsConnection) Close() error {
	if getSocket(c).isPeerClosed.Load() {
		// The alert would cost more than the rest of the close, and thousands of clients can leave at once.
		_ = c.socket.Close()
		return nil
	}
	timer := time.AfterFunc(closeTimeout, func() { _ = c.socket.Close() })
	defer timer.Stop()
	_ = c.Conn.Close() // The alert is optional, since HTTP delimits each message.
	return nil
}

// markAuthenticated keeps the connection from being closed in favour of a newer one.
func (e *exchange) markAuthenticated() {
	if connection, isTLS := e.Conn().(*tlsConnection); isTLS {
		connection.socket.MarkAuthenticated()
	}
}
