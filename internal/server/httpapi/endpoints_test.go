package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

func TestTransactionAndGet(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.postTransaction("", "\uFEFF"+`{"writes":[{"key":"a","value":"\"é\n"},{"key":"b","value_base64":"/wA="},{"key":"c","value":""}]}`).
		requireBody(200, `{"transaction_id":"2.2","status":"committed"}`)
	actual := f.sendRequest("GET", "/v1/kv/a", "")
	actual.requireBody(200, `{"key":"a","value":"\"é\n","transaction_id":"2.2","read_at":"2.2"}`)
	require.Equal(t, `"2.2"`, actual.header.Get("ETag"))
	require.Equal(t, `"2.2"`, f.sendRequest("HEAD", "/v1/kv/a", "").header.Get("ETag"))
	f.sendRequest("POST", "/v1/reads", `{"keys":["b","x","c"]}`).requireBody(200,
		`{"items":[{"key":"b","value_base64":"/wA=","transaction_id":"2.2"},{"key":"c","value":"","transaction_id":"2.2"}],"read_at":"2.2"}`)

	const conditional = `{"client_id":"gate-17","request_number":42,"writes":[{"key":"a","delete":true}],
		"conditions":[{"key":"x","exists":false},{"key":"a","transaction_id":"2.2"},{"key":"c","value":""}]}`
	f.postTransaction("?wait=accepted", conditional).requireBody(202, `{"transaction_id":"2.3","status":"pending"}`)
	f.postTransaction("?wait=accepted", conditional).
		requireBody(409, `{"error":{"code":"condition_failed","message":"condition 1 does not hold","condition_index":1},"outcome":"refused","read_at":"2.3"}`)
	f.sendRequest("GET", "/v1/kv/a", "").requireBody(404, `{"error":{"code":"not_found","message":"the key does not exist"},"read_at":"2.3"}`)
	f.sendRequest("GET", "/v1/transactions/2.3", "").requireBody(200, `{"transaction_id":"2.3","status":"committed"}`)
	f.sendRequest("GET", "/v1/transactions/2.4", "").requireBody(200, `{"transaction_id":"2.4","status":"unknown"}`)
}

func TestPathKeysAreNotNormalized(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	longKey := strings.Repeat("é", transaction.MaxKeyBytes/2)
	for path, expectedKey := range map[string]string{
		"a//b": "a//b", "../x": "../x", "./": "./", "/a": "/a", "a%2Fb": "a/b", "a%252Fb": "a%2Fb", "a+b": "a+b",
		"a%20b%3F%23%00": "a b?#\x00", "http://x/y": "http://x/y", url.PathEscape(longKey): longKey,
	} {
		require.Equal(t, 200, f.sendRequest("PUT", "/v1/kv/"+path, "v").statusCode, path)
		keys := f.backend.getWrittenKeys()
		require.Equal(t, expectedKey, keys[len(keys)-1])
		var item struct{ Key string }
		require.NoError(t, json.Unmarshal([]byte(f.sendRequest("GET", "/v1/kv/"+path, "").body), &item))
		require.Equal(t, expectedKey, item.Key)
	}
}

func TestPostRefusesWriteHeaders(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, path := range []string{"/v1/transactions", "/v1/transactions/stream"} {
		for _, name := range writeHeaders {
			f.sendRequest("POST", path, formatPut("k", "v"), "Content-Type", "application/json", name, "1").
				requireError(400, "invalid_request", "refused", "header "+name+": applies to PUT, POST and DELETE of a key only")
		}
	}
	require.Empty(t, f.backend.getWrittenKeys())
}

