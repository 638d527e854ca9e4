//go:build process

package tests

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	testSecret       = "0c5d6f3e-8a41-4b7e-9d52-6e1f0a7c3b98"
	transactionsPath = "/v1/transactions"
	streamPath       = "/v1/transactions/stream"
)

// wireResult is the answer to one transaction. Its Code is empty for a commit.
type wireResult struct {
	TransactionID string `json:"transaction_id"`
	Sums          map[string]string
	Outcome       string
	Error         struct {
		Code, Part, Principal string
		LastNumber            string `json:"last_request_number"`
		CommittedID           string `json:"transaction_id"`
	}
}

// wireClient sends requests as one principal to one node, without a client library.
type wireClient struct {
	t          *testing.T
	ctx        context.Context
	endpoint   string
	httpClient *http.Client
}

func newWireClient(ctx context.Context, t *testing.T, options client.Options, node *localcluster.Node) *wireClient {
	httpClient := localcluster.NewHTTPClient(options, false)
	t.Cleanup(httpClient.CloseIdleConnections)
	return &wireClient{t: t, ctx: ctx, endpoint: node.Endpoint, httpClient: httpClient}
}

// addWriter adds a principal, and returns its options.
func addWriter(ctx context.Context, t *testing.T, c *localcluster.Cluster, name string) client.Options {
	directory := filepath.Join(t.TempDir(), name)
	runCommand(ctx, t, "principal", "add", name, "--grant", "read,write", "--output-dir", directory, "--credentials", c.AdminDirectory)
	options, err := client.LoadCredentials(directory)
	require.NoError(t, err)
	return options
}

// sendOnce returns nil unless each line has a result that is not retryable. headers holds names and values.
func (w *wireClient) sendOnce(path, body string, headers ...string) (results []wireResult) {
	request, err := http.NewRequestWithContext(w.ctx, http.MethodPost, w.endpoint+path, strings.NewReader(body))
	if err != nil {
		return nil
	}
	request.Header.Set("Content-Type", "application/json")
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := w.httpClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	for decoder, hasFailed := json.NewDecoder(response.Body), false; ; {
		var result wireResult
		switch err := decoder.Decode(&result); {
		case err == io.EOF:
			return results
		case err != nil, !hasFailed && slices.Contains([]string{"unavailable", "timeout", "quorum_lost", "overloaded"}, result.Error.Code):
			return nil
		}
		results, hasFailed = append(results, result), hasFailed || result.Error.Code != ""
	}
}

func (w *wireClient) sendLines(path, body string, headers ...string) (results []wireResult) {
	w.t.Helper()
	waitUntil(w.ctx, w.t, "the request is answered", func() bool {
		results = w.sendOnce(path, body, headers...)
		return results != nil
	})
	return results
}

func (w *wireClient) sendTransaction(body string, headers ...string) wireResult {
	w.t.Helper()
	return w.sendLines(transactionsPath, body, headers...)[0]
}

func listCodes(results []wireResult) (codes []string) {
	for _, result := range results {
		codes = append(codes, result.Error.Code)
	}
	return codes
}

// formatAddition returns a line that adds 1 to key. fields is empty or ends with a comma.
func formatAddition(key, fields string, arguments ...any) string {
	return fmt.Sprintf(`{%s"writes":[{"key":%q,"add":1}]}`+"\n", fmt.Sprintf(fields, arguments...), key)
}

func formatOrderedAddition(number, after uint64, firstLedger string) string {
	return formatAddition("count", `"session":%q,"request_number":"%d","after":"%d","first_ledger":%q,`, testSecret, number, after, firstLedger)
}

func getLedgerID(t *testing.T, c *localcluster.Cluster) string {
	genesis, err := config.LoadGenesis(c.GetConfigDirectory())
	require.NoError(t, err)
	return genesis.LedgerID
}

// restoreCurrentState restores all that c has committed, with this build.
func restoreCurrentState(ctx context.Context, t *testing.T, c *localcluster.Cluster, flags ...string) *localcluster.Cluster {
	connection, location := connectToCluster(t, c.GetClientOptions()), t.TempDir()
	result, err := connection.Put(ctx, "end", nil)
	require.NoError(t, err)
	_, err = connection.GetReceipt(ctx, result.TransactionID)
	require.NoError(t, err)
	runCommand(ctx, t, listBackupArguments(c, location)...)
	child, _ := startChildCluster(ctx, t, c, 1, append([]string{"restore", location}, flags...)...)
	return child
}

