package client

import (
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/network/pki"
)

const trustLedgerID = "ab12"

func createAuthority(t *testing.T) *pki.Authority {
	authority, _, err := pki.NewAuthority("test")
	require.NoError(t, err)
	return authority
}

func startTLSNode(t *testing.T, authority *pki.Authority, ledgerID string, handler http.HandlerFunc) *httptest.Server {
	pair, err := authority.IssueNodeCertificate(ledgerID, 1, nil, time.Hour)
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(handler)
	server.TLS, server.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{certificate}, ClientAuth: tls.RequestClientCert}, log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

func serveStatus(writer http.ResponseWriter, _ *http.Request) {
	_, _ = fmt.Fprintf(writer, `{"ledger_id": %q}`, trustLedgerID)
}

func writeCredentialFile(t *testing.T, directory, name string, content []byte) {
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
}

func openCredentials(t *testing.T, directory, endpointURL string) (Options, *Client) {
	options, err := LoadCredentials(directory)
	require.NoError(t, err)
	options.Endpoints, options.AttemptTimeout = []string{endpointURL}, time.Minute
	c, err := New(options)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return options, c
}

func fetchStatusCode(t *testing.T, httpClient *http.Client, url string) (int, error) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, err
}

func TestRunningClientFollowsItsAuthorityFile(t *testing.T) {
	other, issuer, directory := createAuthority(t), createAuthority(t), t.TempDir()
	server := startTLSNode(t, issuer, trustLedgerID, serveStatus)
	writeCredentialFile(t, directory, AuthorityFileName, other.EncodeCertificates())
	options, c := openCredentials(t, directory, server.URL)
	httpClient := options.NewHTTPClient(1)
	defer httpClient.CloseIdleConnections()
	requireTrust := func(isTrusted bool, step string) {
		options.authority.readAt.Store(&time.Time{})
		_, callErr := c.GetStatus(t.Context())
		_, statusErr := c.GetNodeStatus(t.Context(), server.URL)
		_, httpErr := fetchStatusCode(t, httpClient, server.URL)
		for _, err := range []error{callErr, statusErr, httpErr} {
			if isTrusted {
				require.NoError(t, err, step)
			} else {
				require.ErrorContains(t, err, "unknown authority", step)
			}
		}
	}
	requireTrust(false, "before the addition")
	writeCredentialFile(t, directory, AuthorityFileName, slices.Concat(other.EncodeCertificates(), issuer.EncodeCertificates()))
	requireTrust(true, "after the addition")
	writeCredentialFile(t, directory, AuthorityFileName, nil)
	requireTrust(true, "while the file is empty")
	writeCredentialFile(t, directory, AuthorityFileName, other.EncodeCertificates())
	requireTrust(false, "after the removal")
}

func TestRotationNeverReturnsToAnEarlierCertificate(t *testing.T) {
	authority, directory := createAuthority(t), t.TempDir()
	var acceptedName atomic.Value
	server := startTLSNode(t, authority, trustLedgerID, func(writer http.ResponseWriter, request *http.Request) {
		if request.TLS.PeerCertificates[0].Subject.CommonName != acceptedName.Load() {
			writer.WriteHeader(http.StatusUnauthorized)
		}
	})
	deployCertificate := func(name string, isComplete bool) {
		pair, err := pki.CreateSelfSignedClientCertificate(name, time.Hour)
		require.NoError(t, err)
		if writeCredentialFile(t, directory, KeyFileName, pair.Key); isComplete {
			writeCredentialFile(t, directory, CertificateFileName, pair.Certificate)
			acceptedName.Store(name)
		}
	}
	writeCredentialFile(t, directory, AuthorityFileName, authority.EncodeCertificates())
	deployCertificate("first", true)
	options, _ := openCredentials(t, directory, server.URL)
	httpClient := options.NewHTTPClient(1)
	defer httpClient.CloseIdleConnections()
	requireAccepted := func(step string) {
		statusCode, err := fetchStatusCode(t, httpClient, server.URL)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, statusCode, step)
	}
	requireAccepted("before the rotations")
	deployCertificate("second", true)
	requireAccepted("after a rotation, with an open connection")
	deployCertificate("third", false)
	httpClient.CloseIdleConnections()
	requireAccepted("during the second rotation")
}

func TestStatusSendsNoTokenToAnotherService(t *testing.T) {
	authority, directory := createAuthority(t), t.TempDir()
	configured, member := startTLSNode(t, authority, trustLedgerID, serveStatus), startTLSNode(t, authority, trustLedgerID, serveStatus)
	foreign := startTLSNode(t, authority, "cd34", serveStatus)
	writeCredentialFile(t, directory, AuthorityFileName, authority.EncodeCertificates())
	writeCredentialFile(t, directory, TokenFileName, []byte("secret"))
	_, c := openCredentials(t, directory, configured.URL)
	for _, server := range []*httptest.Server{configured, member} {
		_, err := c.GetNodeStatus(t.Context(), server.URL)
		require.NoError(t, err)
	}
	_, err := c.GetNodeStatus(t.Context(), foreign.URL)
	require.ErrorContains(t, err, "names no node of ledger "+trustLedgerID)
}

