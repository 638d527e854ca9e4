package transport

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"strings"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/network/pki"
)

// maxUnidentifiedConnections bounds the connections that have passed no identity check.
const maxUnidentifiedConnections = 256

// peerListener bounds what unidentified clients can hold on the peer port, and adds TLS.
type peerListener struct {
	net.Listener
	// identity is nil in an insecure cluster.
	identity  *pki.Identity
	admission pki.AdmissionLimit
}

type acceptedConnectionKey struct{}

func (l *peerListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	shortenRetransmissions(socket)
	accepted := l.admission.AdmitConnection(socket, maxUnidentifiedConnections)
	if l.identity == nil {
		return accepted, nil
	}
	lifetime, endLifetime := context.WithCancel(context.Background())
	accepted.OnClose = endLifetime
	return tls.Server(accepted, l.identity.CloseWhenUntrusted(l.identity.NewPeerPortConfig(), accepted, lifetime.Done())), nil
}

func addConnectionToContext(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, acceptedConnectionKey{}, getSocket(connection))
}

func getAcceptedConnection(ctx context.Context) *pki.LimitedConnection {
	return ctx.Value(acceptedConnectionKey{}).(*pki.LimitedConnection)
}

// markIdentified lifts the limits from the connection of a request's context.
func markIdentified(ctx context.Context) {
	accepted := getAcceptedConnection(ctx)
	accepted.FinishHandshake()
	accepted.MarkAuthenticated()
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