// requireVoidReceipt requires that the newest record of a session is verified as void.
func requireVoidReceipt(ctx context.Context, t *testing.T, c *localcluster.Cluster) {
	last, err := connectToCluster(t, c.GetClientOptions()).Put(ctx, "marker", nil)
	require.NoError(t, err)
	id, output := last.TransactionID, ""
	for !strings.Contains(output, ledger.SessionMarker) {
		id.Version--
		receipt := runCommand(ctx, t, "receipt", "get", id.String(), "--endpoints", c.Nodes[0].Endpoint)
		output = runWithInput(ctx, t, 0, strings.NewReader(receipt), "receipt", "verify", "-", "--trust", c.TrustPath)
	}
	require.Contains(t, output, "was not executed", "verdict on a void record")
	require.NotContains(t, output, "is committed")
}

func TestSessionExecutesOnceUnderAnyPrincipal(t *testing.T) {
	t.Parallel()
	const number = 1886929958421902244
	c := startSecuredCluster(t)
	first, second := newWireClient(c.ctx, t, addWriter(c.ctx, t, c.Cluster, "first"), c.Nodes[0]), newWireClient(c.ctx, t, addWriter(c.ctx, t, c.Cluster, "second"), c.Nodes[1])
	body := formatAddition("count", `"client_id":"gate","session":%q,"request_number":"%d",`, testSecret, number)
	expected := first.sendTransaction(body)
	require.Equal(t, map[string]string{"count": "1"}, expected.Sums)
	require.Equal(t, expected, second.sendTransaction(body), "result of the second principal")
	require.Equal(t, "request_conflict", second.sendTransaction(strings.Replace(body, "count", "other", 1)).Error.Code)

	publicID := ledger.FormatSessionID("gate", testSecret)
	_, history := c.sendAs(c.GetClientOptions(), http.MethodGet, "/v1/history/count", "")
	require.Contains(t, history, fmt.Sprintf(`"principal":"first","client_id":%q,"request_number":%d,"request_number_string":"%[2]d"`, publicID, number))
	for _, clientID := range []string{publicID, publicID + ".3@0123abcd"} {
		require.Equal(t, "permission_denied", second.sendTransaction(formatAddition("count", `"client_id":%q,"request_number":5,`, clientID)).Error.Code, "code of a public ID")
	}
	outsider := newWireClient(c.ctx, t, c.loadOptions(c.addPrincipal("outsider", "--grant", "write:elsewhere/")), c.Nodes[2])
	require.Equal(t, "permission_denied", outsider.sendTransaction(body).Error.Code)
	require.Equal(t, "second", second.sendTransaction(body, "Ledger-Principal", "first").Error.Principal)

	chosen := formatAddition("chosen", `"client_id":"containerscanner.1@0123abcd","request_number":1799403264000,`)
	first.sendTransaction(chosen)
	require.Equal(t, "2", second.sendTransaction(chosen).Sums["chosen"], "sum after two principals have used one chosen ID")
}