func TestConditionalHeaders(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, step := range []struct {
		method, name, value string
		expectedStatus      int
	}{
		{"PUT", "If-Match", "*", 409}, {"PUT", "If-None-Match", "*", 200}, {"PUT", "If-None-Match", "*", 409},
		{"PUT", "If-Match", `"2.2"`, 200}, {"PUT", "If-Match", "2.2", 409}, {"PUT", "If-Match", "2.3", 200},
		{"DELETE", "If-Match", "2.3", 409}, {"DELETE", "If-Match", "*", 200}, {"DELETE", "If-Match", "*", 409},
		{"PUT", "If-Match", "", 400}, {"PUT", "If-Match", `W/"2.2"`, 400}, {"PUT", "If-None-Match", `"2.2"`, 400},
	} {
		require.Equal(t, step.expectedStatus, f.sendRequest(step.method, "/v1/kv/k", "", step.name, step.value).statusCode, "%+v", step)
	}
	require.Equal(t, 200, f.sendRequest("PUT", "/v1/kv/k?timeout=1h", "v", headerClientID, "gate", headerRequestNumber, "7").statusCode)
	f.backend.inspectState(func() {
		require.Equal(t, "gate", f.backend.lastClientID)
		require.EqualValues(t, 7, f.backend.lastNumber)
		require.WithinDuration(t, time.Now().Add(maxTimeout), f.backend.lastDeadline, testTimeout)
	})
}

func TestScan(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, key := range []string{"a", "b 1", "b 2", "b 3", "c"} {
		f.postTransaction("", formatPut(key, "v"))
	}
	f.sendRequest("GET", "/v1/kv?prefix=b+&start_after=b%201&limit=1&consistency=session&min_transaction_id=2.5", "").
		requireBody(200, `{"items":[{"key":"b 2","value":"v","transaction_id":"2.4"}],"has_more":true,"read_at":"2.6"}`)
	f.backend.inspectState(func() {
		require.Equal(t, service.Consistency{Session: true, MinID: ledger.TransactionID{Term: 2, Version: 5}}, f.backend.lastConsistency)
	})
	f.sendRequest("GET", "/v1/kv?prefix=z&start_after=&limit=", "").requireBody(200, `{"items":[],"has_more":false,"read_at":"2.6"}`)
	f.backend.inspectState(func() { require.Zero(t, f.backend.lastConsistency) })
}

func TestPageSizeLimit(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	var keys []string
	for index := range service.MaxPageBytes/maxValueBytes + 1 {
		keys = append(keys, fmt.Sprintf(`"k%02d"`, index))
		require.Equal(t, 200, f.sendRequest("PUT", fmt.Sprintf("/v1/kv/k%02d", index), strings.Repeat("v", maxValueBytes)).statusCode)
	}
	page := f.sendRequest("GET", "/v1/kv", "").body
	require.Equal(t, len(keys)-1, strings.Count(page, `"key"`))
	require.True(t, strings.HasSuffix(page, `"has_more":true,"read_at":"2.18"}`+"\n"))
	require.Equal(t, 3, strings.Count(f.sendRequest("POST", "/v1/reads", `{"keys":[`+strings.Join(keys[:3], ",")+`]}`).body, `"key"`))
	f.sendRequest("POST", "/v1/reads", `{"keys":[`+strings.Join(keys, ",")+`]}`).requireError(413, "too_large", "", "request fewer keys")
}

