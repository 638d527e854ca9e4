//go:build process

package tests

import (
	"bufio"
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const gateWriteBody = `{"writes": [{"key": "gate/1", "value": "1"}]}`

// namedGate is a certificate with the common name "gates", which only node 1 accepts.
type namedGate struct {
	options client.Options
	// pin is a principal without rights on the gates' keys. It has only the certificate's hash.
	pin client.Principal
}

func (c *securedCluster) addNamedGates(names ...string) (gates []namedGate) {
	authority, directory := c.trustClientAuthority()
	c.runAs(c.AdminDirectory, 0, "principal", "add", "gates", "--common-name", "gates", "--grant", "read,write:gate/")
	for _, name := range names {
		pair, err := authority.IssueClientCertificate("gates", time.Hour)
		require.NoError(c.t, err)
		certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
		require.NoError(c.t, err)
		options := c.loadOptions(directory, c.Nodes[0])
		options.TLSConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
		gates = append(gates, namedGate{options, client.Principal{Name: name, Credentials: []client.Credential{client.NewCertificateCredential(certificate.Leaf)}}})
	}
	return gates
}

func TestPinEndsTheUseOfTheCommonNameOnEveryNode(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	gates, entry, leader := c.addNamedGates("watching", "relayed", "unpinned"), c.Nodes[0], c.Nodes[1]
	admin := c.newClient(c.loadOptions(c.AdminDirectory, leader))
	openWatch := func(gate namedGate) *bufio.Reader {
		request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, entry.Endpoint+"/v1/watch?prefix=gate/", nil)
		require.NoError(t, err)
		response, err := localcluster.NewHTTPClient(gate.options, false).Do(request)
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		require.Equal(t, http.StatusOK, response.StatusCode)
		return bufio.NewReader(response.Body)
	}
	pinnedWatch, unpinnedWatch := openWatch(gates[0]), openWatch(gates[2])
	_, err := admin.PutPrincipal(c.ctx, gates[0].pin)
	require.NoError(t, err)
	_, err = admin.Put(c.ctx, "gate/after-the-pin", []byte("1"))
	require.NoError(t, err)
	events, err := io.ReadAll(pinnedWatch)
	require.NoError(t, err)
	require.Contains(t, string(events), "event: error")
	require.NotContains(t, string(events), "after-the-pin", "a watch by common name follows the pin")
	for line := ""; !strings.Contains(line, "after-the-pin"); {
		line, err = unpinnedWatch.ReadString('\n')
		require.NoError(t, err, "the pin ends the watch of another certificate")
	}

	waitUntil(c.ctx, t, "node 2 leads", func() bool {
		_, err := admin.TransferLeadership(c.ctx, leader.ID)
		return err == nil
	})
	c.Network.SelectLinks(func(from, to ledger.NodeID) bool { return min(from, to) == entry.ID && max(from, to) == leader.ID }).Cut()
	_, err = admin.PutPrincipal(c.ctx, gates[1].pin)
	require.NoError(t, err)
	waitUntil(c.ctx, t, "node 1 relays the write of a certificate without a pin", func() bool {
		code, _ := c.sendAs(gates[2].options, "POST", "/v1/transactions", gateWriteBody)
		return code == http.StatusOK
	})
	code, body := c.sendAs(gates[1].options, "POST", "/v1/transactions", gateWriteBody)
	require.Contains(t, []int{http.StatusForbidden, http.StatusServiceUnavailable}, code, "a write by common name follows the pin: %s", body)
}

func TestPinThatOverridesACommonNameNeedsClusterVersion3(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := &securedCluster{t: t, ctx: ctx, Cluster: startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true, Binary: getPreviousBinary(t)})}
	replaceBinaries(ctx, t, c.Cluster, binaryPath, c.Nodes[0], c.Nodes[2])
	gate, admin := c.addNamedGates("gate-7")[0], c.newClient(c.loadOptions(c.AdminDirectory, c.Nodes[0]))
	waitUntil(ctx, t, "the previous release leads", func() bool {
		_, err := admin.TransferLeadership(ctx, c.Nodes[1].ID)
		return err == nil
	})
	code, body := c.sendAs(gate.options, "POST", "/v1/transactions", gateWriteBody)
	require.Equal(t, http.StatusOK, code, body)
	_, err := admin.PutPrincipal(ctx, gate.pin)
	require.ErrorContains(t, err, "upgrade finalize")
	unrelated, err := pki.CreateSelfSignedClientCertificate("scanner", time.Hour)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "scanner.crt")
	require.NoError(t, os.WriteFile(path, unrelated.Certificate, 0o600))
	c.runAs(c.AdminDirectory, 0, "principal", "add", "scanner", "--grant", "read", "--pin-cert", path, "--endpoints", c.Nodes[0].Endpoint)

	replaceBinaries(ctx, t, c.Cluster, binaryPath, c.Nodes[1])
	finalizeUpgrade(ctx, t, c.Cluster)
	_, err = admin.PutPrincipal(ctx, gate.pin)
	require.NoError(t, err)
	code, body = c.sendAs(gate.options, "POST", "/v1/transactions", gateWriteBody)
	require.Equal(t, http.StatusForbidden, code, body)
}