func TestOrderedRequestsKeepTheirOrderAndTheirVoidsOutlastRestores(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	connect := func() *wireClient { return newWireClient(ctx, t, c.GetClientOptions(), c.Nodes[0]) }
	w, firstID := connect(), getLedgerID(t, c)
	first := w.sendTransaction(formatOrderedAddition(10, 0, firstID))
	early := w.sendTransaction(formatOrderedAddition(30, 20, firstID))
	require.Equal(t, []string{"out_of_order", "10"}, []string{early.Error.Code, early.Error.LastNumber})
	altered := w.sendLines(streamPath, "\x00"+formatOrderedAddition(20, 0, firstID)+formatOrderedAddition(30, 0, firstID))
	require.Equal(t, []string{"invalid_request", "unavailable"}, listCodes(altered), "codes of a stream with an altered line")
	require.Equal(t, "syntax", altered[0].Error.Part)
	require.Equal(t, []string{"", ""}, listCodes(w.sendLines(streamPath, formatOrderedAddition(20, 0, firstID)+formatOrderedAddition(30, 20, firstID))))
	require.Equal(t, "request_superseded", w.sendTransaction(formatOrderedAddition(25, 20, firstID)).Error.Code)
	requireVoidReceipt(ctx, t, c)

	c = restoreCurrentState(ctx, t, c)
	w = connect()
	require.Equal(t, first, w.sendTransaction(formatOrderedAddition(10, 0, firstID)))
	require.Equal(t, "ledger_restored", w.sendTransaction(formatOrderedAddition(40, 0, firstID)).Error.Code, "code of a request from before the restore")
	const chosen = `"client_id":"gate-17","request_number":1,`
	require.Equal(t, "ledger_restored", w.sendTransaction(formatAddition("chosen", chosen)).Error.Code)
	require.Empty(t, w.sendTransaction(formatAddition("chosen", chosen+`"first_ledger":%q,`, getLedgerID(t, c)[:8])).Error.Code)

	// A copy of the sender first sends the void request to the third ledger.
	c = restoreCurrentState(ctx, t, c)
	w = connect()
	require.Equal(t, "ledger_restored", w.sendTransaction(formatOrderedAddition(40, 0, getLedgerID(t, c))).Error.Code, "code of a void request after a further restore")
	require.Equal(t, "4", w.sendTransaction(formatOrderedAddition(50, 40, getLedgerID(t, c))).Sums["count"])
	export := runCommand(ctx, t, "audit", "export", filepath.Join(c.Nodes[0].DataDirectory, "ledger"), "--trust", c.TrustPath)
	require.NotContains(t, export, `"writes":[]`)

	c = restoreCurrentState(ctx, t, c, "--skip-history")
	retry := connect().sendTransaction(formatOrderedAddition(10, 0, firstID))
	require.Equal(t, first.TransactionID, cmp.Or(retry.TransactionID, retry.Error.CommittedID))
	stopAndAudit(ctx, t, c)
}

func TestIdempotencyKeyExecutesOnce(t *testing.T) {
	t.Parallel()
	const header = "Idempotency-Key"
	c := startSecuredCluster(t)
	first, second := newWireClient(c.ctx, t, c.GetClientOptions(), c.Nodes[0]), newWireClient(c.ctx, t, c.GetClientOptions(), c.Nodes[1])
	body := formatAddition("count", "")
	expected := first.sendLines("/v1/kv/count", `{"add":1}`, header, "scan-1")[0]
	require.Equal(t, "1", expected.Sums["count"])
	require.Equal(t, expected, second.sendTransaction(body, header, `"scan-1"`), "result of the retry")
	require.Equal(t, "request_conflict", second.sendTransaction(formatAddition("other", ""), header, "scan-1").Error.Code)
	lines := first.sendLines(streamPath, body+body, header, "scan-2")
	require.Equal(t, "3", lines[1].Sums["count"])
	require.Equal(t, lines, second.sendLines(streamPath, body+body, header, "scan-2"))
	require.Equal(t, "4", newWireClient(c.ctx, t, addWriter(c.ctx, t, c.Cluster, "other"), c.Nodes[2]).sendTransaction(body, header, "scan-1").Sums["count"], "sum of another principal")

	withID := formatAddition("count", `"client_id":"gate-17","request_number":1,`)
	require.Equal(t, "header", first.sendTransaction(withID, header, "scan-3").Error.Part)
	require.Equal(t, []string{"", "invalid_request", "unavailable"}, listCodes(first.sendLines(streamPath, body+withID+body, header, "scan-3")))
	require.Equal(t, "header", first.sendTransaction(body, header, strings.Repeat("k", 256)).Error.Part)
}

// formatOutboxEntry returns the line and the headers with which an outbox of release 0.2.0 sends an entry.
func formatOutboxEntry(opening string, index int, number uint64, entryLedgerID, batchLedgerID string) (line string, headers []string) {
	line = formatAddition(opening, `"client_id":"gate.%s.%d%s","request_number":%d,`, opening, index, ledger.GetClientTag(entryLedgerID), number)
	return line, []string{"Ledger-Match-Tags", "*", "Ledger-Match-Principals", "retained", "Ledger-Batch-Tag", ledger.GetClientTag(batchLedgerID)}
}

func getOutboxNumber(appendTime time.Time) uint64 {
	return uint64(appendTime.UnixMilli()) << 20
}
