//go:build process

package tests

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// runWithDeployedProxies runs check once for each configuration in deploy/, on a cluster of its own.
func runWithDeployedProxies(t *testing.T, check func(t *testing.T, c *securedCluster, program, configuration string)) {
	t.Parallel()
	for program, fileName := range proxyFileNames {
		t.Run(program, func(t *testing.T) { check(t, startSecuredCluster(t), program, readDeployFile(t, fileName)) })
	}
}

func formatWriteLines(prefix string, lineCount, valueBytes int) string {
	var lines strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&lines, `{"writes":[{"key":"%s%d","value":"%s"}]}`+"\n", prefix, index, strings.Repeat("v", valueBytes))
	}
	return lines.String()
}

// requireStreamsWork runs an import, a watch and one stream of streamMiB through a proxy.
func (c *securedCluster) requireStreamsWork(proxyURL string, streamMiB int) {
	flags := []string{"--credentials", c.AdminDirectory, "--endpoints", proxyURL, "--timeout=1m"}
	runWithInput(c.ctx, c.t, 0, strings.NewReader(formatWriteLines("row/", 25, 100_000)), append([]string{"import", "-"}, flags...)...)
	events := runCommand(c.ctx, c.t, append([]string{"watch", "row/", "--json", "--after=1.1", "--limit=25"}, flags...)...)
	require.Equal(c.t, 25, strings.Count(events, strings.Repeat("v", 100_000)))
	require.Contains(c.t, events, `"row/24"`)

	// The padding exceeds the socket buffers, so the first results are ready before the body's end.
	body := strings.ReplaceAll(formatWriteLines("line/", 4000, 1), "\n", strings.Repeat(" ", 256*streamMiB-50)+"\n")
	status, results := c.sendAs(c.getOptionsFor(proxyURL), "POST", "/v1/transactions/stream?timeout=1m", body)
	require.Equal(c.t, http.StatusOK, status, results)
	require.Equal(c.t, 4000, strings.Count(results, `"committed"`))
}

func TestImportAndWatchWorkThroughDefaultNginx(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	proxyURL, _ := c.startProxy("nginx", defaultNginxConfiguration, c.GetEndpoints())
	c.requireStreamsWork(proxyURL, 1)
	_, err := c.newClient(c.getOptionsFor(proxyURL)).Put(c.ctx, "large", make([]byte, transaction.MaxValueBytes))
	require.ErrorContains(t, err, "client_max_body_size")
	require.Equal(t, client.OutcomeNotSubmitted, client.GetOutcome(err))
}

func TestDeployedProxiesPassEveryKindOfRequest(t *testing.T) {
	runWithDeployedProxies(t, func(t *testing.T, c *securedCluster, program, configuration string) {
		proxyURL, connectionURL := c.startProxy(program, configuration, c.GetEndpoints())
		options := c.getOptionsFor(proxyURL)
		connection := c.newClient(options)
		for _, path := range []string{"a//b", "a%2Fb", "a%252Fb", "a/../b", "a/%2E/b/", "a%20b+c", "%3F%23%0A", "%C3%A9;x.html", strings.Repeat("%25", transaction.MaxKeyBytes)} {
			status, body := c.sendAs(options, "PUT", "/v1/kv/"+path, path)
			require.Equal(t, http.StatusOK, status, body)
			key, err := url.PathUnescape(path)
			require.NoError(t, err)
			for _, reader := range []*client.Client{c.admin, connection} {
				item, err := reader.Get(c.ctx, key)
				require.NoError(t, err, path)
				require.Equal(t, path, string(item.Value))
			}
		}
		c.runAs(c.AdminDirectory, 0, "backup", t.TempDir(), "--endpoints", proxyURL)
		c.requireStreamsWork(proxyURL, 16)

		var largest client.Transaction
		for _, key := range []string{"0", "1", "2", "3"} {
			largest.Writes = append(largest.Writes, client.Write{Key: key, Value: bytes.Repeat([]byte{0xff}, transaction.MaxContentBytes/4-len(key))})
		}
		_, err := connection.Commit(c.ctx, largest)
		require.NoError(t, err)

		options.Token = ""
		status, _ := c.sendAs(options, "GET", "/v1/kv/0", "")
		require.Equal(t, http.StatusUnauthorized, status)
		if program == "haproxy" {
			require.Contains(t, c.runAs(c.addPrincipal("gate", "--certificate"), 0, "principal", "whoami", "--endpoints", connectionURL), "gate")
		}
		misnamedURL, _ := c.startProxy(program, strings.ReplaceAll(configuration, "ledger.example", "other.example"), c.GetEndpoints())
		_, body := c.sendAs(c.getOptionsFor(misnamedURL), "GET", "/v1/whoami", "")
		require.Contains(t, body, "the proxy", "the proxy must verify the nodes' certificates")
	})
}

