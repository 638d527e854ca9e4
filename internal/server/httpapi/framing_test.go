package httpapi

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// sendAndClose ends the input after request, and returns all that the server sends.
func (f *fixture) sendAndClose(t *testing.T, request string) string {
	client := f.dialServer().sendText(request)
	require.NoError(t, client.CloseWrite())
	output, err := io.ReadAll(client.reader)
	require.NoError(t, err)
	require.NoError(t, client.Close())
	return string(output)
}

func formatRawRequest(text string) string {
	return strings.ReplaceAll(strings.Replace(text, "\n", "\nHost: localhost\n", 1), "\n", "\r\n")
}

const (
	framedTransaction = `{"writes":[{"key":"a","value":"1"}]}`
	chunkedValue      = "5\nvalue\n0\n\n"
)

func TestUnclearOrIgnoredRequestPartIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	const put, post = "PUT /v1/kv/a HTTP/1.1\n", "POST /v1/transactions HTTP/1.1\nContent-Type: application/json\n"
	for _, request := range []string{
		put + "\nvalue",
		put + "Connection: close\n\nvalue",
		put + "Content_Length: 5\n\nvalue",
		"PUT /v1/kv/a HTTP/1.0\n\nvalue",
		"PUT /v1/kv/a HTTP/1.0\nTransfer-Encoding: chunked\n\n" + chunkedValue,
		post + "\n" + framedTransaction,
		"POST /v1/transactions/stream HTTP/1.1\n\n" + framedTransaction,
		"PUT /v1/leader HTTP/1.1\nContent-Type: application/json\n\n{}",
		put + "Content-Length: 5\nContent-Length: 3\n\nvalue",
		put + "Content-Length: 5, 3\n\nvalue",
		put + "Content-Length: +3\n\nvalue",
		put + "Content-Length: -1\n\n" + chunkedValue,
		put + "Content-Length:\n\nvalue",
		put + "Content-Length : 5\n\nvalue",
		put + "Content-Length: 18446744073709551619\n\nvalue",
		put + "Content-Length: 3\nTransfer-Encoding: chunked\n\n" + chunkedValue,
		put + "Transfer-Encoding: chunked\nContent-Length: 3\n\n" + chunkedValue,
		put + "Transfer-Encoding: identity\nContent-Length: 3\n\nvalue",
		put + "Transfer-Encoding: gzip, chunked\n\n" + chunkedValue,
		put + "Transfer-Encoding: chunked\nTransfer-Encoding: chunked\n\n" + chunkedValue,
		put + "Transfer-Encoding:\n\nvalue",
		put + "Transfer-Encoding: chunked\n\n3\nvalue\n0\n\n",
		put + "Transfer-Encoding: chunked\n\n5\nvalue\n0\nIf-Match: 2.3\n\n",
		put + "Transfer-Encoding: chunked\n\n5\nvalue\n0\nLedger-Client-Id: a\nLedger-Request-Number: 1\n\n",
		put + "Transfer-Encoding: chunked\n\n5\nvalue\n0\nIf-Unmodified-Since: Thu, 01 Jan 1970 00:00:00 GMT\n\n",
		put + "Transfer-Encoding: chunked\n\n5\nvalue\n0\nledger-id: other\n\n",
		"POST /v1/transactions/stream HTTP/1.1\nTransfer-Encoding: chunked\nTrailer: If-Match\n\n24\n" + framedTransaction + "\n0\nIf-Match: 2.3\n\n",
		"GET /v1/kv HTTP/1.1\nTransfer-Encoding: chunked\n\n" + chunkedValue,
		"PUT /v1/leader HTTP/1.1\nContent-Type: application/json\nContent-Length: 4\n\nnull",
		"PUT /v1/leader HTTP/1.1\nContent-Type: application/json\nContent-Length: 11\n\n" + `{"id":null}`,
		put + "Content-Length: 5\nContent-Encoding: identity\nContent-Encoding: gzip\n\nvalue",
		put + "Content-Length: 5\nContent-Type: Multipart/Form-Data; boundary=x\n\n--x--",
		put + "Content-Length: 5\nIf-Match: 2.3\nIf-Match: 2.4\n\nvalue",
		put + "Content-Length: 5\nLedger-Id:\nLedger-Id: other\n\nvalue",
		post + "Content-Length: 48\n\n" + `{"writes":[{"key":"a","value":"1","value":"2"}]}`,
		"PUT /v1/kv/a?timeout=1s&timeout=2s HTTP/1.1\nContent-Length: 5\n\nvalue",
		"PUT /v1/kv/a?if_absent=1 HTTP/1.1\nContent-Length: 5\n\nvalue",
		"GET /v1/kv/a HTTP/1.1\nIf-Match: 2.3\n\n",
		"GET /v1/kv HTTP/1.1\nContent-Length: 8\n\nprefix=a",
		"GET /v1/watch HTTP/1.1\nLast-Event-ID: 2.3\nLast-Event-ID: 2.9\n\n",
	} {
		require.Regexp(t, `^HTTP/1.. 400 `, f.sendAndClose(t, formatRawRequest(request)), request)
		require.Empty(t, f.backend.getWrittenKeys(), request)
	}
}

