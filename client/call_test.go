package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var withoutHedging = Options{MinHedgeDelay: -1}

func TestOutcomeCoversEveryAttempt(t *testing.T) {
	fail := func(statusCode int, code Code, outcome Outcome) http.HandlerFunc {
		return respondWith(statusCode, formatFailure(code, outcome))
	}
	denied := fail(403, ErrPermissionDenied, OutcomeNotSubmitted)
	for name, testCase := range map[string]struct {
		responses []http.HandlerFunc
		code      Code
		outcome   Outcome
	}{
		"no attempt submitted":   {[]http.HandlerFunc{fail(429, ErrOverloaded, OutcomeNotSubmitted), fail(503, ErrUnavailable, OutcomeNotSubmitted), denied}, ErrPermissionDenied, OutcomeNotSubmitted},
		"earlier timeout":        {[]http.HandlerFunc{fail(504, ErrTimeout, OutcomeUnknown), denied}, ErrPermissionDenied, OutcomeUnknown},
		"earlier disconnect":     {[]http.HandlerFunc{abortConnection, denied}, ErrPermissionDenied, OutcomeUnknown},
		"earlier proxy error":    {[]http.HandlerFunc{respondWith(502, "<html>"), denied}, ErrPermissionDenied, OutcomeUnknown},
		"refusal is final":       {[]http.HandlerFunc{abortConnection, fail(409, ErrConditionFailed, OutcomeRefused)}, ErrConditionFailed, OutcomeRefused},
		"expired":                {[]http.HandlerFunc{fail(410, ErrRequestExpired, OutcomeUnknown)}, ErrRequestExpired, OutcomeUnknown},
		"success without an ID":  {[]http.HandlerFunc{respondWith(200, `{"status":"committed"}`)}, ErrInvalidResponse, OutcomeUnknown},
		"pending is no success":  {[]http.HandlerFunc{respondWith(202, `{"transaction_id":"3.7","status":"pending"}`)}, ErrInvalidResponse, OutcomeUnknown},
		"another kind of server": {[]http.HandlerFunc{respondWith(404, "404 page not found")}, ErrInvalidResponse, OutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			node := startMockNode(t, respondInSequence(testCase.responses...))
			c := newMockClient(t, Options{}, node)
			_, err := c.Put(t.Context(), "key", nil)
			failure := requireFailure(t, err, testCase.code, testCase.outcome)
			require.Equal(t, RequestID{ClientID: c.GetClientID(), Number: 1, Session: c.session.secret}, failure.RequestID)
			requests := node.getRequests()
			require.Len(t, requests, len(testCase.responses))
			require.Equal(t, requests[0], requests[len(requests)-1])
			require.Zero(t, c.GetSessionToken())
		})
	}
}

func TestOutcomeIncludesAttemptInFlight(t *testing.T) {
	paused := startMockNode(t, blockUntilDisconnect)
	denying := startMockNode(t, func(writer http.ResponseWriter, request *http.Request) {
		assert.Eventually(t, func() bool { return len(paused.getRequests()) > 0 }, testTimeout, time.Millisecond)
		respondWith(403, formatFailure(ErrPermissionDenied, OutcomeNotSubmitted))(writer, request)
	})
	_, err := newMockClient(t, Options{}, paused, denying).Put(t.Context(), "key", nil)
	requireFailure(t, err, ErrPermissionDenied, OutcomeUnknown)
}

