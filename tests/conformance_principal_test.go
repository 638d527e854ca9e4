package tests

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// startLossyProxy discards the response to the first write, closes executed, and ends that connection when resumed is closed.
// Unless whoamiStatus is 200, it routes only writes, and answers /v1/whoami with that status.
func startLossyProxy(t *testing.T, node client.Options, whoamiStatus int, executed, resumed chan struct{}) string {
	upstream, err := url.Parse(node.Endpoints[0])
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(upstream)
	config := node.TLSConfig.Clone()
	config.Certificates, config.GetClientCertificate = nil, nil
	proxy.Transport = &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}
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

func TestConformanceOfATokenThatIsReassignedDuringAWrite(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		options := cluster.GetClientOptions()
		admin := connectToCluster(t, options)
		addPrincipal := func(name, token string) {
			body := fmt.Sprintf(`{"grants":[{"prefix":"","rights":["read","write"]}],"credentials":[{"token_sha256":"%x"}]}`, sha256.Sum256([]byte(token)))
			request, err := http.NewRequestWithContext(ctx, http.MethodPut, options.Endpoints[0]+"/v1/principals/"+name, strings.NewReader(body))
			require.NoError(t, err)
			request.Header.Set("Content-Type", "application/json")
			response, err := options.NewHTTPClient(0).Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
		}
		for name, whoamiStatus := range map[string]int{"commit": 200, "outbox": 200, "commit-after-404": 404, "commit-after-503": 503} {
			directory, token := t.TempDir(), strings.Repeat(name, 8)
			addPrincipal(name, token)
			require.NoError(t, os.WriteFile(filepath.Join(directory, client.TokenFileName), []byte(token), 0o600))
			executed, resumed := make(chan struct{}), make(chan struct{})
			endpoint := startLossyProxy(t, options, whoamiStatus, executed, resumed)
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

			completion := d.readMessage()
			item, err := admin.Get(ctx, name)
			require.NoError(t, err)
			require.Equal(t, "1", string(item.Value), "count of executions of %s", name)
			require.Equal(t, []string{"unauthenticated", "unknown"}, []string{completion.Code, completion.Outcome}, "%s: %s", name, completion.Error)
		}
	})
}

func TestConformanceOfATokenOnARelayingNodeOfAnEarlierRelease(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		var isUpgraded atomic.Bool
		principalHeaders := make(chan string, 100)
		endpoint := startMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.ContentLength > 0:
				principalHeaders <- request.Header.Get("Ledger-Principal")
				fmt.Fprint(writer, mockCommitBody)
			case request.Method == http.MethodPost:
				http.Error(writer, `{"error":{"code":"invalid_request","message":"mock"},"outcome":"refused"}`, http.StatusBadRequest)
			case request.URL.Path == "/v1/whoami" && !isUpgraded.Load():
				writeUnavailableResponse(writer, request, 1)
			default:
				fmt.Fprint(writer, `{"name":"gate"}`)
			}
		})
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, client.TokenFileName), []byte("token"), 0o600))
		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: directory, Endpoints: []string{endpoint}, AttemptTimeoutSeconds: 3600})
		d.putValue("key", nil)
		require.Empty(t, <-principalHeaders)
		isUpgraded.Store(true)
		d.putValue("key", nil)
		require.Equal(t, "gate", <-principalHeaders, "header Ledger-Principal after the upgrade")
	})
}