func TestPipelinedResponsesKeepTheirOrder(t *testing.T) {
	t.Parallel()
	const stream = "POST /v1/transactions/stream HTTP/1.0\nContent-Length: 36\n\n" + framedTransaction
	for _, first := range []string{"GET /v1/kv/missing HTTP/1.1\n\n", "GET /v1/kv/missing HTTP/1.0\nConnection: keep-alive\n\n"} {
		output := startFixture(t).sendAndClose(t, formatRawRequest(first)+formatRawRequest(stream))
		require.Regexp(t, `(?s)^HTTP/1.. 404 .*HTTP/1.. 200 .*"committed"`, output)
	}
}

func TestNoTruncatedRequestCommits(t *testing.T) {
	t.Parallel()
	for _, request := range []string{
		"PUT /v1/kv/a HTTP/1.1\nContent-Length: 0\n\n",
		"PUT /v1/kv/a HTTP/1.0\nContent-Length: 5\n\nvalue",
		"PUT /v1/kv/a HTTP/1.1\nContent-Type: application/x-www-form-urlencoded\nTransfer-Encoding: chunked\n\n" + chunkedValue,
		"POST /v1/transactions HTTP/1.1\nContent-Type: application/json\nContent-Length: 37\n\n" + framedTransaction + " ",
		"POST /v1/transactions/stream HTTP/1.1\nContent-Length: 37\n\n" + framedTransaction + " ",
		"POST /v1/transactions/stream HTTP/1.1\nTransfer-Encoding: chunked\n\n24\n" + framedTransaction + "\n0\n\n",
	} {
		f, request := startFixture(t), formatRawRequest(request)
		for length := 1; length < len(request); length++ {
			f.sendAndClose(t, request[:length])
			require.Empty(t, f.backend.getWrittenKeys(), "%q", request[:length])
		}
		require.Contains(t, f.sendAndClose(t, request), `"committed"`)
	}
}

// An earlier attempt may have committed, and the next may, so a truncated one must not be called refused.
// The parser quotes the request in its error.
func TestMalformedRequestThatContainsEOFIsNotTakenForATruncatedOne(t *testing.T) {
	t.Parallel()
	response := startFixture(t).sendAndClose(t, formatRawRequest("PUT /v1/kv/a HTTP/1.1\nEOF\n\n"))
	require.Contains(t, response, "HTTP/1.1 400 ")
}

func TestTruncatedRequestIsNotRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, request := range []string{"PUT /v1/kv/a HTTP/1.1\nContent-Length: 5\n\nvalue", "PUT /v1/kv/a HTTP/1.1\nTransfer-Encoding: chunked\n\n" + chunkedValue} {
		request := formatRawRequest(request)
		for length := 1; length < len(request); length++ {
			assert.NotContains(t, f.sendAndClose(t, request[:length]), `"refused"`, "%q", request[:length])
		}
	}
}
