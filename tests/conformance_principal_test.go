//go:build process

package tests

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func newReverseProxy(t *testing.T, node client.Options) *httputil.ReverseProxy {
	upstream, err := url.Parse(node.Endpoints[0])
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(upstream)
	config := node.TLSConfig.Clone()
	config.Certificates, config.GetClientCertificate = nil, nil
	proxy.Transport = &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}
	return proxy
}

func addTokenPrincipal(ctx context.Context, t *testing.T, admin client.Options, name, token string) {
	body := fmt.Sprintf(`{"grants":[{"prefix":"","rights":["read","write"]}],"credentials":[{"token_sha256":"%x"}]}`, sha256.Sum256([]byte(token)))
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, admin.Endpoints[0]+"/v1/principals/"+name, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := admin.NewHTTPClient(0).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func writeTokenDirectory(t *testing.T, token string) string {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, client.TokenFileName), []byte(token), 0o600))
	return directory
}

// startLossyProxy discards the response to the first write, closes executed, and ends that connection when resumed is closed.
// Unless whoamiStatus is 200, it routes only writes, and answers /v1/whoami with that status.
func startLossyProxy(t *testing.T, node client.Options, whoamiStatus int, executed, resumed chan struct{}) string {
	proxy := newReverseProxy(t, node)
	var hasDiscarded atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path == "/v1/whoami" && whoamiStatus != http.StatusOK:
			writer.WriteHeader(whoamiStatus)
		case request.ContentLength > 0 && !hasDiscarded.Swap(true):
			proxy.ServeHTTP(httptest.NewRecorder(), request)
			close(executed)
			select {
			case <-resumed:
			case <-t.Context().Done():
			}
			panic(http.ErrAbortHandler)
		default:
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// requireOneExecution requires that the running command, which adds 1 to key, succeeds and reports the only execution.
func requireOneExecution(ctx context.Context, t *testing.T, admin *client.Client, d *driverProcess, key string) {
	t.Helper()
	var sums []int64
	for message := (conformance.Message{}); !message.Done; {
		message = d.readMessage()
		require.Empty(t, message.Error, key)
		sums = slices.AppendSeq(sums, maps.Values(message.Sums))
	}
	item, err := admin.Get(ctx, key)
	require.NoError(t, err)
	require.Equal(t, "1", string(item.Value), "count of executions of %s", key)
	require.Equal(t, []int64{1}, sums, "reported sums of %s", key)
}

func TestConformanceOfATokenThatIsReassignedDuringAWrite(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		options := cluster.GetClientOptions()
		admin := connectToCluster(t, options)
		addPrincipal := func(name, token string) { addTokenPrincipal(ctx, t, options, name, token) }
		whoamiStatuses := map[string]int{"commit": 200, "outbox": 200, "commit-after-404": 404, "commit-after-503": 503}
		for _, name := range slices.Sorted(maps.Keys(whoamiStatuses)) {
			if name == "outbox" && !hasOutbox(t) {
				continue
			}
			directory, token := t.TempDir(), strings.Repeat(name, 8)
			addPrincipal(name, token)
			require.NoError(t, os.WriteFile(filepath.Join(directory, client.TokenFileName), []byte(token), 0o600))
			executed, resumed := make(chan struct{}), make(chan struct{})
			endpoint := startLossyProxy(t, options, whoamiStatuses[name], executed, resumed)
			d := startDriver(ctx, t, program, conformance.Configuration{Credentials: directory, Endpoints: []string{endpoint}, AttemptTimeoutSeconds: 3600})
			increment := formatEntry(`{"writes":[{"key":%q,"add":1}]}`, name)
			if name == "outbox" {
				d.openOutbox(t.TempDir())
				d.appendEntries(increment, newPutEntry("other", nil))
				d.sendCommand(flushCommand)
			} else {
				d.sendCommand(newCommit(increment))
			}
			select {
			case <-executed:
			case <-ctx.Done():
				require.FailNow(t, "no write reached the node", name)
			}
			runCommand(ctx, t, "principal", "revoke", name, "--credentials", cluster.AdminDirectory)
			addPrincipal(name+"-2", token)
			close(resumed)

			requireOneExecution(ctx, t, admin, d, name)
			d.runCommand(newCommit(increment))
		}
	})
}

func TestConformanceOfATokenThatIsReassignedBetweenWrites(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		options, token := cluster.GetClientOptions(), strings.Repeat("token", 8)
		addTokenPrincipal(ctx, t, options, "former", token)
		server := httptest.NewServer(newReverseProxy(t, options))
		t.Cleanup(server.Close)
		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: writeTokenDirectory(t, token), Endpoints: []string{server.URL}, AttemptTimeoutSeconds: 3600})
		increment := formatEntry(`{"writes":[{"key":"count","add":1}]}`)
		d.runCommand(newCommit(increment))
		d.openOutbox(t.TempDir())
		d.appendEntries(increment)
		d.runCommand(flushCommand)

		runCommand(ctx, t, "principal", "revoke", "former", "--credentials", cluster.AdminDirectory)
		addTokenPrincipal(ctx, t, options, "current", token)
		d.runCommand(newCommit(increment, increment))
		d.appendEntries(increment)
		require.Len(t, d.runCommand(flushCommand), 1)
		require.Equal(t, "5", string(d.runCommand(conformance.Command{Operation: conformance.Get, Key: "count"})[0].Value))
	})
}