func TestNodeStatusSavesTheMembers(t *testing.T) {
	authority, directory := createAuthority(t), t.TempDir()
	added := startTLSNode(t, authority, trustLedgerID, serveStatus)
	server := startTLSNode(t, authority, trustLedgerID, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(cluster.AdvertisementHeader) != "" {
			advertisement := cluster.NewAdvertisement(5, []string{request.Host, strings.TrimPrefix(added.URL, "https://")})
			writer.Header().Set(cluster.AdvertisementHeader, advertisement.FormatHeader())
		}
		serveStatus(writer, request)
	})
	writeCredentialFile(t, directory, AuthorityFileName, authority.EncodeCertificates())
	options, c := openCredentials(t, directory, server.URL)
	_, err := c.GetNodeStatus(t.Context(), server.URL)
	require.NoError(t, err)
	c.Close()
	require.ElementsMatch(t, []string{server.URL, added.URL}, options.ResolveEndpoints())
}

func TestPEMFilesLoseNoBlock(t *testing.T) {
	authority := createAuthority(t)
	pair, err := authority.IssueClientCertificate("gate", time.Hour)
	require.NoError(t, err)
	directory, issuer := t.TempDir(), string(authority.EncodeCertificates())
	var expected Options
	for index, convertText := range []func(string) string{
		func(text string) string { return text },
		func(text string) string { return "\ufeff" + text },
		func(text string) string { return "\ufeff" + strings.TrimSpace(text) },
		func(text string) string { return "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00" },
		func(text string) string {
			return "# " + strings.ReplaceAll(issuer, "\n", "\n# ") + "\nsubject=a\n-----\n" + text
		},
		strings.TrimSpace,
		strings.NewReplacer("\n", "\r\n").Replace,
		strings.NewReplacer("\n", " \n\n  ").Replace,
	} {
		chain := []byte(convertText(string(pair.Certificate)) + convertText(issuer))
		writeCredentialFile(t, directory, AuthorityFileName, chain)
		writeCredentialFile(t, directory, CertificateFileName, chain)
		writeCredentialFile(t, directory, KeyFileName, []byte(convertText(string(pair.Key))))
		certificates, err := pki.ReadCertificates(filepath.Join(directory, AuthorityFileName))
		require.NoError(t, err, "format %d", index)
		require.Len(t, certificates, 2, "format %d", index)
		options, err := LoadCredentials(directory)
		require.NoError(t, err, "format %d", index)
		if index == 0 {
			expected = options
		}
		require.True(t, expected.TLSConfig.RootCAs.Equal(options.TLSConfig.RootCAs), "format %d", index)
		require.True(t, expected.getRoots(0).Equal(options.TLSConfig.RootCAs), "reload of format %d", index)
		presented, err := options.TLSConfig.GetClientCertificate(nil)
		require.NoError(t, err)
		require.Len(t, presented.Certificate, 2, "format %d", index)
	}
	withoutLine := strings.Join(slices.Delete(strings.Split(issuer, "\n"), 2, 3), "\n")
	for _, damaged := range []string{issuer[1:], issuer[:200], issuer[200:], "#" + issuer, issuer[:100] + "!" + issuer[101:], withoutLine} {
		for _, content := range []string{damaged + issuer, issuer + damaged} {
			writeCredentialFile(t, directory, AuthorityFileName, []byte(content))
			_, err := LoadCredentials(directory)
			require.ErrorContains(t, err, "is damaged")
			_, err = pki.ReadCertificates(filepath.Join(directory, AuthorityFileName))
			require.ErrorContains(t, err, "is damaged")
			require.Same(t, expected.TLSConfig.RootCAs, expected.getRoots(0))
		}
	}
}

func TestMalformedAuthorityIsAnErrorAndUnsupportedOneIsSkipped(t *testing.T) {
	intact := createAuthority(t).EncodeCertificates()
	var options Options
	parseWithByte := func(serialOffset int, value byte) (err error) {
		const versionField = "\xa0\x03\x02\x01\x02"
		block, _ := pem.Decode(intact)
		block.Bytes[strings.Index(string(block.Bytes), versionField)+len(versionField)+serialOffset] = value
		directory := t.TempDir()
		writeCredentialFile(t, directory, AuthorityFileName, slices.Concat(intact, pem.EncodeToMemory(block)))
		options, err = LoadCredentials(directory)
		return err
	}
	require.ErrorContains(t, parseWithByte(0, 0x04), "PEM block 2 is damaged", "wrong tag of the serial number")
	require.NoError(t, parseWithByte(2, 0x80), "negative serial number")

	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	options.Endpoints = []string{server.URL}
	connection, err := New(options)
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.GetOwnPrincipal(t.Context())
	require.ErrorContains(t, err, "is unsupported: x509: negative serial number")
}
