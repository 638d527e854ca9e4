//go:build process

package tests

import (
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// trustClientAuthority gives node 1 a new CA for clients. It returns the credentials directory of a principal of that CA.
func (c *securedCluster) trustClientAuthority() (*pki.Authority, string) {
	authority, _, err := pki.NewAuthority("clients")
	require.NoError(c.t, err)
	pair, err := authority.IssueClientCertificate("customs", time.Hour)
	require.NoError(c.t, err)
	directory := c.addPrincipal("unused", "--grant", "read:unused/")
	require.NoError(c.t, os.Remove(filepath.Join(directory, "token")))
	for path, content := range map[string][]byte{
		filepath.Join(filepath.Dir(c.TrustPath), "node-1", pki.ClientAuthorityFileName): authority.EncodeCertificates(),
		filepath.Join(directory, "client.crt"):                                          pair.Certificate,
		filepath.Join(directory, "client.key"):                                          pair.Key,
	} {
		require.NoError(c.t, os.WriteFile(path, content, 0o600))
	}
	c.runAs(c.AdminDirectory, 0, "principal", "add", "customs", "--common-name", "customs", "--grant", "write:customs/")
	waitUntil(c.ctx, c.t, "node 1 accepts the client certificate", func() bool {
		code, _ := c.sendAs(c.loadOptions(directory, c.Nodes[0]), "GET", "/v1/whoami", "")
		return code == http.StatusOK
	})
	return authority, directory
}

func TestClientAuthorityIssuesNoMember(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	authority, _ := c.trustClientAuthority()
	status := getStatus(c.ctx, t, c.Nodes[0])
	pair, err := authority.IssueNodeCertificate(status.LedgerID, 3, nil, time.Hour)
	require.NoError(t, err)
	forged, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	require.NoError(t, err)
	nodeDirectory := filepath.Join(filepath.Dir(c.TrustPath), "node-3")
	genuine, err := tls.LoadX509KeyPair(filepath.Join(nodeDirectory, pki.NodeCertificateFileName), filepath.Join(nodeDirectory, pki.NodeKeyFileName))
	require.NoError(t, err)

	sendAsPeer := func(certificate tls.Certificate) error {
		connection, err := tls.Dial("tcp", status.Members[0].PeerAddress, &tls.Config{Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true})
		require.NoError(t, err)
		defer func() { _ = connection.Close() }()
		if _, err = io.WriteString(connection, "GET / HTTP/1.0\r\n\r\n"); err == nil {
			_, err = connection.Read(make([]byte, 1))
		}
		return err
	}
	require.NoError(t, sendAsPeer(genuine))
	require.Error(t, sendAsPeer(forged))
}

func TestPrefixAdminPinsOnlySelfSignedCertificates(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	_, customs := c.trustClientAuthority()
	yardAdmin := c.addPrincipal("yard-admin", "--grant", "admin:yard/")
	pin := []string{"principal", "add", "crane", "--grant", "read:yard/", "--pin-cert", filepath.Join(customs, "client.crt")}
	require.Contains(t, runFailingCommand(c.ctx, t, 1, append(pin, "--credentials", yardAdmin)...), "self-signed")

	directory := filepath.Join(t.TempDir(), "truck")
	c.runAs(yardAdmin, 0, "principal", "add", "truck", "--grant", "read:yard/", "--certificate", "--output-dir", directory)
	c.runAs(yardAdmin, 0, "principal", "update", "truck", "--grant", "write:yard/")
	c.runAs(directory, 0, "put", "yard/1", "value")
	c.runAs(c.AdminDirectory, 0, pin...)
}

// The leader refuses a write that a lagging node has authorized only if the record of its principal has a later version.
func TestIsolatedNodeStopsAuthorizingReads(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	options := c.loadOptions(c.addPrincipal("clerk", "--grant", "read"), c.Nodes[0])
	hasSessionReadStatus := func(expected int) func() bool {
		return func() bool {
			code, _ := c.sendAs(options, "GET", "/v1/kv?consistency=session&min_transaction_id=1.1", "")
			return code == expected
		}
	}
	waitUntil(c.ctx, t, "the node answers", hasSessionReadStatus(http.StatusOK))
	c.Network.GetBoundaryLinks(c.Nodes[0].ID).Cut()
	waitUntil(c.ctx, t, "the isolated node refuses", hasSessionReadStatus(http.StatusServiceUnavailable))
	code, _ := c.sendAs(options, "GET", "/v1/status", "")
	require.Equal(t, http.StatusOK, code)
}

func TestStatusTellsARefusedCredentialFromAnOutage(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := &securedCluster{t: t, ctx: ctx, Cluster: startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})}
	revoked := c.addPrincipal("monitor")
	c.runAs(c.AdminDirectory, 0, "principal", "revoke", "monitor")
	output := c.runAs(revoked, 1, "status")
	require.Contains(t, output, "no node accepts the credential")
	require.NotRegexp(t, "unreachable|No leader", output)
}

func TestRefusedCredentialsAreCountedAndLogged(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	options := c.loadOptions(c.AdminDirectory, c.Nodes[0])
	unauthenticatedOptions := options
	unauthenticatedOptions.Token = strings.Repeat("wrong", 10)
	startTime := time.Now()
	for range 100 {
		waitUntil(c.ctx, t, "the token is refused", func() bool {
			code, _ := c.sendAs(unauthenticatedOptions, "GET", "/v1/kv/key", "")
			return code == http.StatusUnauthorized
		})
	}
	_, metrics := c.sendAs(options, "GET", "/metrics", "")
	require.Contains(t, metrics, `ledgerkv_access_refusals_total{code="unauthenticated"} 100`+"\n")
	stopAndAudit(c.ctx, t, c.Cluster)
	log, err := os.ReadFile(c.Nodes[0].LogPath)
	require.NoError(t, err)
	lineCount := strings.Count(string(log), "refused access")
	require.GreaterOrEqual(t, lineCount, 20)
	require.LessOrEqual(t, lineCount, 21+int(time.Since(startTime).Seconds()))
	require.NotContains(t, string(log), unauthenticatedOptions.Token)
}
