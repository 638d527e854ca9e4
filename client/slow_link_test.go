package client

import (
	"bytes"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	var transactions []Transaction
	for index := range uint64(transactionCount) {
		transactions = append(transactions, Transaction{RequestID: RequestID{"gate", index + 1}, Writes: []Write{{Key: "photo", Value: bytes.Repeat([]byte{'v'}, minLinkLimitBytes)}}})
	}
	committedCount := 0
	require.NoError(t, c.commitInOrder(t.Context(), transactions, requestMatching{}, func(_ Result, err error) {
		require.NoError(t, err)
		committedCount++
	}))
	require.Equal(t, transactionCount, committedCount)
}
