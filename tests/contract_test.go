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

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

type response struct {
	statusCode int
	body       string

	TransactionID ledger.TransactionID `json:"transaction_id"`
	ReadAt        ledger.TransactionID `json:"read_at"`
	Status        string               `json:"status"`
	Value         string               `json:"value"`
	Outcome       string               `json:"outcome"`
	HasMore       bool                 `json:"has_more"`
	Items         []struct{ Key, Value string }
	Error         struct {
		Code           string `json:"code"`
		ConditionIndex int    `json:"condition_index"`
	}
}

// sendRequest makes one attempt over plain HTTP, as a client in any language would.
func sendRequest(ctx context.Context, t *testing.T, node *localcluster.Node, method, path, body string) response {
	t.Helper()
	return sendRequestWithClient(ctx, t, http.DefaultClient, node, method, path, body)
}

func sendRequestWithClient(ctx context.Context, t *testing.T, httpClient *http.Client, node *localcluster.Node, method, path, body string) response {
	t.Helper()
	request, err := http.NewRequestWithContext(ctx, method, node.Endpoint+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	request.Close = true
	reply, err := httpClient.Do(request)
	require.NoError(t, err)
	defer reply.Body.Close()
	content, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	result := response{statusCode: reply.StatusCode, body: string(content)}
	require.NoError(t, json.NewDecoder(strings.NewReader(result.body)).Decode(&result), result.body)
	return result
}

// sendUntilAnswered repeats a request that the contract says to repeat.
func sendUntilAnswered(ctx context.Context, t *testing.T, node *localcluster.Node, method, path, body string) (result response) {
	t.Helper()
	waitUntil(ctx, t, method+" "+path+" is answered", func() bool {
		result = sendRequest(ctx, t, node, method, path, body)
		return result.statusCode != http.StatusServiceUnavailable && result.statusCode != http.StatusGatewayTimeout
	})
	return result
}

func formatHandoff(number int, from, to string) string {
	return fmt.Sprintf(`{"client_id": "gate-17", "request_number": %d,
		"conditions": [{"key": "event/%[1]d", "exists": false}, {"key": "container/A", "value": %q}],
		"writes": [{"key": "container/A", "value": %q}, {"key": "event/%[1]d", "value": "handed over"}]}`, number, from, to)
}

func TestOutcomesSurviveElectionsAndRestarts(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{})
	post := func(node *localcluster.Node, body string) response {
		return sendUntilAnswered(ctx, t, node, http.MethodPost, "/v1/transactions", body)
	}
	require.Equal(t, http.StatusOK, sendUntilAnswered(ctx, t, cluster.Nodes[0], http.MethodPut, "/v1/kv/container/A", "ship").statusCode)

	// Request 1 is refused now, and its condition holds once request 2 commits.
	refusedBody, committedBody := formatHandoff(1, "yard", "never"), formatHandoff(2, "ship", "yard")
	require.Equal(t, http.StatusConflict, post(cluster.Nodes[1], refusedBody).statusCode)
	committed := post(cluster.Nodes[2], committedBody)
	require.Equal(t, "committed", committed.Status)

	checkEveryNode := func() {
		for _, node := range cluster.Nodes {
			refused := post(node, refusedBody)
			require.Equal(t, "refused", refused.Outcome, refused.body)
			require.Equal(t, 1, refused.Error.ConditionIndex)
			require.Equal(t, committed.TransactionID, post(node, committedBody).TransactionID)
			require.Equal(t, "request_conflict", post(node, formatHandoff(2, "yard", "never")).Error.Code)
			read := sendUntilAnswered(ctx, t, node, http.MethodGet, "/v1/kv/container/A", "")
			require.Equal(t, "yard", read.Value)
			require.Equal(t, committed.TransactionID, read.TransactionID)
			require.Equal(t, "committed", sendUntilAnswered(ctx, t, node, http.MethodGet, "/v1/transactions/"+committed.TransactionID.String(), "").Status)
		}
	}
	checkEveryNode()

	leader, err := cluster.WaitForLeader(ctx)
	require.NoError(t, err)
	require.NoError(t, leader.Terminate(ctx))
	require.NoError(t, leader.Start())
	require.NoError(t, cluster.WaitUntilReady(ctx))
	checkEveryNode()

	for _, node := range cluster.Nodes {
		require.NoError(t, node.Kill())
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Start())
	}
	require.NoError(t, cluster.WaitUntilReady(ctx))
	checkEveryNode()

	stopAndAudit(ctx, t, cluster)
	exported := runCommand(ctx, t, "audit", "export", cluster.Nodes[0].GetLedgerDirectory())
	require.Equal(t, 1, strings.Count(exported, "gate-17"))
	require.NotContains(t, exported, "never")
}

