//go:build process

package tests

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// sendWithToken sends one request to node, and returns the response with its body.
func sendWithToken(ctx context.Context, t *testing.T, node *localcluster.Node, token, method, target string, body io.Reader, headers ...string) (*http.Response, string) {
	options := node.GetClientOptions()
	options.Token = token
	request, err := http.NewRequestWithContext(ctx, method, node.Endpoint+target, body)
	require.NoError(t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	httpClient := options.NewHTTPClient(0)
	defer httpClient.CloseIdleConnections()
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response, string(content)
}

func addTerminal(ctx context.Context, t *testing.T, admin *client.Client, name string) (token string) {
	token, credential := client.GenerateToken()
	grants := []client.Grant{{Prefix: "container/", Rights: []client.Right{client.RightRead, client.RightWrite}}}
	_, err := admin.PutPrincipal(ctx, client.Principal{Name: name, Grants: grants, Credentials: []client.Credential{credential}})
	require.NoError(t, err)
	return token
}

func TestConformanceOfUsageReports(t *testing.T) {
	runWithClientsThatHave(t, featureAdministration, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true})
		token := addTerminal(ctx, t, connectToCluster(t, cluster.GetClientOptions()), "gate")
		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: cluster.AdminDirectory})
		getUsage := func(metric string) (usage client.Usage) {
			require.NoError(t, json.Unmarshal(d.runCommand(conformance.Command{Operation: conformance.GetUsage, Key: metric, Number: 1})[0].Value, &usage))
			return usage
		}
		// Counts expire, so each try repeats the requests. The sum of three nodes exceeds what one has received.
		tryCount := int64(0)
		waitUntil(ctx, t, "the report adds up the refusals of all nodes", func() bool {
			tryCount++
			for _, node := range cluster.Nodes {
				sendWithToken(ctx, t, node, token, http.MethodPut, "/v1/kv/container/held", strings.NewReader("x"), "If-Match", "*")
				sendWithToken(ctx, t, node, token, http.MethodPut, "/v1/kv/container/large", strings.NewReader(strings.Repeat("x", 100_000)))
			}
			refusals, sizes := getUsage("refusals"), getUsage("bytes")
			if len(refusals.Keys) == 0 || refusals.Keys[0].Refusals <= tryCount || len(sizes.Keys) == 0 || len(refusals.MissingNodeIDs) > 0 {
				return false
			}
			require.Equal(t, []string{"gate", "container/held", "container/large"}, []string{refusals.Principals[0].Name, refusals.Keys[0].Name, sizes.Keys[0].Name})
			require.LessOrEqual(t, refusals.Keys[0].Refusals, 3*tryCount)
			return true
		})
		require.Contains(t, runCommand(ctx, t, "top", "--by", "bytes", "--credentials", cluster.AdminDirectory), "PRINCIPAL")

		require.NoError(t, cluster.GetNode(3).Kill())
		d.putValue("container/after", nil)
		require.Contains(t, getUsage("requests").MissingNodeIDs, ledger.NodeID(3))
		runWithInput(ctx, t, 3, nil, "top", "--credentials", cluster.AdminDirectory)
	})
}

func TestRateLimitAppliesToOnePrincipalAndSlowRequestsAreLogged(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	node, admin := cluster.Nodes[0], connectToCluster(t, cluster.GetClientOptions())
	gate, crane := addTerminal(ctx, t, admin, "gate"), addTerminal(ctx, t, admin, "crane")
	putValue := func(token string) (*http.Response, string) {
		return sendWithToken(ctx, t, node, token, http.MethodPut, "/v1/kv/container/A", strings.NewReader(strings.Repeat("x", 100_000)))
	}
	requireStatus := func(expected int, token string) {
		response, body := putValue(token)
		require.Equal(t, expected, response.StatusCode, body)
	}
	setLimit := func(size string) {
		runCommand(ctx, t, "principal", "update", "gate", "--bytes-per-second", size, "--credentials", cluster.AdminDirectory)
		require.Contains(t, runCommand(ctx, t, "principal", "list", "--credentials", cluster.AdminDirectory), "gate")
	}

	// The first write leaves a debt of 10,000 s.
	setLimit("10")
	requireStatus(http.StatusOK, gate)
	response, body := sendWithToken(ctx, t, node, gate, http.MethodGet, "/v1/kv/container/A", nil)
	require.Equal(t, http.StatusTooManyRequests, response.StatusCode, "status above the rate limit")
	require.Contains(t, body, "bytes_per_second=10")
	require.Regexp(t, `^\d{4,5}$`, response.Header.Get("Retry-After"))
	_, body = sendWithToken(ctx, t, node, gate, http.MethodPost, "/v1/transactions/stream", strings.NewReader(`{"writes":[{"key":"container/B","value":""}]}`+"\n"), "Content-Type", "application/x-ndjson")
	require.Contains(t, body, "exceeds its rate limit", "result of a stream above the rate limit")
	requireStatus(http.StatusOK, crane)
	_, body = sendWithToken(ctx, t, node, gate, http.MethodGet, "/v1/usage", nil)
	require.Contains(t, body, `"keys":[]`, "keys of a caller without audit")
	require.NotContains(t, body, "crane", "principals of a caller without admin")
	setLimit("0")
	requireStatus(http.StatusOK, gate)
	requireStatus(http.StatusOK, gate)

	// The end of the body arrives late.
	const traceparent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
	transaction := fmt.Sprintf(`{"session":%q,"request_number":7,"writes":[{"key":"container/C","value":""}]}`, testSecret)
	waitUntil(ctx, t, "the log has the slow request", func() bool {
		sendWithToken(ctx, t, node, crane, http.MethodPost, "/v1/transactions", io.MultiReader(strings.NewReader(transaction), delayedEnd(400*time.Millisecond)),
			"Content-Type", "application/json", "Traceparent", traceparent)
		return strings.Contains(node.ReadLogTail(), traceparent)
	})
	require.Regexp(t, `msg="slow request".* principal=crane .*client_id=\S+ request_number=7 traceparent=`+traceparent+` duration=\S+ authorize=\S+ receive=\S+ admit=\S+ commit=`, node.ReadLogTail())
	require.NotContains(t, node.ReadLogTail(), testSecret)
}

// delayedEnd is an empty body that takes this long to read.
type delayedEnd time.Duration

func (d delayedEnd) Read([]byte) (int, error) {
	time.Sleep(time.Duration(d))
	return 0, io.EOF
}
