//go:build process

package tests

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// securedCluster is a three-node cluster from plain init, with a client of its first admin.
type securedCluster struct {
	*localcluster.Cluster
	t     *testing.T
	ctx   context.Context
	admin *client.Client
}

func startSecuredCluster(t *testing.T) *securedCluster {
	ctx := newContext(t)
	c := &securedCluster{t: t, ctx: ctx, Cluster: startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true, UseProxies: true})}
	c.admin = c.newClient(c.GetClientOptions())
	return c
}

func (c *securedCluster) newClient(options client.Options) *client.Client {
	created, err := client.New(options)
	require.NoError(c.t, err)
	c.t.Cleanup(created.Close)
	return created
}

func (c *securedCluster) runAs(credentials string, expectedStatus int, arguments ...string) string {
	c.t.Helper()
	return runWithInput(c.ctx, c.t, expectedStatus, nil, append(arguments, "--credentials", credentials)...)
}

// addPrincipal returns the new credentials directory.
func (c *securedCluster) addPrincipal(name string, flags ...string) string {
	directory := filepath.Join(c.t.TempDir(), name)
	c.runAs(c.AdminDirectory, 0, append([]string{"principal", "add", name, "--output-dir", directory}, flags...)...)
	return directory
}

// loadOptions selects nodes, or all of them if there is none.
func (c *securedCluster) loadOptions(directory string, nodes ...*localcluster.Node) client.Options {
	options, err := client.LoadCredentials(directory)
	require.NoError(c.t, err)
	if len(nodes) > 0 {
		options.Endpoints, options.DisableDiscovery = []string{nodes[0].Endpoint}, true
	}
	return options
}