func TestAcceptedWriteAndSessionRead(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3})
	get := func(path string) response {
		return sendUntilAnswered(ctx, t, cluster.Nodes[2], http.MethodGet, path, "")
	}

	// An accepted ID can become invalid in an election; the request is then sent again.
	var id ledger.TransactionID
	waitUntil(ctx, t, "an accepted write commits", func() bool {
		id = sendUntilAnswered(ctx, t, cluster.Nodes[0], http.MethodPost, "/v1/transactions?wait=accepted",
			`{"client_id": "c", "request_number": 1, "writes": [{"key": "k", "value": "v"}]}`).TransactionID
		return get("/v1/transactions/"+id.String()).Status == "committed"
	})
	require.Equal(t, "v", get("/v1/kv/k?consistency=session&min_transaction_id="+id.String()).Value)

	otherTerm := ledger.TransactionID{Term: id.Term + 1000, Version: id.Version}
	require.Equal(t, "invalid", get("/v1/transactions/"+otherTerm.String()).Status)
	require.Equal(t, "transaction_invalid", get("/v1/kv/k?consistency=session&min_transaction_id="+otherTerm.String()).Error.Code)
	otherTerm.Version += 1000
	require.Equal(t, "unknown", get("/v1/transactions/"+otherTerm.String()).Status)
}

func TestStreamExecutesInOrder(t *testing.T) {
	t.Parallel()
	const lineCount = 2500
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3})
	var lines strings.Builder
	lines.WriteString(`{"writes": [{"key": "counter", "value": "0"}]}` + "\n")
	for number := 1; number < lineCount; number++ {
		fmt.Fprintf(&lines, `{"conditions": [{"key": "counter", "value": "%d"}], "writes": [{"key": "counter", "value": "%d"}, {"key": "row/%04[2]d", "value": "x"}]}`+"\n", number-1, number)
	}
	results := sendRequest(ctx, t, cluster.Nodes[1], http.MethodPost, "/v1/transactions/stream?timeout=60s", lines.String())
	require.Equal(t, lineCount, strings.Count(results.body, `"committed"`))

	page := sendUntilAnswered(ctx, t, cluster.Nodes[0], http.MethodGet, "/v1/kv?prefix=row/&start_after=row/0099&limit=2", "")
	require.True(t, page.HasMore)
	require.Equal(t, []struct{ Key, Value string }{{"row/0100", "x"}, {"row/0101", "x"}}, page.Items)
	stopAndAudit(ctx, t, cluster)
}

func TestIsolatedLeaderRefusesAndLeavesNoTrace(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{UseProxies: true})
	leader, err := cluster.WaitForLeader(ctx)
	require.NoError(t, err)
	links := cluster.Network.GetBoundaryLinks(leader.ID)
	links.Cut()

	require.Equal(t, http.StatusServiceUnavailable, sendRequest(ctx, t, leader, http.MethodPut, "/v1/kv/isolated?timeout=60s", "x").statusCode)
	require.Equal(t, http.StatusServiceUnavailable, sendRequest(ctx, t, leader, http.MethodGet, "/v1/kv/isolated?timeout=60s", "").statusCode)
	other := cluster.GetNode(leader.ID%5 + 1)
	require.Equal(t, http.StatusOK, sendUntilAnswered(ctx, t, other, http.MethodPut, "/v1/kv/connected", "x").statusCode)

	links.Reset()
	links.Heal()
	require.Equal(t, http.StatusNotFound, sendUntilAnswered(ctx, t, leader, http.MethodGet, "/v1/kv/isolated", "").statusCode)
	stopAndAudit(ctx, t, cluster)
	require.NotContains(t, runCommand(ctx, t, "audit", "export", leader.GetLedgerDirectory()), "isolated")
}
