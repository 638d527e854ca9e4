package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/clientport"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/server/watch"
	"hubbard.example/ledgerkv/ledger"
)

const testUnauthenticatedCount = 50

// tlsFixture is a fixture with the files of plain init, and one handshake slot.
type tlsFixture struct {
	*fixture
	options       client.Options
	nodeDirectory string
}

func startTLSFixture(t testing.TB, timeout time.Duration, configure ...func(*service.Options, *testLimits)) *tlsFixture {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	require.NoError(t, provision.WriteCluster(directory, provision.ClusterOptions{Name: "test", Members: []config.Member{{ID: 1, PeerAddress: "localhost:1", ClientAddress: "localhost:2"}}}))
	nodeConfig, err := config.Load(config.GetConfigPath(directory, 1))
	require.NoError(t, err)
	identity, firstAdmin, err := nodeConfig.LoadSecurity(logger)
	require.NoError(t, err)
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)

	limits := newTestLimits(t)
	limits.transferTimeout, limits.tls = timeout, clientport.TLSLimits{HandshakeTimeout: timeout, HandshakeCount: 1, UnauthenticatedCount: testUnauthenticatedCount}
	options := service.Options{Backend: newMemoryBackend(), Principals: access.NewTable(firstAdmin)}
	for _, apply := range configure {
		apply(&options, &limits)
	}
	f := &tlsFixture{fixture: newFixture(t, options, limits, socket, identity), nodeDirectory: nodeConfig.Directory}
	f.options, err = client.LoadCredentials(provision.GetAdminDirectory(directory))
	require.NoError(t, err)
	f.options.Endpoints, f.options.TLSConfig.ServerName = []string{"https://" + f.address}, "localhost"
	go func() { _ = f.server.Serve(socket) }()
	t.Cleanup(func() { require.NoError(t, f.shutDownServer()) })
	return f
}

func requireClosed(t *testing.T, connection net.Conn) string {
	t.Helper()
	received, err := io.ReadAll(connection)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, connection.Close())
	return string(received)
}

// writeOnlyConnection sends a ClientHello, and then abandons the handshake.
type writeOnlyConnection struct{ net.Conn }

func (writeOnlyConnection) Read([]byte) (int, error) { return 0, io.EOF }

func TestStalledHandshakesHoldNoSlot(t *testing.T) {
	f := startTLSFixture(t, time.Hour)
	for range 20 {
		f.dialServer().sendText("\x16\x03\x01")
		require.Error(t, tls.Client(writeOnlyConnection{f.dialServer()}, f.options.TLSConfig).Handshake())
	}
	require.NoError(t, tls.Client(f.dialServer(), f.options.TLSConfig).Handshake())
}

