package client

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/timing"
)

const (
	testTimeout   = 20 * time.Second
	committedBody = `{"transaction_id":"3.7","status":"committed"}`
)

var committedID = TransactionID{Term: 3, Version: 7}

// mockNode is an HTTP server with a replaceable handler. It answers probes itself
// and records the other requests.
type mockNode struct {
	url             string
	connectionCount atomic.Int64 // open
	acceptCount     atomic.Int64
	probeCount      atomic.Int64
	probeDelay      atomic.Int64

	mutex    sync.Mutex
	handler  http.HandlerFunc
	requests []string // target, a space and body
}

func startMockNode(t *testing.T, handler http.HandlerFunc) *mockNode {
	node := &mockNode{handler: handler}
	server := httptest.NewUnstartedServer(node)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			node.connectionCount.Add(1)
			node.acceptCount.Add(1)
		case http.StateClosed, http.StateHijacked:
			node.connectionCount.Add(-1)
		default:
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	node.url = server.URL
	return node
}

func (n *mockNode) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.RequestURI == probePath {
		n.probeCount.Add(1)
		timing.SleepContext(request.Context(), time.Duration(n.probeDelay.Load()))
		return
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	n.mutex.Lock()
	n.requests = append(n.requests, request.RequestURI+" "+string(body))
	handler := n.handler
	n.mutex.Unlock()
	handler(writer, request)
}

func (n *mockNode) setHandler(handler http.HandlerFunc) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.handler = handler
}

func (n *mockNode) getRequests() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.requests)
}

func respondWith(statusCode int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(statusCode)
		fmt.Fprint(writer, body)
	}
}

func formatFailure(code Code, outcome Outcome) string {
	return fmt.Sprintf(`{"error":{"code":%q,"message":"mock","condition_index":2},"outcome":%q}`, code, outcome)
}

// respondInSequence uses each handler once, and repeats the last.
func respondInSequence(handlers ...http.HandlerFunc) http.HandlerFunc {
	var requestCount atomic.Int64
	return func(writer http.ResponseWriter, request *http.Request) {
		handlers[min(int(requestCount.Add(1)), len(handlers))-1](writer, request)
	}
}

var respondCommitted = respondWith(http.StatusOK, committedBody)

func blockUntilDisconnect(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func abortConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

// newMockClient prefers the first node. Its attempts never time out by default.
func newMockClient(t *testing.T, options Options, nodes ...*mockNode) *Client {
	for _, node := range nodes {
		options.Endpoints = append(options.Endpoints, node.url)
	}
	options.PreferredEndpoint = options.Endpoints[0]
	setDefault(&options.Timeout, testTimeout)
	setDefault(&options.AttemptTimeout, time.Hour)
	c, err := New(options)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func putKey(t *testing.T, c *Client) Result {
	t.Helper()
	result, err := c.Put(t.Context(), "key", []byte("value"))
	require.NoError(t, err)
	require.Equal(t, committedID, result.TransactionID)
	return result
}

func requireFailure(t *testing.T, err error, code Code, outcome Outcome) Error {
	t.Helper()
	var failure *Error
	require.ErrorAs(t, err, &failure)
	require.ErrorIs(t, err, code)
	require.Equal(t, code, failure.Code)
	require.Equal(t, outcome, GetOutcome(err))
	return *failure
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}
