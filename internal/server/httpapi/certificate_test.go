package httpapi

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/testkit/tier"
)

func sendText(t *testing.T, connection net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

func readStatusCode(t *testing.T, connection net.Conn) int {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return readResponse(t, response).statusCode
}

func TestChangeOfClientAuthoritiesAppliesToOpenConnections(t *testing.T) {
	f := startTLSFixture(t, time.Hour, func(options *service.Options, _ *testLimits) { options.Ledger = idleLedger{} })
	authority, _, err := pki.NewAuthority("clients")
	require.NoError(t, err)
	pair, err := authority.IssueClientCertificate("gate", time.Hour)
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	require.NoError(t, err)
	f.applyRecord(access.Record{Name: "gate", Grants: []access.Grant{{Rights: access.AllRights}}, Credentials: []access.Credential{{CommonName: "gate"}}})
	config := f.options.TLSConfig.Clone()
	config.Certificates = []tls.Certificate{certificate}
	const writeHead = "PUT /v1/kv/key HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n"
	writer := tls.Client(f.dialServer(), config)
	sendWrite := func() int {
		sendText(t, writer, writeHead+"v")
		return readStatusCode(t, writer)
	}
	require.Equal(t, http.StatusUnauthorized, sendWrite())

	path := filepath.Join(f.nodeDirectory, pki.ClientAuthorityFileName)
	require.NoError(t, os.WriteFile(path, authority.EncodeCertificates(), 0o600))
	f.server.identity.ReloadFiles()
	require.Equal(t, http.StatusOK, sendWrite(), "after the addition of the CA")

	delayed := tls.Client(f.dialServer(), config)
	sendText(t, delayed, writeHead)
	var streams []net.Conn
	for _, head := range []string{"GET /v1/watch HTTP/1.1", "POST /v1/transactions/stream HTTP/1.1\r\nTransfer-Encoding: chunked"} {
		connection := tls.Client(f.dialServer(), config)
		sendText(t, connection, head+"\r\nHost: localhost\r\nConnection: close\r\n\r\n")
		_, err := io.ReadFull(connection, make([]byte, len("HTTP/1.1 200")))
		require.NoError(t, err)
		streams = append(streams, connection)
	}

	// A fault in the node's own files must not keep the CA trusted.
	require.NoError(t, os.Remove(filepath.Join(f.nodeDirectory, pki.NodeKeyFileName)))
	require.NoError(t, os.Remove(path))
	f.server.identity.ReloadFiles()
	require.Equal(t, http.StatusServiceUnavailable, sendWrite(), "after the removal of the CA")
	sendText(t, delayed, "v")
	require.NotEqual(t, http.StatusOK, readStatusCode(t, delayed), "a body that follows the removal of the CA")
	for _, connection := range streams {
		require.Contains(t, requireClosed(t, connection), "has expired or was removed")
	}
}

// createCertificateUntil returns a certificate with the common name gate, or a CA if issuer is nil.
func createCertificateUntil(t *testing.T, expiresAt time.Time, issuer *tls.Certificate) tls.Certificate {
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "gate"}, NotBefore: time.Now().Add(-24 * time.Hour), NotAfter: expiresAt, BasicConstraintsValid: true}
	if issuer == nil {
		template.Subject.CommonName, template.IsCA, issuer = "CA", true, &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	require.NoError(t, err)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: template}
}

func TestCertificateRefusalIsFinalOnlyAtTheMajorityTime(t *testing.T) {
	now := time.Now()
	for name, lifetime := range map[string]time.Duration{"expired certificate": -time.Hour, "expired CA": time.Hour} {
		authority := createCertificateUntil(t, now.Add(-lifetime), nil)
		for majorityTime, expectedStatus := range map[time.Time]int{now: http.StatusUnauthorized, now.Add(-2 * time.Hour): http.StatusServiceUnavailable, {}: http.StatusServiceUnavailable} {
			f := startTLSFixture(t, time.Hour, func(options *service.Options, _ *testLimits) {
				options.GetMajorityTime = func() time.Time { return majorityTime }
			})
			f.applyRecord(access.Record{Name: "gate", Credentials: []access.Credential{{CommonName: "gate"}}})
			content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Certificate[0]})
			require.NoError(t, os.WriteFile(filepath.Join(f.nodeDirectory, pki.ClientAuthorityFileName), content, 0o600))
			f.server.identity.ReloadFiles()
			config := f.options.TLSConfig.Clone()
			config.Certificates = []tls.Certificate{createCertificateUntil(t, now.Add(lifetime), &authority)}
			connection := tls.Client(f.dialServer(), config)
			sendText(t, connection, "GET /v1/whoami HTTP/1.1\r\nHost: localhost\r\n\r\n")
			require.Equal(t, expectedStatus, readStatusCode(t, connection), "%s, majority time %s", name, majorityTime)
		}
	}
}

