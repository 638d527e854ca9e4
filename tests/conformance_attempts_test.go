//go:build process

package tests

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/ledger"
)

const mockCommitBody = `{"transaction_id":"2.2","status":"committed"}`

// startMockLedger serves ledgerID. It passes each transaction that it accepts to handleWrite, and holds no key.
func startMockLedger(t *testing.T, ledgerID string, handleWrite http.HandlerFunc) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		expectedID := request.Header.Get("Ledger-Id")
		if expectedID == "*" {
			writer.Header().Set("Ledger-Id", ledgerID)
		}
		switch {
		case expectedID != "*" && expectedID != ledgerID:
			http.Error(writer, `{"error":{"code":"wrong_ledger","message":"mock"},"outcome":"not_submitted"}`, http.StatusMisdirectedRequest)
		case request.URL.Path == "/v1/transactions":
			handleWrite(writer, request)
		default:
			fmt.Fprint(writer, `{"items":[],"read_at":"2.1"}`)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestConformanceOfTheFirstWriteWithTwoLedgers(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		var writeCounts [2]atomic.Int64
		var endpoints []string
		for index, ledgerID := range []string{"aaaaaaaa", "bbbbbbbb"} {
			endpoints = append(endpoints, startMockLedger(t, ledgerID, func(writer http.ResponseWriter, _ *http.Request) {
				if writeCounts[index].Add(1) == 1 {
					panic(http.ErrAbortHandler)
				}
				fmt.Fprint(writer, mockCommitBody)
			}))
		}
		startDriver(ctx, t, program, conformance.Configuration{Endpoints: endpoints}).putValue("key", nil)
		require.Zero(t, writeCounts[0].Load()*writeCounts[1].Load(), "both ledgers executed the write")
	})
}

func TestConformanceOfOneAddressForTwoLedgers(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		// The proxy balances connections. Its first two reach a node of another ledger, and later all do.
		var isForeignByAddress sync.Map
		var connectionCount atomic.Int64
		var isReplaced atomic.Bool
		endpoint := startMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
			isForeign, exists := isForeignByAddress.Load(request.RemoteAddr)
			if !exists {
				isForeign = connectionCount.Add(1) <= 2
				isForeignByAddress.Store(request.RemoteAddr, isForeign)
			}
			switch {
			case isForeign == true || isReplaced.Load():
				http.Error(writer, `{"error":{"code":"wrong_ledger","message":"mock"},"outcome":"not_submitted"}`, http.StatusMisdirectedRequest)
			case request.URL.Path == "/v1/watch":
				fmt.Fprint(writer, mockEvent)
			default:
				fmt.Fprint(writer, mockCommitBody)
			}
		})
		d := startDriver(ctx, t, program, writeMockCredentials(t, &mockMember{Server: &httptest.Server{URL: endpoint}}))
		d.putValue("key", nil)
		connectionCount.Store(0)
		watchCommand := conformance.Command{Operation: conformance.Watch, Number: 1}
		require.Len(t, d.runCommand(watchCommand), 1)

		isReplaced.Store(true)
		d.requireFailure(newCommit(newPutEntry("key", nil)), "wrong_ledger", "not_submitted")
		_, completion := d.tryCommand(watchCommand)
		require.Equal(t, "wrong_ledger", completion.Code)
	})
}

func TestConformanceOfAClockThatIsBehind(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		clusterTime, bodies := time.Now().Add(2*ledger.DatedClientLifetime), make(chan string, 100)
		endpoint := startMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				bodies <- readRequestBody(request)
			}
			writer.Header().Set("Date", clusterTime.UTC().Format(http.TimeFormat))
			fmt.Fprint(writer, mockCommitBody)
		})
		configuration := writeMockCredentials(t, &mockMember{Server: &httptest.Server{URL: endpoint}})
		startDriver(ctx, t, program, configuration).putValue("key", nil)
		date, _ := ledger.ParseClientDate([]byte(<-bodies))
		require.WithinDuration(t, clusterTime, time.UnixMicro(int64(date)), time.Hour)
	})
}

