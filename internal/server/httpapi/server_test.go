package httpapi

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

func formatChunk(data string) string {
	return fmt.Sprintf("%x\r\n%s\r\n", len(data), data)
}

func TestBodyFraming(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	client := f.dialServer().sendHeader("PUT /v1/kv/a", "Content-Length: 2", "Expect: 100-continue")
	require.Equal(t, 100, client.receiveHeader().StatusCode)
	require.Equal(t, 200, client.sendText("12").receiveResponse().statusCode)

	// The connection stays usable after an unread body, and with pipelining.
	value := strings.Repeat("v", maxValueBytes)
	client.sendHeader("PUT /v1/kv/b?x", "Content-Length: 3").sendText("123")
	client.sendHeader("PUT /v1/kv/b", "Transfer-Encoding: chunked").sendText(formatChunk(value[1:]) + formatChunk("v") + formatChunk(""))
	client.sendHeader("GET /v1/kv/b")
	require.Equal(t, 400, client.receiveResponse().statusCode)
	require.Equal(t, 200, client.receiveResponse().statusCode)
	require.True(t, strings.Contains(client.receiveResponse().body, `"`+value+`"`))
}

func TestProtocolErrors(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	requireRefusal := func(client *rawClient, expectedStatus int, expectedCode, expectedMessage string) {
		t.Helper()
		client.receiveResponse().requireError(expectedStatus, expectedCode, "refused", expectedMessage)
	}
	requireRefusal(f.dialServer().sendText("nonsense\r\n\r\n"), 400, "invalid_request", "malformed HTTP")
	requireRefusal(f.dialServer().sendHeader("PUT /v1/kv/a#b", "Content-Length: 0"), 400, "invalid_request", "%23")
	requireRefusal(f.dialServer().sendHeader("PUT /v1/kv/100%", "Content-Length: 0"), 400, "invalid_request", "%25")
	requireRefusal(f.dialServer().sendHeader("PUT /v1/kv/a", "Transfer-Encoding: chunked").sendText("zz\r\n"), 400, "invalid_request", "malformed HTTP")
	truncated := f.dialServer().sendHeader("PUT /v1/kv/a", "Content-Length: 10").sendText("12345")
	require.NoError(t, truncated.CloseWrite())
	truncated.receiveResponse().requireError(503, "unavailable", "not_submitted", "unexpected EOF")

	requireRefusal(f.dialServer().sendHeader("PUT /v1/kv/"+strings.Repeat("k", 100_000)), 413, "too_large", "headers")
	requireRefusal(f.dialServer().sendHeader("PUT /v1/kv/a", "Content-Length: 1048577", "Expect: 100-continue"), 413, "too_large", "1048577")
	requireRefusal(f.dialServer().sendHeader("POST /v1/transactions", "Content-Length: 999999999999").sendText("{"), 413, "too_large", "limit")
	// These clients send the whole body before they read.
	oversized := strings.Repeat("v", 8*maxValueBytes)
	requireRefusal(f.dialServer().sendHeader("PUT /v1/kv/a", fmt.Sprint("Content-Length: ", len(oversized))).sendText(oversized), 413, "too_large", "limit")
	requireRefusal(f.dialServer().sendHeader("PUT /v1/kv/a", "Transfer-Encoding: chunked").sendText(formatChunk(oversized)), 413, "too_large", "limit")
	require.Empty(t, f.backend.getWrittenKeys())
}

func TestTransferTimeout(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(_ *memoryBackend, limits *testLimits) { limits.transferTimeout = 500 * time.Millisecond })
	stalledBody := f.dialServer().sendHeader("PUT /v1/kv/a", "Content-Length: 10").sendText("12")
	stalledHeader := f.dialServer().sendText("PUT /v1/kv/a HT")
	f.dialServer().receiveResponse().requireError(408, "request_timeout", "not_submitted", "timeout")
	stalledBody.receiveResponse().requireError(408, "request_timeout", "not_submitted", "timeout")
	stalledHeader.receiveResponse().requireError(408, "request_timeout", "not_submitted", "timeout")
}

func TestUnreadResponseHoldsBudget(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	// Each byte takes six in JSON, so that the page exceeds the socket buffers.
	for _, key := range []string{"a", "b", "c", "d"} {
		f.sendRequest("PUT", "/v1/kv/"+key, strings.Repeat("\x00", maxValueBytes))
	}
	client := f.dialServer().sendHeader("GET /v1/kv")
	require.Equal(t, 200, client.receiveHeader().StatusCode)
	require.Greater(t, f.server.admission.GetReservedBytes(), 23*maxValueBytes)
	require.NoError(t, client.Close())
	f.waitUntil(func() bool { return f.server.admission.GetReservedBytes() == 0 })
}

func TestConnectionLimit(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(_ *memoryBackend, limits *testLimits) { limits.ConnectionCount = 1 })
	require.Equal(t, 200, f.dialServer().sendHeader("GET /healthz").receiveResponse().statusCode)
	_, err := f.dialServer().reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}

func TestShutdownAnswersRequestInFlight(t *testing.T) {
	t.Parallel()
	entered, released := make(chan struct{}), make(chan struct{})
	f := startFixture(t, func(backend *memoryBackend, _ *testLimits) {
		backend.getOverride = func(transaction.Request) transaction.ResultCode {
			close(entered)
			<-released
			return 0
		}
	})
	idleClient := f.dialServer().sendHeader("GET /healthz")
	idleClient.receiveResponse()
	client := f.dialServer().sendHeader("PUT /v1/kv/a", "Content-Length: 0")
	<-entered
	shutdownResult := make(chan error, 1)
	go func() { shutdownResult <- f.shutDownServer() }()
	_, err := idleClient.reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
	require.Empty(t, shutdownResult)
	close(released)
	require.Equal(t, 200, client.receiveResponse().statusCode)
	require.NoError(t, <-shutdownResult)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, f.server.Serve(listener), "Serve after Shutdown must return")
}

func TestConcurrentClientsKeepTheirBuffers(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	var clients sync.WaitGroup
	for clientIndex := range 8 {
		clients.Go(func() {
			for requestIndex := range 50 {
				key := fmt.Sprint(clientIndex, "-", requestIndex)
				value := strings.Repeat(key, 1+requestIndex*requestIndex*3)
				require.Equal(t, 200, f.postTransaction("", formatPut(key, value)).statusCode)
				require.Contains(t, f.sendRequest("GET", "/v1/kv/"+key, "").body, `"value":"`+value+`"`)
			}
		})
	}
	clients.Wait()
}
