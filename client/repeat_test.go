package client

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepeatUnderACallersIDIsNeverNotSubmitted(t *testing.T) {
	transaction := Transaction{RequestID: RequestID{ClientID: "gate", Number: 1}, Writes: []Write{{Key: "key"}}}
	for code, expected := range map[Code]Outcome{ErrPermissionDenied: OutcomeUnknown, ErrUpgradeRequired: OutcomeUnknown, ErrRequestConflict: OutcomeNotSubmitted} {
		c := newMockClient(t, withoutHedging, startMockNode(t, func(writer http.ResponseWriter, request *http.Request) {
			respondWith(map[bool]int{true: http.StatusOK, false: http.StatusConflict}[request.URL.Path == streamPath], formatFailure(code, OutcomeNotSubmitted)+"\n")(writer, request)
		}))
		_, err := c.Commit(t.Context(), transaction)
		failure := requireFailure(t, err, code, expected)
		require.Equal(t, []bool{expected == OutcomeUnknown, expected == OutcomeUnknown}, []bool{failure.Transaction != nil, failure.DependsOnEarlierCall})
		stream := c.NewStream(t.Context(), func(_ Result, lineErr error) { err = lineErr })
		require.NoError(t, stream.Send(transaction))
		require.NoError(t, stream.Close())
		requireFailure(t, err, code, expected)
		requireFailure(t, stream.Send(transaction), ErrClosed, OutcomeUnknown)
	}
}

func TestStreamOmitsAnOrderThatTheClusterRefuses(t *testing.T) {
	var node *mockNode
	node = startMockNode(t, func(writer http.ResponseWriter, request *http.Request) {
		requests, line := node.getRequests(), committedBody
		body := requests[len(requests)-1]
		if strings.Contains(body, `"after"`) {
			line = formatFailure(ErrUpgradeRequired, OutcomeNotSubmitted)
		}
		respondWith(http.StatusOK, strings.Repeat(line+"\n", strings.Count(body, "\n")))(writer, request)
	})
	errs, err := executeMockBatch(t.Context(), t, newMockClient(t, withoutHedging, node))
	require.NoError(t, err)
	require.Equal(t, []error{nil, nil, nil}, errs)
	require.Contains(t, node.getRequests()[2], `"after"`, "each batch first states its order")
}

func TestStreamWaitsForTheRateLimitBeyondItsTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	// The client's timeout has begun by its first request, however late that arrives.
	getPaidTime := sync.OnceValue(func() time.Time { return time.Now().Add(timeout * 4 / 3) })
	node := startMockNode(t, func(writer http.ResponseWriter, request *http.Request) {
		if time.Now().After(getPaidTime()) {
			respondWith(http.StatusOK, committedBody+"\n")(writer, request)
		} else {
			respondWith(http.StatusOK, `{"error":{"code":"overloaded","retry_after_ms":1},"outcome":"not_submitted"}`+"\n")(writer, request)
		}
	})
	c := newMockClient(t, Options{Timeout: timeout}, node)
	var err error
	stream := c.NewStream(t.Context(), func(_ Result, lineErr error) { err = lineErr })
	require.NoError(t, stream.Send(Transaction{Writes: []Write{{Key: "key"}}}))
	require.NoError(t, stream.Close())
	require.NoError(t, err)
}