func TestUnauthenticatedConnectionsEvictOnlyOneAnother(t *testing.T) {
	f := startTLSFixture(t, time.Hour)
	sendRequest := func(connection net.Conn, path string) {
		_, err := io.WriteString(connection, "GET "+path+" HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "+f.options.Token+"\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, readResponse(t, response).statusCode)
	}
	authenticated, probing := tls.Client(f.dialServer(), f.options.TLSConfig), tls.Client(f.dialServer(), f.options.TLSConfig)
	sendRequest(authenticated, "/v1/whoami")
	sendRequest(probing, "/healthz")
	for range 2 * testUnauthenticatedCount {
		f.dialServer()
	}
	requireClosed(t, probing)
	sendRequest(tls.Client(f.dialServer(), f.options.TLSConfig), "/v1/whoami")
	sendRequest(authenticated, "/v1/whoami")
	f.waitUntil(func() bool { return f.server.admission.GetConnectionCount() == testUnauthenticatedCount+1 })
}

func TestUnauthenticatedConnectionsCannotFillALowConnectionLimit(t *testing.T) {
	f := startTLSFixture(t, time.Hour, func(_ *service.Options, limits *testLimits) { limits.ConnectionCount = testUnauthenticatedCount / 2 })
	for range testUnauthenticatedCount / 2 {
		f.dialServer()
	}
	f.waitUntil(func() bool { return tls.Client(f.dialServer(), f.options.TLSConfig).Handshake() == nil })
}

func TestOversizedAndMalformedHandshakesAreClosed(t *testing.T) {
	f := startTLSFixture(t, time.Hour)
	plain := f.dialServer().sendHeader("GET /healthz")
	require.Contains(t, requireClosed(t, plain), "this port requires TLS")

	// A ClientHello that declares 65,000 bytes and never ends, and then random bytes.
	record := append([]byte{0x16, 3, 1, 0x40, 0, 1, 0, 0xfd, 0xe8}, make([]byte, 16<<10-4)...)
	for _, content := range [][]byte{bytes.Repeat(record, 3), bytes.Repeat([]byte{0x16, 3, 1, 0, 4, 9, 0, 0, 0}, 9)} {
		connection := f.dialServer()
		_, _ = connection.Write(content) // The node may close the connection first.
		requireClosed(t, connection)
	}
	f.waitUntil(func() bool { return f.server.admission.GetConnectionCount() == 0 })
	require.NoError(t, tls.Client(f.dialServer(), f.options.TLSConfig).Handshake(), "the only slot must be free")
}

func TestSlowTLSClientsAreClosed(t *testing.T) {
	f := startTLSFixture(t, time.Second)
	silent, partial, abandoned := f.dialServer(), f.dialServer().sendText("\x16\x03\x01"), f.dialServer()
	require.Error(t, tls.Client(writeOnlyConnection{abandoned}, f.options.TLSConfig).Handshake())
	connections := []net.Conn{silent, partial, abandoned}
	for _, text := range []string{"", "GET /healthz HTTP/1.1\r\n", "GET /" + strings.Repeat("x", 2*maxHeaderBytes)} {
		connection := tls.Client(f.dialServer(), f.options.TLSConfig)
		_, _ = io.WriteString(connection, text) // On a loaded machine the handshake itself can time out.
		connections = append(connections, connection)
	}
	for _, connection := range connections {
		requireClosed(t, connection)
	}
	f.waitUntil(func() bool { return f.server.admission.GetConnectionCount() == 0 })
}

func TestCertificateAuthenticatesResumedSessionsUntilItExpires(t *testing.T) {
	f := startTLSFixture(t, time.Hour)
	sendWith := func(config *tls.Config) (status int, isResumed bool) {
		request, err := http.NewRequest(http.MethodGet, f.options.Endpoints[0]+"/v1/whoami", nil)
		require.NoError(t, err)
		response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode, response.TLS.DidResume
	}
	for validity, expectedStatus := range map[time.Duration]int{time.Hour: http.StatusOK, -time.Hour: http.StatusUnauthorized} {
		pair, err := pki.CreateSelfSignedClientCertificate("clerk", validity)
		require.NoError(t, err)
		certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
		require.NoError(t, err)
		f.applyRecord(access.Record{Name: "clerk", Credentials: []access.Credential{{CertificateSHA256: access.ComputeHash(certificate.Leaf.Raw)}}})
		config := f.options.TLSConfig.Clone()
		config.Certificates, config.ClientSessionCache = []tls.Certificate{certificate}, tls.NewLRUClientSessionCache(1)
		for attemptIndex := range 2 {
			status, isResumed := sendWith(config)
			require.Equal(t, expectedStatus, status)
			require.Equal(t, attemptIndex == 1 && validity > 0, isResumed)
		}
		f.applyRecord(access.Record{Name: "clerk", Revoked: true})
		status, _ := sendWith(config)
		require.Equal(t, http.StatusUnauthorized, status)
	}
}

// idleLedger is a service.LedgerBackend for watches, in which nothing commits.
type idleLedger struct {
	service.LedgerBackend
	watch.Source
}

func (l idleLedger) StartWatcher(_ context.Context, filter watch.Filter, _ *ledger.Cursor) (*watch.Watcher, error) {
	return watch.NewHub(l, watch.DefaultLimits).AddWatcher(filter, ledger.GenesisID, ledger.GenesisID.Version)
}

func (idleLedger) WaitForVersion(_ ledger.Version, deadline time.Time) error {
	time.Sleep(time.Until(deadline))
	return cluster.ErrTimeout
}

func (idleLedger) ConfirmCurrent(time.Time) error { return nil }

func (idleLedger) IsFenced() bool { return false }

func (idleLedger) ConfirmClusterVersion(context.Context, ledger.ClusterVersion) (ledger.ClusterVersion, error) {
	return ledger.MaxClusterVersion, nil
}

func TestCertificateExpiryEndsWatchesAndStreams(t *testing.T) {
	f := startTLSFixture(t, time.Hour, func(options *service.Options, _ *testLimits) { options.Ledger = idleLedger{} })
	pair, err := pki.CreateSelfSignedClientCertificate("clerk", 2*time.Second)
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	require.NoError(t, err)
	f.applyRecord(access.Record{
		Name: "clerk", Grants: []access.Grant{{Rights: access.AllRights}},
		Credentials: []access.Credential{{CertificateSHA256: access.ComputeHash(certificate.Leaf.Raw)}},
	})
	config := f.options.TLSConfig.Clone()
	config.Certificates = []tls.Certificate{certificate}
	var connections []net.Conn
	for _, head := range []string{"GET /v1/watch HTTP/1.1", "POST /v1/transactions/stream HTTP/1.1\r\nTransfer-Encoding: chunked"} {
		connection := tls.Client(f.dialServer(), config)
		_, err := io.WriteString(connection, head+"\r\nHost: localhost\r\nConnection: close\r\n\r\n")
		require.NoError(t, err)
		connections = append(connections, connection)
	}
	for _, connection := range connections {
		// On a loaded machine the certificate can expire before the request.
		require.Regexp(t, "certificate (of this connection has expired|is valid only)", requireClosed(t, connection))
	}
}

// BenchmarkHandshake covers both ends, and one request.
func BenchmarkHandshake(b *testing.B) {
	f := startTLSFixture(b, time.Hour)
	for name, configure := range map[string]func(*tls.Config){
		"full":        func(*tls.Config) {},
		"resumed":     func(config *tls.Config) { config.ClientSessionCache = tls.NewLRUClientSessionCache(1) },
		"full-x25519": func(config *tls.Config) { config.CurvePreferences = []tls.CurveID{tls.X25519} },
	} {
		config := f.options.TLSConfig.Clone()
		configure(config)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				connection, err := tls.Dial("tcp", f.address, config)
				require.NoError(b, err)
				_, _ = io.WriteString(connection, "GET /healthz HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
				_, err = io.Copy(io.Discard, connection)
				require.NoError(b, err)
				_ = connection.Close()
			}
		})
	}
}

func (idleLedger) GetFirstLocalVersion() ledger.Version {
	return 1
}