func (c *securedCluster) sendAs(options client.Options, method, path, body string) (int, string) {
	request, err := http.NewRequestWithContext(c.ctx, method, options.Endpoints[0]+path, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := localcluster.NewHTTPClient(options, false).Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(content)
}

func newPut(key, value string) client.Transaction {
	return client.Transaction{Writes: []client.Write{{Key: key, Value: []byte(value)}}}
}

func TestRightsApplyByPrefixThroughTheCommandLine(t *testing.T) {
	c := startSecuredCluster(t)
	clerk := c.addPrincipal("clerk", "--grant", "read,write:container/", "--grant", "write:event/")
	auditor := c.addPrincipal("auditor", "--grant", "audit", "--certificate")
	requireRefusal := func(credentials, expectedCode string, arguments ...string) {
		t.Helper()
		require.Contains(t, c.runAs(credentials, 1, append(arguments, "--json")...), `"code":"`+expectedCode+`"`, arguments)
	}

	c.runAs(clerk, 0, "put", "container/1", "A", "--if-absent")
	c.runAs(clerk, 0, "put", "event/1", "A")
	requireRefusal(clerk, "permission_denied", "put", "event/2", "A", "--if-absent")
	requireRefusal(clerk, "permission_denied", "put", "manifest/1", "A")
	requireRefusal(clerk, "permission_denied", "get", "event/1")
	requireRefusal(clerk, "permission_denied", "scan")
	requireRefusal(clerk, "permission_denied", "history", "event/1")
	requireRefusal(clerk, "permission_denied", "principal", "list")
	requireRefusal(auditor, "permission_denied", "put", "container/1", "B")
	require.Contains(t, c.runAs(auditor, 0, "history", "container/1"), "clerk")
	require.Contains(t, c.runAs(auditor, 0, "principal", "whoami"), "certificate:")
	require.Equal(t, 2, strings.Count(c.runAs(c.AdminDirectory, 0, "scan"), "\n"), "a scan shows no system key")
	_, metrics := c.sendAs(c.loadOptions(clerk), "GET", "/metrics", "")
	require.Regexp(t, `\nledgerkv_keys [012]\n`, metrics)

	// A request ID belongs to its principal, and survives a rotation.
	requestID := []string{"--client-id", "gate", "--request-number", "1"}
	first := c.runAs(clerk, 0, append([]string{"put", "container/2", "A"}, requestID...)...)
	require.NotEqual(t, first, c.runAs(c.AdminDirectory, 0, append([]string{"put", "container/2", "A"}, requestID...)...))
	rotated := filepath.Join(t.TempDir(), "rotated")
	c.runAs(c.AdminDirectory, 0, "principal", "rotate", "clerk", "--keep-current", "--output-dir", rotated)
	c.runAs(clerk, 0, "get", "container/1")
	c.runAs(c.AdminDirectory, 0, "principal", "update", "clerk", "--drop-old-credentials")
	requireRefusal(clerk, "unauthenticated", "get", "container/1")
	require.Equal(t, first, c.runAs(rotated, 0, append([]string{"put", "container/2", "A"}, requestID...)...))

	// An admin of a prefix manages only principals within it.
	manager := c.addPrincipal("manager", "--grant", "admin:container/")
	token := strings.TrimSpace(c.runAs(manager, 0, "principal", "add", "reader", "--grant", "read:container/1"))
	requireRefusal(manager, "permission_denied", "principal", "add", "writer", "--grant", "write")
	requireRefusal(manager, "permission_denied", "principal", "revoke", "clerk")
	require.Regexp(t, `^NAME.*\nmanager .*\nreader .*read:container/1\n$`, c.runAs(manager, 0, "principal", "list"))

	requireRefusal(c.AdminDirectory, "principal_conflict", "principal", "add", "clerk")
	requireRefusal(c.AdminDirectory, "principal_conflict", "principal", "revoke", "admin")
	successor := c.addPrincipal("successor", "--grant", "admin")
	c.runAs(successor, 0, "principal", "revoke", "clerk")
	requireRefusal(rotated, "unauthenticated", "get", "container/1")
	requireRefusal(successor, "principal_conflict", "principal", "add", "clerk")
	_, err := c.WaitUntilConverged(c.ctx)
	require.NoError(t, err)
	c.runAs(successor, 0, "principal", "revoke", "admin")
	requireRefusal(c.AdminDirectory, "unauthenticated", "get", "container/1")

	require.NoError(t, c.Stop(c.ctx))
	runCommand(c.ctx, t, "audit", "verify", c.Nodes[0].GetLedgerDirectory(), "--trust", c.TrustPath)
	exported := runCommand(c.ctx, t, "audit", "export", c.Nodes[0].GetLedgerDirectory())
	firstRecord, _, _ := strings.Cut(exported, "\n")
	require.Contains(t, firstRecord, `"system_key":"principal/admin"`)
	require.Regexp(t, `"principal":"successor".*"system_key":"principal/clerk".*revoked\\":true`, exported)
	require.Contains(t, runCommand(c.ctx, t, "audit", "export", c.Nodes[0].GetLedgerDirectory(), "--format", "csv"), `put_system,"principal/reader"`)
	for _, text := range []string{exported, c.Nodes[0].ReadLogTail(), c.Nodes[1].ReadLogTail(), c.Nodes[2].ReadLogTail()} {
		require.NotContains(t, text, token[:4], "no token may appear")
	}
}

func TestCurlAuthenticatesByTokenAndByCertificate(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	c := startSecuredCluster(t)
	clerk := c.addPrincipal("clerk", "--grant", "read,write", "--certificate")
	runCurl := func(path string, arguments ...string) string {
		arguments = append(arguments, "-q", "--silent", "--show-error", "--noproxy", "*", "--cacert", filepath.Join(clerk, "ca.crt"), c.Nodes[1].Endpoint+path)
		output, err := exec.CommandContext(c.ctx, "curl", arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	certificate := []string{"--cert", filepath.Join(clerk, "client.crt"), "--key", filepath.Join(clerk, "client.key")}
	require.Contains(t, runCurl("/v1/kv/k", append(certificate, "-X", "PUT", "-d", "v")...), "committed")
	require.Contains(t, runCurl("/v1/kv/k"), "unauthenticated")
	require.Contains(t, runCurl("/healthz"), "ok")

	token, credential := client.GenerateToken()
	body := fmt.Sprintf(`{"grants":[{"prefix":"k","rights":["read"]}],"credentials":[{"token_sha256":%q}]}`, credential.TokenSHA256)
	add := []string{"-X", "PUT", "--oauth2-bearer", c.GetClientOptions().Token, "-H", "Content-Type: application/json", "-d", body}
	added := runCurl("/v1/principals/reader", add...)
	require.Contains(t, added, "committed")
	require.Equal(t, added, runCurl("/v1/principals/reader", add...))
	require.Contains(t, runCurl("/v1/kv/k", "--oauth2-bearer", token, "--tls-max", "1.2"), `"value":"v"`)
	require.Contains(t, runCurl("/v1/principals/reader", "-X", "DELETE", "--oauth2-bearer", c.GetClientOptions().Token), "committed")
	require.Contains(t, runCurl("/v1/kv/k", "--oauth2-bearer", token), "unauthenticated")
}

func TestRevocationHoldsOnALaggingNode(t *testing.T) {
	c := startSecuredCluster(t)
	directory := c.addPrincipal("clerk", "--grant", "read,write")
	leader, err := c.WaitForLeader(c.ctx)
	require.NoError(t, err)
	lagging := c.Nodes[int(leader.ID)%len(c.Nodes)]
	options, admin := c.loadOptions(directory, lagging), c.newClient(leader.GetClientOptions())
	clerk := c.newClient(options)
	first, err := clerk.Commit(c.ctx, newPut("key", "before"))
	require.NoError(t, err)
	nextEvent, stopWatch := iter.Pull2(clerk.Watch(c.ctx, client.WatchOptions{After: ledger.GenesisID}))
	defer stopWatch()
	requireEvent := func(expected client.Result) {
		t.Helper()
		event, err, _ := nextEvent()
		require.NoError(t, err)
		require.Equal(t, expected.TransactionID, event.TransactionID, "a watch shows no change of a principal")
	}
	requireEvent(first)

	// The node still reaches the leader, but learns of the revocation late.
	inbound := c.Network.SelectLinks(func(_, to ledger.NodeID) bool { return to == lagging.ID })
	inbound.SetDelay(40*time.Millisecond, 0)
	token, credential := client.GenerateToken()
	_, err = admin.PutPrincipal(c.ctx, client.Principal{Name: "new", Credentials: []client.Credential{credential}, Grants: []client.Grant{{Rights: []client.Right{client.RightWrite}}}})
	require.NoError(t, err)
	newOptions := options
	newOptions.Token = token
	second, err := c.newClient(newOptions).Commit(c.ctx, newPut("key", "new"))
	require.NoError(t, err, "a new credential works at once")
	requireEvent(second)
	_, err = admin.RevokePrincipal(c.ctx, "clerk")
	require.NoError(t, err)
	_, err = admin.Commit(c.ctx, newPut("secret", "after"))
	require.NoError(t, err)

	var attempts errgroup.Group
	for path, body := range map[string]string{
		"/v1/reads":               `{"keys":["secret"]}`,
		"/v1/transactions":        `{"writes":[{"key":"key","value":"after"}]}`,
		"/v1/transactions/stream": `{"writes":[{"key":"key","value":"after"}]}`,
	} {
		attempts.Go(func() error {
			if _, actual := c.sendAs(options, "POST", path, body); !strings.HasPrefix(actual, `{"error"`) {
				return fmt.Errorf("%s answered %s", path, actual)
			}
			return nil
		})
	}
	require.NoError(t, attempts.Wait())
	_, err, _ = nextEvent()
	require.ErrorIs(t, err, client.ErrUnauthenticated)
	item, err := admin.Get(c.ctx, "key")
	require.NoError(t, err)
	require.Equal(t, "new", string(item.Value))
}

func TestAdminsCannotRevokeEachOther(t *testing.T) {
	c := startSecuredCluster(t)
	admins := map[string]*client.Client{"admin": c.newClient(c.Nodes[0].GetClientOptions())}
	for index, name := range []string{"second", "third"} {
		admins[name] = c.newClient(c.loadOptions(c.addPrincipal(name, "--grant", "admin"), c.Nodes[index+1]))
	}
	var revocations errgroup.Group
	for name, admin := range admins {
		revocations.Go(func() error {
			_, err := admin.RevokePrincipal(c.ctx, name)
			return err
		})
	}
	require.ErrorIs(t, revocations.Wait(), client.ErrPrincipalConflict)
	remainingCount := 0
	for _, admin := range admins {
		if _, err := admin.ListPrincipals(c.ctx); err == nil {
			remainingCount++
		}
	}
	require.Equal(t, 1, remainingCount)
}

func TestRecoveringNodeShowsItsStatusToCurrentPrincipals(t *testing.T) {
	c := startSecuredCluster(t)
	monitor, successor := c.addPrincipal("monitor"), c.addPrincipal("successor", "--grant", "read,admin")
	_, err := c.WaitUntilConverged(c.ctx)
	require.NoError(t, err)
	c.runAs(successor, 0, "principal", "revoke", "admin")
	_, err = c.newClient(c.loadOptions(successor, c.Nodes[0])).ListPrincipals(c.ctx)
	require.NoError(t, err)

	// With one peer stopped, the node with the empty disk cannot finish recovering.
	wiped := c.Nodes[2]
	require.NoError(t, c.Nodes[1].Kill())
	require.NoError(t, wiped.Kill())
	require.NoError(t, wiped.WipeDisk())
	require.NoError(t, wiped.Start())
	var status client.NodeStatus
	waitUntil(c.ctx, t, "the node knows the principals", func() bool {
		code, body := c.sendAs(c.loadOptions(monitor, wiped), "GET", "/v1/status", "")
		return code == http.StatusOK && json.Unmarshal([]byte(body), &status) == nil
	})
	require.Equal(t, "recovering", status.Role)
	code, body := c.sendAs(wiped.GetClientOptions(), "GET", "/v1/status", "")
	require.Equal(t, http.StatusServiceUnavailable, code, body)
	anonymous := wiped.GetClientOptions()
	anonymous.Token = ""
	code, _ = c.sendAs(anonymous, "GET", "/healthz", "")
	require.Equal(t, http.StatusOK, code)

	require.NoError(t, c.Nodes[1].Start())
	_, err = c.newClient(c.loadOptions(successor, wiped)).GetMany(c.ctx, []string{"key"})
	require.NoError(t, err)
	code, body = c.sendAs(wiped.GetClientOptions(), "GET", "/v1/status", "")
	require.Equal(t, http.StatusUnauthorized, code, body)
}

func TestAuthorityIsReplacedWithoutARestart(t *testing.T) {
	c := startSecuredCluster(t)
	clusterDirectory, ownDirectory := filepath.Dir(c.TrustPath), t.TempDir()
	authority, key, err := pki.NewAuthority("operator")
	require.NoError(t, err)
	writeFile := func(directory, name string, content []byte) string {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		return filepath.Join(directory, name)
	}
	renew := []string{
		"renew-certificate", "--cluster-dir", clusterDirectory, "--node", "1,2,3", "--valid-days", "7",
		"--ca-cert", writeFile(ownDirectory, "ca.crt", authority.EncodeCertificates()), "--ca-key", writeFile(ownDirectory, "ca.key", key),
	}
	runWithInput(c.ctx, t, 1, nil, renew...) // The nodes do not yet trust this CA.
	_, credential := client.GenerateToken()
	_, err = c.admin.PutPrincipal(c.ctx, client.Principal{Name: "scanner", Credentials: []client.Credential{credential, {CommonName: "scanner-1"}}, Grants: []client.Grant{{Rights: []client.Right{client.RightWrite}}}})
	require.NoError(t, err)

	for _, node := range c.Nodes {
		writeFile(filepath.Join(clusterDirectory, fmt.Sprint("node-", node.ID)), "ca.crt", authority.EncodeCertificates())
	}
	runCommand(c.ctx, t, renew...)
	pair, err := authority.IssueClientCertificate("scanner-1", time.Hour)
	require.NoError(t, err)
	writeFile(ownDirectory, "client.crt", pair.Certificate)
	writeFile(ownDirectory, "client.key", pair.Key)
	for _, node := range c.Nodes {
		waitUntil(c.ctx, t, "the node presents the new certificate", func() bool {
			code, _ := c.sendAs(c.loadOptions(ownDirectory, node), "GET", "/v1/whoami", "")
			return code == http.StatusOK
		})
	}
	c.Network.GetAllLinks().Reset()
	_, err = c.newClient(c.loadOptions(ownDirectory, c.Nodes[0])).Commit(c.ctx, newPut("key", "value"))
	require.NoError(t, err)
	options := c.loadOptions(ownDirectory, c.Nodes[0])
	_, metrics := c.sendAs(options, "GET", "/metrics", "")
	var expirySeconds float64
	_, line, _ := strings.Cut(metrics, "\nledgerkv_tls_certificate_expiry_timestamp_seconds ")
	_, err = fmt.Sscan(line, &expirySeconds)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(7*24*time.Hour), time.Unix(int64(expirySeconds), 0), time.Hour)

	// Neither the same common name from another signer nor a node's certificate is a credential.
	forged, err := pki.CreateSelfSignedClientCertificate("scanner-1", time.Hour)
	require.NoError(t, err)
	forgedPair, err := tls.X509KeyPair(forged.Certificate, forged.Key)
	require.NoError(t, err)
	nodePair, err := tls.LoadX509KeyPair(filepath.Join(clusterDirectory, "node-2", "node.crt"), filepath.Join(clusterDirectory, "node-2", "node.key"))
	require.NoError(t, err)
	for expected, certificate := range map[string]tls.Certificate{"no principal": forgedPair, "a node's": nodePair} {
		options.TLSConfig = &tls.Config{RootCAs: options.TLSConfig.RootCAs, Certificates: []tls.Certificate{certificate}}
		code, body := c.sendAs(options, "GET", "/v1/whoami", "")
		require.Equal(t, http.StatusUnauthorized, code)
		require.Contains(t, body, expected)
	}
}

func TestChaosWithTLSKeepsRevocations(t *testing.T) {
	output := runCommand(newContext(t), t, getChaosArguments(t.TempDir(), "--tls", "--seed", "1", "--leader-changes", "6")...)
	require.Regexp(t, `pass +revocation holds on every node: [1-9]\d* revocations`, output)
	require.Regexp(t, `pass +every record has an authorized author`, output)
}