func TestDialFailureIsNotSubmitted(t *testing.T) {
	// This server has no TLS, so no request is ever written.
	plain := httptest.NewServer(respondCommitted)
	defer plain.Close()
	options := Options{Endpoints: []string{"https://" + plain.Listener.Addr().String()}, Timeout: 100 * time.Millisecond}
	_, err := newMockClient(t, options).Put(t.Context(), "key", nil)
	requireFailure(t, err, ErrTimeout, OutcomeNotSubmitted)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	// An untrusted certificate on every endpoint ends the call without a timeout.
	server := httptest.NewTLSServer(respondCommitted)
	defer server.Close()
	options = Options{Endpoints: []string{server.URL}}
	_, err = newMockClient(t, options).Put(t.Context(), "key", nil)
	requireFailure(t, err, ErrUnavailable, OutcomeNotSubmitted)
	require.NotErrorIs(t, err, ErrTimeout)

	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	trusting := newMockClient(t, Options{Endpoints: options.Endpoints, TLSConfig: &tls.Config{RootCAs: roots}})
	putKey(t, trusting)
	putKey(t, trusting)
}

func TestHedgingBypassesTwoPausedNodes(t *testing.T) {
	first := startMockNode(t, respondCommitted)
	second := startMockNode(t, blockUntilDisconnect)
	live := startMockNode(t, respondCommitted)
	c := newMockClient(t, Options{}, first, second, live)
	putKey(t, c)
	first.setHandler(blockUntilDisconnect)
	result := putKey(t, c)

	expected := fmt.Sprintf(`"session":%q,"request_number":%d,`, c.session.secret, result.RequestID.Number)
	requests := live.getRequests()
	require.Contains(t, requests[len(requests)-1], expected)
	require.Equal(t, live.url, c.balancer.acquireEndpoint(time.Now(), nil).url)
	c.Close()
	waitUntil(t, func() bool { return first.connectionCount.Load()+second.connectionCount.Load() == 0 })
}

func TestHedgingBypassesPartialResponse(t *testing.T) {
	first := startMockNode(t, respondCommitted)
	c := newMockClient(t, Options{}, first, startMockNode(t, respondCommitted))
	putKey(t, c)
	first.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, `{"transaction_id":"9.9`)
		writer.(http.Flusher).Flush()
		blockUntilDisconnect(writer, request)
	})
	putKey(t, c)
}

