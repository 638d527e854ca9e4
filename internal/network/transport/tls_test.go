package transport

import (
	"bytes"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/testkit/tier"
	"hubbard.example/ledgerkv/ledger"
)

func newAuthority(t *testing.T) *pki.Authority {
	authority, _, err := pki.NewAuthority("test")
	require.NoError(t, err)
	return authority
}

// newIdentity returns an identity that issuer signed, and that also trusts others.
func newIdentity(t *testing.T, issuer *pki.Authority, ledgerID string, id ledger.NodeID, others ...*pki.Authority) *pki.Identity {
	pair, err := issuer.IssueNodeCertificate(ledgerID, id, nil, time.Hour)
	require.NoError(t, err)
	directory, trusted := t.TempDir(), issuer.EncodeCertificates()
	for _, other := range others {
		trusted = append(trusted, other.EncodeCertificates()...)
	}
	for name, content := range map[string][]byte{pki.AuthorityFileName: trusted, pki.NodeCertificateFileName: pair.Certificate, pki.NodeKeyFileName: pair.Key} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	identity, err := pki.LoadIdentity(directory, ledgerID, id, slog.Default())
	require.NoError(t, err)
	return identity
}

func newSecuredPairOptions(t *testing.T, authority *pki.Authority) (first, second Options) {
	first, second = newPairOptions(t)
	first.Identity, second.Identity = newIdentity(t, authority, testLedgerID, 1), newIdentity(t, authority, testLedgerID, 2)
	second.Routes = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "ledger data") })
	return first, second
}

func TestTLSCarriesMessagesRequestsAndDisconnects(t *testing.T) {
	firstOptions, secondOptions := newSecuredPairOptions(t, newAuthority(t))
	proxy := startProxy(t, firstOptions.Peers.Addresses[2])
	firstOptions.Peers.Addresses[2] = proxy.listener.Addr().String()
	first, second := startPair(t, firstOptions, secondOptions)
	sizes := []int{4, 100, 16 << 10, 5 << 20, 4}
	for number, sizeBytes := range sizes {
		require.True(t, first.Send(2, cluster.DataStream, newNumberedMessage(number, sizeBytes)))
	}
	second.receiveSequence(t, len(sizes))

	response, err := first.Get(t.Context(), 2, "/data", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "ledger data", string(body))

	require.True(t, first.Send(2, cluster.DataStream, newNumberedMessage(0, 4)))
	first.stop()
	second.receiveSequence(t, 1)
	waitUntil(t, "HandleDisconnect was called", func() bool { return second.disconnectCount.Load() == 1 })
}

// Each sender claims to be node 1 in its headers, and accepts any server.
func TestPeerPortAcceptsOnlyTheNamedMember(t *testing.T) {
	authority, foreign := newAuthority(t), newAuthority(t)
	firstOptions, secondOptions := newSecuredPairOptions(t, authority)
	startNode(t, secondOptions)
	getNodePair := func(issuer *pki.Authority, ledgerID string, id ledger.NodeID, validity time.Duration) pki.KeyPair {
		pair, err := issuer.IssueNodeCertificate(ledgerID, id, nil, validity)
		require.NoError(t, err)
		return pair
	}
	clientPair, err := authority.IssueClientCertificate("ledgerkv node 1", time.Hour)
	require.NoError(t, err)
	for name, pair := range map[string]pki.KeyPair{
		"member":             getNodePair(authority, testLedgerID, 1, time.Hour),
		"no certificate":     {},
		"client certificate": clientPair,
		"other node":         getNodePair(authority, testLedgerID, 3, time.Hour),
		"other ledger":       getNodePair(authority, "ledger-b", 1, time.Hour),
		"other CA":           getNodePair(foreign, testLedgerID, 1, time.Hour),
		"expired":            getNodePair(authority, testLedgerID, 1, -time.Hour),
	} {
		config := &tls.Config{InsecureSkipVerify: true}
		if certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key); err == nil {
			config.Certificates = []tls.Certificate{certificate}
		}
		request, err := http.NewRequest(http.MethodGet, "https://"+secondOptions.Listener.Addr().String()+"/data", nil)
		require.NoError(t, err)
		(&Transport{options: firstOptions}).setIdentityHeaders(request.Header, 2)
		response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
		require.Equal(t, name == "member", err == nil && response.StatusCode == http.StatusOK, "%s: %v", name, err)
		if err == nil {
			response.Body.Close()
		}
	}
}

func TestDialerAcceptsOnlyTheExpectedMember(t *testing.T) {
	authority := newAuthority(t)
	for expected, server := range map[string]*pki.Identity{
		"/node/3":           newIdentity(t, authority, testLedgerID, 3),
		"ledger-b":          newIdentity(t, authority, "ledger-b", 2),
		"unknown authority": newIdentity(t, newAuthority(t), testLedgerID, 2, authority),
	} {
		firstOptions, secondOptions := newSecuredPairOptions(t, authority)
		secondOptions.Identity = server
		first, _ := startNode(t, firstOptions), startNode(t, secondOptions)
		waitUntil(t, "the dialer logged "+expected, func() bool {
			return strings.Contains(first.getLog(), "untrusted peer certificate") && strings.Contains(first.getLog(), expected)
		})
		require.False(t, first.IsConnected(2))
	}
}

func TestPeerPortBoundsUnidentifiedConnections(t *testing.T) {
	tier.SkipUnlessFull(t)
	firstOptions, secondOptions := newSecuredPairOptions(t, newAuthority(t))
	second := startNode(t, secondOptions)
	dialPort := func(content []byte) net.Conn {
		connection, err := net.Dial("tcp", secondOptions.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
		_, _ = connection.Write(content) // The node may close the connection first.
		return connection
	}
	requireClosed := func(connection net.Conn) {
		_, err := io.Copy(io.Discard, connection)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	requireClosed(dialPort([]byte("GET / HTTP/1.1\r\n\r\n")))
	requireClosed(dialPort(bytes.Repeat([]byte{0x16}, 100)))
	// A ClientHello that declares 65,000 bytes, in records of 16 KiB.
	record := append([]byte{0x16, 3, 1, 0x40, 0, 1, 0, 0xfd, 0xe8}, make([]byte, 16<<10-4)...)
	requireClosed(dialPort(bytes.Repeat(record, 3)))

	var idle []net.Conn
	for range 2 * maxUnidentifiedConnections {
		idle = append(idle, dialPort([]byte{0x16}))
	}
	first := startNode(t, firstOptions)
	waitUntil(t, "both nodes are connected", func() bool { return first.IsConnected(2) && second.IsConnected(1) })
	for _, connection := range idle {
		requireClosed(connection)
	}
	require.True(t, first.Send(2, cluster.DataStream, newNumberedMessage(0, 4)))
	second.receiveSequence(t, 1)
}