// isolatedBackend answers only session reads once isCutOff is set.
type isolatedBackend struct {
	*memoryBackend
	isCutOff atomic.Bool
	// onSessionRead runs before a session read.
	onSessionRead func()
}

func (b *isolatedBackend) GetItems(ctx context.Context, keys [][]byte, maxBytes int, consistency service.Consistency) (transaction.Page, error) {
	if consistency.Session {
		b.onSessionRead()
	} else if b.isCutOff.Load() {
		return transaction.Page{}, cluster.ErrUnavailable
	}
	return b.memoryBackend.GetItems(ctx, keys, maxBytes, consistency)
}

func TestDelayedReadOfAnIsolatedNodeIsRefused(t *testing.T) {
	tier.SkipUnlessFull(t)
	t.Parallel()
	backend := &isolatedBackend{}
	backend.onSessionRead = func() {
		backend.isCutOff.Store(true)
		time.Sleep(5 * time.Second) // The age of the principals that docs/operations/security.md allows.
	}
	f := startTLSFixture(t, time.Hour, func(options *service.Options, _ *testLimits) {
		backend.memoryBackend = options.Backend.(*memoryBackend)
		options.Backend = backend
	})
	connection := tls.Client(f.dialServer(), f.options.TLSConfig)
	sendText(t, connection, "GET /v1/kv/key?consistency=session&min_transaction_id=1.1 HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "+f.options.Token+"\r\n\r\n")
	require.Equal(t, http.StatusServiceUnavailable, readStatusCode(t, connection))
	require.True(t, backend.isCutOff.Load(), "the request reached the store")
}

func TestCertificateExpiresAtTheMajorityTime(t *testing.T) {
	tier.SkipUnlessFull(t)
	now := time.Now()
	for name, lifetime := range map[string]time.Duration{"certificate": time.Hour, "pinned certificate": time.Hour, "CA": 3 * time.Hour} {
		var majorityTime atomic.Pointer[time.Time]
		majorityTime.Store(&time.Time{})
		f := startTLSFixture(t, time.Hour, func(options *service.Options, _ *testLimits) {
			options.Ledger, options.GetMajorityTime = idleLedger{}, func() time.Time { return *majorityTime.Load() }
		})
		f.applyRecord(access.Record{Name: "gate", Grants: []access.Grant{{Rights: access.AllRights}}, Credentials: []access.Credential{{CommonName: "gate"}}})
		authority := createCertificateUntil(t, now.Add(4*time.Hour-lifetime), nil)
		content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Certificate[0]})
		require.NoError(t, os.WriteFile(filepath.Join(f.nodeDirectory, pki.ClientAuthorityFileName), content, 0o600))
		f.server.identity.ReloadFiles()
		config := f.options.TLSConfig.Clone()
		config.Certificates = []tls.Certificate{createCertificateUntil(t, now.Add(lifetime), &authority)}
		if name == "pinned certificate" {
			config.Certificates[0] = createCertificateUntil(t, now.Add(lifetime), nil)
			pinned := access.Credential{CertificateSHA256: access.ComputeHash(config.Certificates[0].Certificate[0])}
			f.applyRecord(access.Record{Name: "pinned", Grants: []access.Grant{{Rights: access.AllRights}}, Credentials: []access.Credential{pinned}})
		}
		getStatusCode := func(connection net.Conn) int {
			sendText(t, connection, "GET /v1/whoami HTTP/1.1\r\nHost: localhost\r\n\r\n")
			return readStatusCode(t, connection)
		}
		reader, watcher := tls.Client(f.dialServer(), config), tls.Client(f.dialServer(), config)
		require.Equal(t, http.StatusOK, getStatusCode(reader), "while the majority's time is unknown")
		sendText(t, watcher, "GET /v1/watch HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
		_, err := io.ReadFull(watcher, make([]byte, len("HTTP/1.1 200")))
		require.NoError(t, err)

		majorityTime.Store(new(now.Add(2 * time.Hour)))
		for _, connection := range []net.Conn{reader, tls.Client(f.dialServer(), config)} {
			require.Equal(t, http.StatusServiceUnavailable, getStatusCode(connection), "after the expiry of the %s", name)
		}
		require.Contains(t, requireClosed(t, watcher), "has expired")
		majorityTime.Store(&now)
		require.Equal(t, http.StatusOK, getStatusCode(tls.Client(f.dialServer(), config)), "after the correction of the majority's clocks")
	}
}