func TestSlowResponseIsReadWithoutResending(t *testing.T) {
	value := strings.Repeat("v", 100_000)
	node := startMockNode(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"key":"key","transaction_id":"3.7",`)
		writer.(http.Flusher).Flush()
		time.Sleep(2 * contextPollInterval)
		fmt.Fprintf(writer, `"read_at":"3.9","value":%q}`, value)
	})
	c := newMockClient(t, Options{}, node)
	for range 3 {
		item, err := c.Get(t.Context(), "key")
		require.NoError(t, err)
		require.Equal(t, value, string(item.Value))
	}
	require.Len(t, node.getRequests(), 3)
	require.EqualValues(t, 1, node.connectionCount.Load())
}

func TestFailoverNeedsNoHedging(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"disconnect":      abortConnection,
		"quorum lost":     respondWith(503, formatFailure(ErrQuorumLost, OutcomeUnknown)),
		"internal error":  respondWith(500, formatFailure(ErrInternal, OutcomeUnknown)),
		"attempt timeout": blockUntilDisconnect,
	} {
		t.Run(name, func(t *testing.T) {
			failing, live := startMockNode(t, handler), startMockNode(t, respondCommitted)
			putKey(t, newMockClient(t, Options{MinHedgeDelay: -1, AttemptTimeout: 300 * time.Millisecond}, failing, live))
			require.Equal(t, failing.getRequests()[0], live.getRequests()[0])
		})
	}
}

func TestOverloadSuspendsHedging(t *testing.T) {
	node := startMockNode(t, respondInSequence(respondWith(429, formatFailure(ErrOverloaded, OutcomeNotSubmitted)), respondCommitted))
	c := newMockClient(t, Options{}, node)
	startTime := time.Now()
	putKey(t, c)
	require.False(t, c.hedging.tryAcquireHedge(startTime))
	require.True(t, c.hedging.tryAcquireHedge(time.Now().Add(overloadInterval)))
}

func TestCancellationInterruptsCall(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	node := startMockNode(t, respondInSequence(respondCommitted, func(writer http.ResponseWriter, request *http.Request) {
		cancel()
		blockUntilDisconnect(writer, request)
	}))
	c := newMockClient(t, withoutHedging, node)
	putKey(t, c)
	_, err := c.Put(ctx, "key", nil)
	requireFailure(t, err, ErrCanceled, OutcomeUnknown)
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, err, "request_number=2")

	_, err = c.Put(ctx, "key", nil)
	requireFailure(t, err, ErrCanceled, OutcomeNotSubmitted)
	c.Close()
	_, err = c.Put(t.Context(), "key", nil)
	requireFailure(t, err, ErrClosed, OutcomeNotSubmitted)
	require.Len(t, node.getRequests(), 2)
}

func TestSpareConnectionsAreClosed(t *testing.T) {
	const callCount = 8
	var arrived, calls sync.WaitGroup
	arrived.Add(callCount)
	node := startMockNode(t, func(writer http.ResponseWriter, request *http.Request) {
		arrived.Done()
		arrived.Wait()
		respondCommitted(writer, request)
	})
	c := newMockClient(t, Options{}, node)
	for range callCount {
		calls.Go(func() {
			_, err := c.Put(t.Context(), "key", nil)
			assert.NoError(t, err)
		})
	}
	calls.Wait()
	waitUntil(t, func() bool { return node.connectionCount.Load() == 1 })
	c.Close()
	waitUntil(t, func() bool { return node.connectionCount.Load() == 0 })
}

func TestWaitForCommitResolvesSubmission(t *testing.T) {
	pending := respondWith(202, `{"transaction_id":"2.5","status":"pending"}`)
	expired := respondWith(410, formatFailure(ErrRequestExpired, OutcomeUnknown))
	waitForCommit := func(responses ...http.HandlerFunc) (Result, error) {
		node := startMockNode(t, respondInSequence(responses...))
		c := newMockClient(t, Options{}, node)
		submission, err := c.Submit(t.Context(), Transaction{Writes: []Write{{Key: "key"}}})
		require.NoError(t, err)
		require.Zero(t, c.GetSessionToken(), "a pending ID must not enter the session token")
		result, err := c.WaitForCommit(t.Context(), submission)
		requests := node.getRequests()
		require.Equal(t, strings.Replace(requests[0], "?wait=accepted", "", 1), requests[1])
		return result, err
	}

	result, err := waitForCommit(pending, respondCommitted)
	require.NoError(t, err)
	require.Equal(t, committedID, result.TransactionID)
	result, err = waitForCommit(pending, expired, respondWith(200, `{"transaction_id":"2.5","status":"committed"}`))
	require.NoError(t, err)
	require.Equal(t, "2.5", result.TransactionID.String())
	_, err = waitForCommit(pending, expired, respondWith(200, `{"transaction_id":"2.5","status":"invalid"}`))
	requireFailure(t, err, ErrRequestExpired, OutcomeUnknown)
	_, err = waitForCommit(pending, respondWith(403, formatFailure(ErrPermissionDenied, OutcomeNotSubmitted)))
	requireFailure(t, err, ErrPermissionDenied, OutcomeUnknown)
}

func TestSessionTokenNeverDecreases(t *testing.T) {
	node := startMockNode(t, respondInSequence(
		respondWith(404, `{"error":{"code":"not_found","message":"mock"},"read_at":"3.20"}`),
		respondCommitted,
		respondWith(200, `{"items":[],"read_at":"4.30"}`),
	))
	c := newMockClient(t, Options{}, node)
	_, err := c.Get(t.Context(), "key", Session)
	require.Equal(t, "3.20", requireFailure(t, err, ErrNotFound, "").ReadAt.String())
	putKey(t, c)
	_, err = c.Scan(t.Context(), ScanOptions{Prefix: "a&b"}, Session)
	require.NoError(t, err)
	requests := node.getRequests()
	require.Equal(t, "/v1/kv/key?consistency=session&min_transaction_id=1.1 ", requests[0])
	require.Equal(t, "/v1/kv?prefix=a%26b&consistency=session&min_transaction_id=3.20 ", requests[2])
	require.Equal(t, "4.30", c.GetSessionToken().String())
}

func TestInvalidInputIsNotSent(t *testing.T) {
	node := startMockNode(t, respondCommitted)
	c := newMockClient(t, Options{}, node)
	for _, transaction := range []Transaction{
		{Writes: []Write{{Key: "\xff"}}},
		{Writes: []Write{{Key: "key", Value: []byte("value"), Delete: true}}},
		{Conditions: []Condition{{}}},
		{RequestID: RequestID{Number: 1}},
	} {
		_, err := c.Commit(t.Context(), transaction)
		requireFailure(t, err, ErrInvalidRequest, OutcomeRefused)
	}
	_, err := c.Commit(t.Context(), Transaction{RequestID: RequestID{ClientID: c.GetClientID(), Number: 1}})
	requireFailure(t, err, ErrInvalidRequest, OutcomeNotSubmitted)
	_, err = c.Get(t.Context(), "\xff")
	require.ErrorIs(t, err, ErrInvalidRequest)
	_, err = c.GetMany(t.Context(), []string{"key", ""})
	require.ErrorIs(t, err, ErrInvalidRequest)
	_, err = c.Scan(t.Context(), ScanOptions{Prefix: "\xff"})
	require.ErrorIs(t, err, ErrInvalidRequest)
	require.Empty(t, node.getRequests())
}

func TestRestartedClientDoesNotReuseRequestIDs(t *testing.T) {
	node := startMockNode(t, respondCommitted)
	first := putKey(t, newMockClient(t, Options{ClientID: "gate-17"}, node)).RequestID
	second := putKey(t, newMockClient(t, Options{ClientID: "gate-17"}, node)).RequestID
	require.NotEqual(t, first, second)
	require.Regexp(t, `^gate-17~t\d{10}~s[0-9a-f]{32}$`, first.ClientID)
	verbatim := putKey(t, newMockClient(t, Options{ClientID: "gate-17", FirstRequestNumber: 42}, node)).RequestID
	require.Equal(t, RequestID{ClientID: "gate-17", Number: 42}, verbatim)
}

func TestNewRejectsInvalidOptions(t *testing.T) {
	endpoints := []string{"http://node.test:1"}
	for expected, options := range map[string]Options{
		"Endpoints is empty":    {},
		`"node.test:1" is not`:  {Endpoints: []string{"node.test:1"}},
		`:1/v1" is not`:         {Endpoints: []string{"http://node.test:1/v1"}},
		"PreferredEndpoint":     {Endpoints: endpoints, PreferredEndpoint: "http://node.test:2"},
		"FirstRequestNumber=5":  {Endpoints: endpoints, FirstRequestNumber: 5},
		"is not valid UTF-8":    {Endpoints: endpoints, ClientID: "\xff"},
		"Options.Timeout=-1ns ": {Endpoints: endpoints, Timeout: -1},
	} {
		_, err := New(options)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseResponse(f *testing.F) {
	f.Add([]byte("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}"), 20)
	f.Add([]byte("HTTP/1.1 409 Conflict\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n"), 60)
	f.Add([]byte("HTTP/1.1 200 OK\r\n\r\n{}"), 20)
	f.Fuzz(func(t *testing.T, message []byte, prefixBytes int) {
		prefix := message[:min(max(prefixBytes, 0), len(message))]
		polled, err := parseResponse(prefix, nil)
		if err != nil || !polled.keepAlive {
			return
		}
		// A prefix that counts as a complete response is never a truncated one.
		whole, err := parseResponse(message, nil)
		require.NoError(t, err)
		require.Equal(t, string(whole.body), string(polled.body))
		require.NotEmpty(t, decodeFailure(&endpoint{}, whole).Code)
	})
}