func TestConformanceBehindAProxyThatRoutesOnlyWrites(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		for _, knowsLedgerID := range []bool{true, false} {
			clusterTime, bodies := time.Now().Add(2*ledger.DatedClientLifetime), make(chan string, 100)
			var requestCount atomic.Int64
			endpoint := startMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
				// The proxy has no node for the first requests.
				if requestCount.Add(1) <= 3 || request.URL.Path != "/v1/transactions" {
					writer.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				writer.Header().Set("Date", clusterTime.UTC().Format(http.TimeFormat))
				writer.Header().Set("Ledger-Id", mockLedgerID)
				if request.Method != http.MethodPost {
					http.Error(writer, `{"error":{"code":"method_not_allowed","message":"mock"}}`, http.StatusMethodNotAllowed)
					return
				}
				assert.Equal(t, mockLedgerID, request.Header.Get("Ledger-Id"))
				bodies <- readRequestBody(request)
				fmt.Fprint(writer, mockCommitBody)
			})
			configuration := conformance.Configuration{Endpoints: []string{endpoint}}
			if knowsLedgerID {
				configuration = writeMockCredentials(t, &mockMember{Server: &httptest.Server{URL: endpoint}})
			}
			configuration.TimeoutSeconds = 30
			startDriver(ctx, t, program, configuration).putValue("key", nil)
			date, _ := ledger.ParseClientDate([]byte(<-bodies))
			require.WithinDuration(t, clusterTime, time.UnixMicro(int64(date)), time.Hour)
		}
	})
}

func TestConformanceOfARequestThatIsTruncatedInTransit(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		var writeCount atomic.Int64
		endpoint := startMockLedger(t, mockLedgerID, func(writer http.ResponseWriter, _ *http.Request) {
			switch writeCount.Add(1) {
			case 1:
				panic(http.ErrAbortHandler)
			case 2:
				http.Error(writer, `{"error":{"code":"invalid_request","message":"mock","part":"http"},"outcome":"refused"}`, http.StatusBadRequest)
			default:
				fmt.Fprint(writer, mockCommitBody)
			}
		})
		startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{endpoint}}).putValue("key", nil)
	})
}

func TestConformanceOfARetryWithRejectedHeaders(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		for _, test := range []struct{ code, part, expectedOutcome string }{
			{"too_large", "header", "unknown"},
			{"too_large", "", "unknown"},
			{"invalid_request", "header", "unknown"},
			{"invalid_request", "query", "unknown"},
			{"invalid_request", "syntax", "unknown"},
			{"invalid_request", "part of a later release", "unknown"},
			{"invalid_request", "content", "refused"},
			{"too_large", "content", "refused"},
		} {
			var writeCount atomic.Int64
			endpoint := startMockLedger(t, mockLedgerID, func(writer http.ResponseWriter, _ *http.Request) {
				if writeCount.Add(1) == 1 {
					panic(http.ErrAbortHandler)
				}
				http.Error(writer, fmt.Sprintf(`{"error":{"code":%q,"message":"mock","part":%q},"outcome":"refused"}`, test.code, test.part), http.StatusBadRequest)
			})
			d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{endpoint}})
			_, completion := d.tryCommand(newCommit(newPutEntry("key", nil)))
			require.Equal(t, []string{test.code, test.expectedOutcome}, []string{completion.Code, completion.Outcome}, "code and outcome after a rejection of the part %q", test.part)
		}
	})
}

func TestConformanceOfAnUpdateWithAnUnknownOutcome(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		bodies := make(chan string, 100)
		var isResolvable atomic.Bool
		endpoint := startMockLedger(t, mockLedgerID, func(writer http.ResponseWriter, request *http.Request) {
			if bodies <- readRequestBody(request); isResolvable.Load() {
				fmt.Fprint(writer, mockCommitBody)
			} else {
				fmt.Fprint(writer, `{"status":"garbled"}`)
			}
		})
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{endpoint}})
		d.requireFailure(conformance.Command{Operation: conformance.Update, Key: "key", Number: 1}, "invalid_response", "unknown")
		isResolvable.Store(true)
		require.Equal(t, "2.2", d.runCommand(conformance.Command{Operation: conformance.Resolve})[0].TransactionID)
		first := <-bodies
		require.Contains(t, first, `"exists":false`)
		require.Equal(t, first, <-bodies)
	})
}

func readRequestBody(request *http.Request) string {
	body, _ := io.ReadAll(request.Body) // A truncated body fails the comparison.
	return string(body)
}