func TestInvalidRequests(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for target, expectedMessage := range map[string]string{
		"/v1/kv/": "key: is empty", "/v1/kv/%FF": "UTF-8", "/v1/kv/a?limit=1": `unknown query parameter "limit"`,
		"/v1/kv?limit=0": "limit", "/v1/kv?limit=10001": "limit", "/v1/kv?limit=1&limit=2": "duplicate", "/v1/kv?prefix=%z": "prefix",
		"/v1/kv?timeout=5": "timeout", "/v1/kv?timeout=-1s": "timeout", "/v1/kv?consistency=stale": "consistency",
		"/v1/kv?consistency=session": "min_transaction_id", "/v1/kv?min_transaction_id=2.2": "consistency=session",
		"/v1/kv?consistency=session&min_transaction_id=2": "term.sequence", "/v1/transactions/x": "term.sequence",
	} {
		f.sendRequest("GET", target, "").requireError(400, "invalid_request", "", expectedMessage)
	}
	valid := formatPut("k", "v")
	for expectedMessage, actual := range map[string]response{
		"needs a request ID":                     f.postTransaction("?wait=accepted", valid),
		"query parameter wait":                   f.postTransaction("?wait=never", valid),
		`unknown field "condition"`:              f.postTransaction("", `{"condition":[]}`),
		"-H 'Content-Type: application/json'":    f.sendRequest("POST", "/v1/transactions", valid, "Content-Type", "text/plain"),
		"must be given together":                 f.sendRequest("PUT", "/v1/kv/k", "", headerClientID, "c"),
		"header Ledger-Request-Number":           f.sendRequest("PUT", "/v1/kv/k", "", headerClientID, "c", headerRequestNumber, "0"),
		"occurs 2 times":                         f.sendRequest("PUT", "/v1/kv/k", "", "If-Match", "*", "If-Match", "2.2"),
		"Content-Encoding":                       f.sendRequest("PUT", "/v1/kv/k", "x", "Content-Encoding", "gzip"),
		"DELETE takes none":                      f.sendRequest("DELETE", "/v1/kv/k", "x"),
		`unknown query parameter "wait", this e`: f.sendRequest("POST", "/v1/transactions/stream?wait=accepted", valid),
	} {
		actual.requireError(400, "invalid_request", "refused", expectedMessage)
	}
	f.sendRequest("POST", "/v1/reads", `{}`).requireError(400, "invalid_request", "", "keys: is required")
	f.sendRequest("POST", "/v1/reads", `{"keys":[`+strings.Repeat(`"k",`, service.MaxItemCount)+`"k"]}`).requireError(413, "too_large", "", "10000 keys")
	f.sendRequest("GET", "/v1/kv/"+strings.Repeat("k", transaction.MaxKeyBytes+1), "").requireError(413, "too_large", "", "key: has 1025 bytes")
	f.sendRequest("GET", "/v2", "").requireError(404, "not_found", "", "/v2")
	f.sendRequest("PATCH", "/v1/transactions/2.2/x", "").requireError(404, "not_found", "not_submitted", "no endpoint")
	actual := f.sendRequest("PATCH", "/v1/kv/k", "")
	actual.requireError(405, "method_not_allowed", "not_submitted", "PATCH")
	require.Equal(t, "GET, HEAD, PUT, DELETE, POST", actual.header.Get("Allow"))
	require.Empty(t, f.backend.getWrittenKeys())
}

func TestResultCodes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(backend *memoryBackend, _ *testLimits) {
		backend.getOverride = func(request transaction.Request) transaction.ResultCode {
			return transaction.ResultCode(request.Writes[0].Value[0])
		}
	})
	sendCode := func(code transaction.ResultCode) response {
		return f.sendRequest("PUT", "/v1/kv/k", string(rune(code)))
	}
	sendCode(transaction.Overloaded).requireError(429, "overloaded", "not_submitted", "")
	sendCode(transaction.Unavailable).requireError(503, "unavailable", "not_submitted", "")
	sendCode(transaction.RequestConflict).requireError(422, "request_conflict", "not_submitted", "")
	sendCode(transaction.Timeout).requireError(504, "timeout", "unknown", "")
	sendCode(transaction.QuorumLost).requireError(503, "quorum_lost", "unknown", "")
	sendCode(transaction.RequestExpired).requireError(410, "request_expired", "unknown", "")
	sendCode(99).requireError(500, "internal", "unknown", "99")
	// An empty value makes getOverride panic.
	f.sendRequest("PUT", "/v1/kv/k", "").requireError(500, "internal", "unknown", "log")
	require.Equal(t, 200, sendCode(0).statusCode)
}

func TestReadErrors(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		err                           error
		expectedStatus                int
		expectedCode, expectedMessage string
	}{
		{cluster.ErrUnavailable, 503, "unavailable", "detail"},
		{cluster.ErrTimeout, 504, "timeout", "detail"},
		{cluster.ErrOverloaded, 429, "overloaded", "detail"},
		{cluster.ErrTransactionInvalid, 409, "transaction_invalid", "detail"},
		{syscall.ENOSPC, 503, "unavailable", "disk is full"},
		{errors.New("disk failure"), 500, "internal", service.ErrInternal.Message},
	} {
		f := startFixture(t, func(backend *memoryBackend, _ *testLimits) {
			backend.readError = fmt.Errorf("detail: %w", testCase.err)
		})
		for _, target := range []string{"/v1/kv/k", "/v1/kv", "/v1/transactions/2.2", "/v1/checkpoint"} {
			f.sendRequest("GET", target, "").requireError(testCase.expectedStatus, testCase.expectedCode, "", testCase.expectedMessage)
		}
	}
}

