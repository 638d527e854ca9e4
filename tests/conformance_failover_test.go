//go:build process

package tests

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
)

const mockUnavailableBody = `{"error":{"code":"unavailable","message":"mock"},"outcome":"not_submitted"}`

// startMockOutboxNode passes each request with transactions to handleWrite.
func startMockOutboxNode(t *testing.T, handleWrite func(writer http.ResponseWriter, request *http.Request, lineCount int)) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Ledger-Id", mockLedgerID)
		if lineCount := strings.Count(readRequestBody(request), "request_number"); lineCount > 0 {
			handleWrite(writer, request, lineCount)
		} else {
			fmt.Fprint(writer, `{"name":"gate"}`)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// writeUnavailableResponse answers like a node without a majority.
func writeUnavailableResponse(writer http.ResponseWriter, request *http.Request, lineCount int) {
	if request.URL.Path != "/v1/transactions/stream" {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	fmt.Fprint(writer, strings.Repeat(mockUnavailableBody+"\n", lineCount))
}

func TestConformanceOfAConnectionToACutOffNode(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		for _, entryCount := range []int{1, 2} {
			// The proxy balances connections, and that of the first write leads to the cut-off node.
			var cutOffAddress atomic.Pointer[string]
			endpoint := startMockOutboxNode(t, func(writer http.ResponseWriter, request *http.Request, lineCount int) {
				if cutOffAddress.CompareAndSwap(nil, &request.RemoteAddr) {
					writeUnavailableResponse(writer, request, lineCount)
					return
				}
				assert.NotEqual(t, *cutOffAddress.Load(), request.RemoteAddr, "connection of the retry of %d entries", lineCount)
				fmt.Fprint(writer, strings.Repeat(mockCommitBody+"\n", lineCount))
			})
			d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{endpoint}})
			d.openOutbox(t.TempDir())
			d.appendEntries(slices.Repeat([]conformance.Entry{newPutEntry("key", nil)}, entryCount)...)
			require.Len(t, d.runCommand(flushCommand), entryCount)
		}
	})
}

func TestConformanceOfAHedgeWithOnlyUnavailableLines(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		answered := make(chan struct{})
		signalAnswer := sync.OnceFunc(func() { close(answered) })
		cutOff := startMockOutboxNode(t, func(writer http.ResponseWriter, request *http.Request, lineCount int) {
			writeUnavailableResponse(writer, request, lineCount)
			signalAnswer()
		})
		var writeCount atomic.Int64
		serving := startMockOutboxNode(t, func(writer http.ResponseWriter, request *http.Request, lineCount int) {
			if writeCount.Add(1) == 1 {
				select {
				case <-answered:
					timing.SleepContext(request.Context(), 500*time.Millisecond)
				case <-request.Context().Done():
				}
			}
			fmt.Fprint(writer, strings.Repeat(mockCommitBody+"\n", lineCount))
		})
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{serving, cutOff}, PreferredEndpoint: serving, AttemptTimeoutSeconds: 3600})
		d.openOutbox(t.TempDir())
		d.appendEntries(newPutEntry("first", nil), newPutEntry("second", nil))
		require.Len(t, d.runCommand(flushCommand), 2)
		require.EqualValues(t, 1, writeCount.Load(), "requests to the serving node")
	})
}

func TestConformanceOfALargeBatchWithOnlyUnavailableLines(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		const valueBytes = 8 << 10
		endpoint := startMockOutboxNode(t, func(writer http.ResponseWriter, request *http.Request, lineCount int) {
			assert.Greater(t, request.ContentLength, int64(2*valueBytes), "the batch was divided although the link carried it")
			writeUnavailableResponse(writer, request, lineCount)
		})
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{endpoint}, TimeoutSeconds: 12, AttemptTimeoutSeconds: 3600})
		d.openOutbox(t.TempDir())
		d.appendEntries(slices.Repeat([]conformance.Entry{newPutEntry("photo", bytes.Repeat([]byte{'v'}, valueBytes))}, 2)...)
		d.requireFailure(flushCommand, "timeout", "unknown")
	})
}

func TestConformanceOfFailoverAboveTheLinkLimitWithAShortTimeout(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		const maxFlushCount, maxFirstPenalty = 8, 2 * time.Second
		var hasBlockedWrite, isFast atomic.Bool
		slow := startMockOutboxNode(t, func(_ http.ResponseWriter, request *http.Request, _ int) {
			hasBlockedWrite.Store(true)
			<-request.Context().Done()
		})
		other := startMockOutboxNode(t, func(writer http.ResponseWriter, request *http.Request, _ int) {
			if !isFast.Load() {
				<-request.Context().Done()
			}
			fmt.Fprint(writer, mockCommitBody)
		})
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{slow, other}, PreferredEndpoint: slow, TimeoutSeconds: 2.5, AttemptTimeoutSeconds: 60})
		d.openOutbox(t.TempDir())
		d.appendEntries(newPutEntry("photo", bytes.Repeat([]byte{'v'}, 8<<10)))
		for !hasBlockedWrite.Load() {
			d.tryCommand(flushCommand) // Its timeout lowers the link limit.
		}
		isFast.Store(true)
		// The hedge has a random delay, which can leave one flush too little time.
		var results []conformance.Message
		for flushCount := 0; flushCount < maxFlushCount && len(results) == 0; flushCount++ {
			time.Sleep(maxFirstPenalty)
			results, _ = d.tryCommand(flushCommand)
		}
		require.Len(t, results, 1)
	})
}
