package client

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/tier"
)

const slowLinkAttemptTimeout = 2 * time.Second

func TestLargeRequestIsSentAloneAfterATimeout(t *testing.T) {
	// The first two copies time out. Later ones outlast many hedge delays.
	var requestCount atomic.Int64
	handler := func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= 2 {
			blockUntilDisconnect(writer, request)
			return
		}
		time.Sleep(slowLinkAttemptTimeout / 10)
		respondCommitted(writer, request)
	}
	c := newMockClient(t, Options{AttemptTimeout: slowLinkAttemptTimeout, MinHedgeDelay: time.Millisecond}, startMockNode(t, handler), startMockNode(t, handler))
	_, err := c.Put(t.Context(), "photo", bytes.Repeat([]byte{'v'}, 4*minLinkLimitBytes))
	require.NoError(t, err)
	require.EqualValues(t, 3, requestCount.Load())
}

func TestBatchShrinksAfterATimeout(t *testing.T) {
	tier.SkipUnlessFull(t)
	const transactionCount, maxLineCount = 8, 2
	var node *mockNode
	node = startMockNode(t, func(writer http.ResponseWriter, request *http.Request) {
		requests := node.getRequests()
		if lineCount := strings.Count(requests[len(requests)-1], "\n"); lineCount > maxLineCount {
			blockUntilDisconnect(writer, request)
		} else {
			respondWith(http.StatusOK, strings.Repeat(committedBody+"\n", lineCount))(writer, request)
		}
	})
	c := newMockClient(t, Options{AttemptTimeout: slowLinkAttemptTimeout}, node)
	var entries []streamEntry
	for index := range uint64(transactionCount) {
		entries = append(entries, newStreamEntry(c.session.getRequestID(index+1), &Transaction{Writes: []Write{{Key: "photo", Value: bytes.Repeat([]byte{'v'}, minLinkLimitBytes)}}}))
	}
	committedCount := 0
	require.Nil(t, c.commitInOrder(t.Context(), entries, func(_ Result, err error) {
		require.NoError(t, err)
		committedCount++
	}))
	require.Equal(t, transactionCount, committedCount)
}

func TestReopenedOutboxDividesAnUnfinishedBatchUnderADeadline(t *testing.T) {
	const entryCount = 4
	directory := t.TempDir()
	// Each call is a new process, whose context ends during any request with several entries.
	flushEntries := func() int {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		var node *mockNode
		node = startMockNode(t, func(writer http.ResponseWriter, request *http.Request) {
			requests := node.getRequests()
			switch strings.Count(requests[len(requests)-1], "request_number") {
			case 1:
				respondWith(http.StatusOK, committedBody+"\n")(writer, request)
			default:
				cancel()
				blockUntilDisconnect(writer, request)
			}
		})
		outbox := openTestOutbox(t, newMockClient(t, Options{LedgerID: "0123456789abcdef"}, node), directory)
		if outbox.GetStatus().LastSequence == 0 {
			appendTestEntries(t, outbox, slices.Repeat([]OutboxEntry{newTestEntry("photo", minLinkLimitBytes)}, entryCount)...)
		}
		resultCount := 0
		_ = outbox.Flush(ctx, func(OutboxResult) error { resultCount++; return nil }) // The context may end.
		require.NoError(t, outbox.Close())
		return resultCount
	}
	require.Zero(t, flushEntries())
	require.Positive(t, flushEntries(), "results of the second process")
}

func TestCopyThatTimedOutBehindAnotherIsNotReplacedAtOnce(t *testing.T) {
	c := newMockClient(t, Options{}, startMockNode(t, respondCommitted), startMockNode(t, respondCommitted))
	call := &hedgedCall{
		client: c, request: request{target: "/v1/kv/photo", deadline: time.Now().Add(time.Hour)}, hedgeDelay: time.Hour,
		usage: callUsage{}, completed: make(chan *attempt, maxConcurrentAttempts), timer: time.NewTimer(time.Hour),
	}
	for _, receivedBytes := range []int64{2 * minLinkLimitBytes, 1} {
		call.registerAttempt(&attempt{endpoint: c.balancer.acquireEndpoint(time.Now(), call.usage), startTime: time.Now(), progress: &responseProgress{comparedBytes: receivedBytes}})
	}
	failed := call.inFlight[1]
	failed.failure = newConnectionError(failed.endpoint, errNoResponse)
	call.completed <- failed
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	call.waitForFinalAttempt(ctx)
	require.Equal(t, 2, call.attemptCount)
}