func TestStatusEndpoints(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(backend *memoryBackend, _ *testLimits) { backend.status.Detail = "waiting for node 3" })
	f.sendRequest("GET", "/healthz", "").requireBody(200, `{"status":"ok"}`)
	f.sendRequest("GET", "/readyz", "").requireError(503, "unavailable", "", "waiting for node 3")
	f.sendRequest("GET", "/v1/checkpoint", "").requireError(404, "not_found", "", "checkpoint")
	f.sendRequest("GET", "/v1/kv/secret", "")
	f.sendRequest("SECRET", "/secret", "")
	metrics := f.sendRequest("GET", "/metrics", "").body
	require.Contains(t, metrics, `ledgerkv_http_requests_total{code="404",route="GET /v1/kv/{key}"} 1`)
	require.Contains(t, metrics, `ledgerkv_http_request_duration_seconds_count{route="unmatched"} 1`)
	require.NotContains(t, strings.ToLower(metrics), "secret")

	f = startFixture(t, func(backend *memoryBackend, _ *testLimits) {
		backend.status, backend.note = cluster.Status{Ready: true, Committed: ledger.GenesisID}, []byte("signed\n")
	})
	f.sendRequest("GET", "/readyz", "").requireBody(200, `{"status":"ready"}`)
	require.Contains(t, f.sendRequest("GET", "/v1/status", "").body, `"committed":"1.1"`)
	f.sendRequest("GET", "/v1/checkpoint", "").requireBody(200, `{"version":7,"root":"ab`+strings.Repeat("0", 62)+`","note":"signed\n"}`)
}

func TestBrowserGuards(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	// These are header values only: every request goes to the fixture's listener.
	for _, header := range [][]string{
		{"Origin", "http://page.example"}, {"Origin", "null"}, {"Origin", "http://" + f.address},
		{"Sec-Fetch-Site", "cross-site"}, {"Sec-Fetch-Site", "same-site"}, {"Host", "page.example"}, {"Host", "127.0.0.1.example:80"},
	} {
		f.sendRequest("POST", "/v1/transactions/stream", formatPut("k", "v"), header...).requireError(403, "permission_denied", "not_submitted", header[0])
	}
	require.Empty(t, f.backend.getWrittenKeys())
	for _, host := range []string{"LOCALHOST", "localhost:1", "[::1]", "[::1]:1", "127.0.0.2:1"} {
		require.Equal(t, 200, f.sendRequest("GET", "/healthz", "", "Host", host, "Sec-Fetch-Site", "none").statusCode, host)
	}
}

func TestWriteRefusesHeadersThatItCannotHonor(t *testing.T) {
	f := startFixture(t)
	for _, headers := range [][]string{
		{"Content-Range", "bytes 6-9/10"},
		{"If-Unmodified-Since", "Sat, 01 Jan 2000 00:00:00 GMT"},
		{"Content-Encoding", "identity", "Content-Encoding", "gzip"},
	} {
		f.sendRequest("PUT", "/v1/kv/k", "6789", headers...).requireError(400, "invalid_request", "refused", headers[0])
	}
	require.Empty(t, f.backend.getWrittenKeys())
}

func TestCachesMayNotStoreReads(t *testing.T) {
	f := startFixture(t)
	f.sendRequest("PUT", "/v1/kv/k", "v")
	for _, target := range []string{"/v1/kv/k", "/v1/kv/absent", "/v1/kv", "/v1/transactions/2.9"} {
		require.Equal(t, "no-store", f.sendRequest("GET", target, "").header.Get("Cache-Control"), target)
	}
}