// listRepeatedWrites loses the response to each kind of write without a request ID, and returns those that the proxy sent again.
func (c *securedCluster) listRepeatedWrites(program, configuration, prefix string) (repeated []string) {
	var dropsResponse atomic.Bool
	proxyURL, _ := c.startProxy(program, configuration, c.startLossyRelays(&dropsResponse))
	httpClient := localcluster.NewHTTPClient(c.GetClientOptions(), true)
	defer httpClient.CloseIdleConnections()
	const creation = `{"conditions":[{"key":"KEY","exists":false}],"writes":[{"key":"KEY","value":"v"}]}`
	for index, write := range []struct{ method, path, body string }{
		{"PUT", "/v1/kv/KEY", "v"}, {"DELETE", "/v1/kv/KEY", ""}, {"POST", "/v1/transactions", creation}, {"POST", "/v1/transactions/stream", creation},
	} {
		key := fmt.Sprint(prefix, index)
		request, err := http.NewRequestWithContext(c.ctx, write.method, proxyURL+strings.ReplaceAll(write.path, "KEY", key), strings.NewReader(strings.ReplaceAll(write.body, "KEY", key)))
		require.NoError(c.t, err)
		switch write.method {
		case http.MethodPut:
			request.Header.Set("If-None-Match", "*")
		case http.MethodDelete:
			created, err := c.admin.Put(c.ctx, key, []byte("v"))
			require.NoError(c.t, err)
			request.Header.Set("If-Match", fmt.Sprintf("%q", created.TransactionID))
		default:
			request.Header.Set("Content-Type", "application/json")
		}
		var body []byte
		dropsResponse.Store(true)
		waitUntil(c.ctx, c.t, "the proxy uses a node again", func() bool {
			// HAProxy closes the client's connection if a reused one to a node closes.
			if response, err := httpClient.Do(request.Clone(c.ctx)); err == nil {
				body, _ = io.ReadAll(response.Body)
				response.Body.Close()
			}
			request.Body, _ = request.GetBody()
			return !dropsResponse.Load()
		})
		_, err = c.admin.Get(c.ctx, key)
		require.Equal(c.t, write.method == http.MethodDelete, errors.Is(err, client.ErrNotFound), "the write must have committed")
		if bytes.Contains(body, []byte(`"outcome":"refused"`)) {
			repeated = append(repeated, write.method)
		} else if body != nil {
			require.Regexp(c.t, `"outcome":"unknown"|502 Bad Gateway`, string(body))
		}
	}
	return repeated
}

func TestDeployedProxiesNeverRepeatAWriteWithoutRequestID(t *testing.T) {
	runWithDeployedProxies(t, func(t *testing.T, c *securedCluster, program, configuration string) {
		require.Empty(t, c.listRepeatedWrites(program, configuration, "deployed/"))
		// The control: these configurations commit a write and report it as refused.
		retrying := map[string]string{"nginx": defaultNginxConfiguration, "haproxy": strings.Replace(configuration, "conn-failure", "all-retryable-errors", 1)}
		require.Subset(t, c.listRepeatedWrites(program, retrying[program], "retrying/"), []string{"PUT", "DELETE"})
	})
}

