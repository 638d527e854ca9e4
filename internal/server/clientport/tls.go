package clientport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"time"

	"hubbard.example/ledgerkv/internal/network/pki"
)

// closeTimeout bounds sending the alert that ends a TLS connection.
const closeTimeout = 100 * time.Millisecond

// TLSLimits bounds the work of clients that have not authenticated.
type TLSLimits struct {
	HandshakeTimeout time.Duration
	// HandshakeCount handshakes compute at once.
	HandshakeCount int
	// Beyond UnauthenticatedCount connections without an authenticated request, the oldest is closed.
	UnauthenticatedCount int
}

// DefaultTLSLimits leaves half of a node's eight processors to commits while a failed node's clients reconnect
// (journal/decisions/22-tls.md), and lets all 4,000 terminals, with a standby each, connect to one node at once.
var DefaultTLSLimits = TLSLimits{HandshakeTimeout: 10 * time.Second, HandshakeCount: 4, UnauthenticatedCount: 8192}

func newTLSConfig(identity *pki.Identity) *tls.Config {
	config := identity.NewClientPortConfig()
	config.NextProtos = []string{"http/1.1", "http/1.0"}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := pki.CheckClientHello(hello); err != nil {
			return nil, err
		}
		return nil, hello.Conn.(*tlsSocket).acquireSlot(hello.Context())
	}
	return config
}

// tlsSocket is the connection below TLS.
type tlsSocket struct {
	*socket
	connection *Connection
	tls        *tls.Conn
	// limited wraps socket. It counts the connection until it authenticates, and its bytes until isEstablished.
	limited       *pki.LimitedConnection
	isEstablished bool
	holdsSlot     bool
}

func (c *Connection) addTLS() {
	// Under a low open-file limit, unauthenticated connections would reach the node's limit before their own.
	options := &c.port.options
	maxCount := min(options.TLSLimits.UnauthenticatedCount, options.Admission.GetLimits().ConnectionCount/2)
	c.secured = tlsSocket{socket: &c.socket, connection: c, limited: c.port.unauthenticated.AdmitConnection(&c.socket, maxCount)}
	c.secured.tls = tls.Server(&c.secured, c.port.tlsConfig)
	c.Conn = c.secured.tls
}

// acquireSlot fails if the client has closed its sending side, since it cannot finish the handshake.
func (s *tlsSocket) acquireSlot(ctx context.Context) error {
	s.connection.Task.Detach()
	if err := s.connection.port.handshakes.acquireSlot(ctx); err != nil {
		return err
	}
	s.holdsSlot = true
	if s.isPeerClosed.Load() {
		return net.ErrClosed
	}
	return nil
}

func (s *tlsSocket) releaseSlot() {
	if s.holdsSlot {
		s.holdsSlot = false
		s.connection.port.handshakes.releaseSlot()
	}
}

func (s *tlsSocket) Read(buffer []byte) (int, error) {
	if s.isEstablished {
		return s.socket.Read(buffer)
	}
	return s.limited.Read(buffer)
}

func (s *tlsSocket) Write(buffer []byte) (int, error) {
	s.releaseSlot()
	return s.socket.Write(buffer)
}

func (s *tlsSocket) Close() error {
	return s.limited.Close()
}

// completeHandshake does nothing without TLS.
func (c *Connection) completeHandshake() error {
	if c.secured.tls == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.Client.Context, c.port.options.TLSLimits.HandshakeTimeout)
	defer cancel()
	err := c.secured.tls.HandshakeContext(ctx)
	c.secured.releaseSlot()
	c.secured.isEstablished = err == nil
	if header, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext && header.Conn != nil {
		c.port.options.RefusePlaintext(&c.socket)
		discardInput(&c.socket)
	}
	return err
}

func (c *Connection) sendCloseAlert() {
	timer := time.AfterFunc(closeTimeout, func() { _ = c.secured.Close() })
	defer timer.Stop()
	_ = c.secured.tls.Close() // The alert is optional, since HTTP delimits each message.
}

// GetPeerCertificates returns the chain that the client presented, which is not verified. It is empty without TLS.
func (c *Connection) GetPeerCertificates() []*x509.Certificate {
	if c.secured.tls == nil {
		return nil
	}
	return c.secured.tls.ConnectionState().PeerCertificates
}

// MarkAuthenticated keeps the connection from being closed in favour of a newer one, and takes it out of the anonymous share.
func (c *Connection) MarkAuthenticated() {
	if c.secured.tls != nil && !c.isAuthenticated.Load() {
		c.isAuthenticated.Store(true)
		c.secured.limited.MarkAuthenticated()
	}
}