// A proxy may close, ignore or answer any other path than those of writes and probes.
func TestConformanceOfWritesWithoutAPrincipalQuery(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		endpoint := startMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
			assert.Contains(t, []string{"/healthz", "/v1/transactions"}, request.URL.Path)
			assert.Empty(t, request.Header.Get("Ledger-Principal"))
			if request.URL.Path == "/healthz" {
				writer.WriteHeader(http.StatusNotFound)
				return
			}
			writer.Header().Set("Ledger-Id", mockLedgerID)
			fmt.Fprint(writer, mockCommitBody)
		})
		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: writeTokenDirectory(t, "token"), Endpoints: []string{endpoint}})
		d.openOutbox(t.TempDir())
		d.appendEntries(newPutEntry("key", nil))
		require.Len(t, d.runCommand(flushCommand), 1)
		d.putValue("key", nil)
	})
}

func TestConformanceOfAProxyThatRepeatsAWriteAfterAChangeOfPrincipal(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		options := cluster.GetClientOptions()
		admin, proxy := connectToCluster(t, options), newReverseProxy(t, options)
		for name, entryCount := range map[string]int{"commit": 0, "entry": 1, "batch": 3} {
			if entryCount > 0 && !hasOutbox(t) {
				continue
			}
			token, executed, resumed := strings.Repeat(name, 8), make(chan struct{}), make(chan struct{})
			addTokenPrincipal(ctx, t, options, name, token)
			var hasRepeated atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.ContentLength > 0 && !hasRepeated.Swap(true) {
					body, err := io.ReadAll(request.Body)
					assert.NoError(t, err)
					request.Body = io.NopCloser(bytes.NewReader(body))
					proxy.ServeHTTP(httptest.NewRecorder(), request)
					close(executed)
					select {
					case <-resumed:
					case <-t.Context().Done():
					}
					request.Body = io.NopCloser(bytes.NewReader(body))
				}
				proxy.ServeHTTP(writer, request)
			}))
			t.Cleanup(server.Close)
			d := startDriver(ctx, t, program, conformance.Configuration{Credentials: writeTokenDirectory(t, token), Endpoints: []string{server.URL}, AttemptTimeoutSeconds: 3600})
			increment := formatEntry(`{"writes":[{"key":%q,"add":1}]}`, name)
			if entryCount == 0 {
				d.sendCommand(newCommit(increment))
			} else {
				d.openOutbox(t.TempDir())
				d.appendEntries(append(slices.Repeat([]conformance.Entry{newPutEntry("other", nil)}, entryCount-1), increment)...)
				d.sendCommand(flushCommand)
			}
			select {
			case <-executed:
			case <-ctx.Done():
				require.FailNow(t, "no write reached the node", name)
			}
			runCommand(ctx, t, "principal", "revoke", name, "--credentials", cluster.AdminDirectory)
			addTokenPrincipal(ctx, t, options, name+"-2", token)
			close(resumed)

			requireOneExecution(ctx, t, admin, d, name)
		}
	})
}

func TestConformanceOfAReassignedTokenThatAProxyAdds(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		options := cluster.GetClientOptions()
		admin := connectToCluster(t, options)
		for _, name := range []string{"commit", "anonymous-reads", "outbox"} {
			if name == "outbox" && !hasOutbox(t) {
				continue
			}
			token := strings.Repeat(name, 8)
			addTokenPrincipal(ctx, t, options, name, token)
			executed, resumed := make(chan struct{}), make(chan struct{})
			upstream, err := url.Parse(startLossyProxy(t, options, http.StatusOK, executed, resumed))
			require.NoError(t, err)
			proxy := httputil.NewSingleHostReverseProxy(upstream)
			proxy.Transport = &http.Transport{DisableKeepAlives: true}
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if name != "anonymous-reads" || request.Method == http.MethodPost {
					request.Header.Set("Authorization", "Bearer "+token)
				}
				proxy.ServeHTTP(writer, request)
			}))
			t.Cleanup(server.Close)
			d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{server.URL}, AttemptTimeoutSeconds: 3600})
			increment := formatEntry(`{"writes":[{"key":%q,"add":1}]}`, name)
			if name == "outbox" {
				d.openOutbox(t.TempDir())
				d.appendEntries(increment)
				d.sendCommand(flushCommand)
			} else {
				d.sendCommand(newCommit(increment))
			}
			select {
			case <-executed:
			case <-ctx.Done():
				require.FailNow(t, "no write reached the node", name)
			}
			runCommand(ctx, t, "principal", "revoke", name, "--credentials", cluster.AdminDirectory)
			addTokenPrincipal(ctx, t, options, name+"-2", token)
			close(resumed)

			requireOneExecution(ctx, t, admin, d, name)
		}
	})
}

// Such a client needs no probe for the ledger's ID or the cluster's time.
func TestClientWithLedgerIDAndRequestNumbersNamesThePrincipalOfAProxy(t *testing.T) {
	ctx, token := t.Context(), strings.Repeat("token", 8)
	options := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true}).GetClientOptions()
	require.NotEmpty(t, options.LedgerID)
	addTokenPrincipal(ctx, t, options, "gate", token)
	proxy, principalHeaders := newReverseProxy(t, options), make(chan string, 100)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		principalHeaders <- request.Header.Get("Ledger-Principal")
		request.Header.Set("Authorization", "Bearer "+token)
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	terminal := connectToCluster(t, client.Options{Endpoints: []string{server.URL}, LedgerID: options.LedgerID, ClientID: "gate", FirstRequestNumber: 1})
	_, err := terminal.Put(ctx, "key", nil)
	require.NoError(t, err)
	require.Equal(t, []string{"?", "gate"}, []string{<-principalHeaders, <-principalHeaders}, "principals of the write's requests")
}