// The response to a repeated write would describe only the last attempt, so a request ID does not make the repetition safe.
func TestDeployedProxiesReportALostResponseAsUnknown(t *testing.T) {
	runWithDeployedProxies(t, func(t *testing.T, c *securedCluster, program, configuration string) {
		httpClient := localcluster.NewHTTPClient(c.GetClientOptions(), true)
		defer httpClient.CloseIdleConnections()
		for path, header := range map[string]http.Header{
			"/v1/kv/container":        {"Ledger-Client-Id": {"gate"}, "Ledger-Request-Number": {"1"}},
			"/v1/kv/..%2F..%2Freadyz": {},
		} {
			var dropsResponse atomic.Bool
			dropsResponse.Store(true)
			proxyURL, _ := c.startProxy(program, configuration, c.startLossyRelays(&dropsResponse))
			var body []byte
			waitUntil(c.ctx, t, "the write reaches a node", func() bool {
				request, err := http.NewRequestWithContext(c.ctx, http.MethodPut, proxyURL+path, strings.NewReader("v"))
				require.NoError(t, err)
				request.Header, body = header.Clone(), nil
				if response, err := httpClient.Do(request); err == nil {
					body, _ = io.ReadAll(response.Body)
					response.Body.Close()
				}
				return !dropsResponse.Load()
			})
			if body != nil { // HAProxy may close the connection instead.
				require.Contains(t, string(body), `"outcome":"unknown"`, path)
			}
		}
	})
}

func TestDeployedProxiesSurviveNodeFailures(t *testing.T) {
	runWithDeployedProxies(t, func(t *testing.T, c *securedCluster, program, configuration string) {
		proxyURL, _ := c.startProxy(program, configuration, c.GetEndpoints())
		options := c.getOptionsFor(proxyURL)
		connection := c.newClient(options)
		const writerCount, writeCount = 8, 100
		var writers errgroup.Group
		for writerIndex := range writerCount {
			writers.Go(func() (err error) {
				for index := 0; index < writeCount && err == nil; index++ {
					key := fmt.Sprintf("load/%d/%d", writerIndex, index)
					_, err = connection.Put(c.ctx, key, []byte("v"), client.RequireAbsent(key))
				}
				return err
			})
		}
		leader, err := c.WaitForLeader(c.ctx)
		require.NoError(t, err)
		watchedKeys := map[string]bool{}
		for event, err := range connection.Watch(c.ctx, client.WatchOptions{Prefix: "load/", After: ledger.GenesisID}) {
			require.NoError(t, err)
			require.False(t, watchedKeys[event.Writes[0].Key])
			if watchedKeys[event.Writes[0].Key] = true; len(watchedKeys) == writerCount {
				require.NoError(t, leader.Kill())
			} else if len(watchedKeys) == writerCount*writeCount {
				break
			}
		}
		require.NoError(t, writers.Wait())

		// The node listens again, but is not ready without its peers.
		c.Network.GetBoundaryLinks(leader.ID).Cut()
		require.NoError(t, leader.Start())
		waitForStatus := func(options client.Options, path string, expected ...int) {
			consecutiveCount := 0
			waitUntil(c.ctx, t, fmt.Sprint(path, " answers ", expected), func() bool {
				consecutiveCount++
				if status, _ := c.sendAs(options, "GET", path, ""); !slices.Contains(expected, status) {
					consecutiveCount = 0
				}
				return consecutiveCount == 3*len(c.Nodes)
			})
		}
		waitForStatus(leader.GetClientOptions(), "/readyz", http.StatusServiceUnavailable)
		// A new proxy has no memory of the node's failure.
		proxyURL, _ = c.startProxy(program, configuration, c.GetEndpoints())
		waitForStatus(c.getOptionsFor(proxyURL), "/readyz", http.StatusOK)
		c.Network.GetAllLinks().Cut()
		waitForStatus(c.getOptionsFor(proxyURL), "/readyz", http.StatusServiceUnavailable, http.StatusGatewayTimeout)
	})
}
