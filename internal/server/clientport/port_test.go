package clientport

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/config"
)

const testTimeout = 30 * time.Second

var discardLogger = slog.New(slog.DiscardHandler)

func computeTestLimits(t *testing.T) admission.Limits {
	limits, err := admission.ComputeLimits(3<<29, 65_536, 8)
	require.NoError(t, err)
	return limits
}

func loadIdentity(t *testing.T) *pki.Identity {
	directory := t.TempDir()
	require.NoError(t, provision.WriteCluster(directory, provision.ClusterOptions{Name: "test", Members: []config.Member{{ID: 1, PeerAddress: "localhost:1", ClientAddress: "localhost:2"}}}))
	nodeConfig, err := config.Load(config.GetConfigPath(directory, 1))
	require.NoError(t, err)
	identity, _, err := nodeConfig.LoadSecurity(discardLogger)
	require.NoError(t, err)
	return identity
}

// startPort returns a port with one handshake slot. identity may be nil.
func startPort(t *testing.T, identity *pki.Identity, serveConnection func(*Connection)) (_ *Port, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	port := New(Options{
		Admission: admission.NewController(computeTestLimits(t), func() int { return 0 }), Logger: discardLogger, ServeConnection: serveConnection,
		Identity: identity, TLSLimits: TLSLimits{HandshakeTimeout: time.Hour, HandshakeCount: 1, UnauthenticatedCount: 50},
	})
	serveResult := make(chan error, 1)
	go func() { serveResult <- port.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, shutDownPort(port))
		require.NoError(t, <-serveResult)
	})
	return port, listener.Addr().String()
}

func shutDownPort(port *Port) error {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	return port.Shutdown(ctx)
}

func dialPort(t *testing.T, address string) *net.TCPConn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	return connection.(*net.TCPConn)
}

// echoLines takes each line for a request.
func echoLines(connection *Connection) {
	for connection.WaitForRequest(time.Hour) == nil {
		line, _ := connection.Input.ReadBytes('\n')
		_, _ = connection.Write(line)
	}
}

func sendText(t *testing.T, connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

func requireRemainingOutput(t *testing.T, connection net.Conn, expected, message string) {
	t.Helper()
	output, err := io.ReadAll(connection)
	require.NoError(t, err, message)
	require.Equal(t, expected, string(output), message)
}

func (p *Port) countConnections(state int32) (count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for connection := range p.connections {
		if connection.state.Load() == state {
			count++
		}
	}
	return count
}

func TestShutdownEndsEachConnectionAfterItsRequest(t *testing.T) {
	t.Parallel()
	port, address := startPort(t, nil, echoLines)
	idle, active, silent := dialPort(t, address), dialPort(t, address), dialPort(t, address)
	sendText(t, idle, "first\n")
	sendText(t, active, "sec")
	_, err := io.ReadFull(idle, make([]byte, len("first\n")))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return port.countConnections(stateIdle) == 1 && port.countConnections(stateActive) == 1 && port.countConnections(stateNew) == 1
	}, testTimeout, time.Millisecond)

	shutdownResult := make(chan error, 1)
	go func() { shutdownResult <- shutDownPort(port) }()
	requireRemainingOutput(t, idle, "", "the idle connection must end")
	requireRemainingOutput(t, silent, "", "the connection without a request must end")
	require.Empty(t, shutdownResult, "the shutdown must wait for the active connection")
	sendText(t, active, "ond\n")
	requireRemainingOutput(t, active, "second\n", "the shutdown must wait for the active connection")
	require.NoError(t, <-shutdownResult)
}

// failingListener returns its errors in order.
type failingListener struct {
	net.Listener
	errs []error
}

func (l *failingListener) Accept() (net.Conn, error) {
	err := l.errs[0]
	l.errs = l.errs[1:]
	return nil, err
}

func TestAcceptRetriesWithoutDescriptors(t *testing.T) {
	t.Parallel()
	listener := &failingListener{errs: []error{os.NewSyscallError("accept", syscall.EMFILE), net.ErrClosed}}
	_, err := New(Options{Logger: discardLogger}).acceptWithRetries(listener)
	require.ErrorIs(t, err, net.ErrClosed)
}
