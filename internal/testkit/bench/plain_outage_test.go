package bench

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
)

func TestOutageCostsFewDialsAndBacksOff(t *testing.T) {
	const nodeCount, refusalCount = 2, 7
	var dialCount, requestCount atomic.Int64
	var endpoints []string
	for range nodeCount {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			if requestCount.Add(1) <= refusalCount {
				writeResponse(writer, http.StatusServiceUnavailable, jsonObject{"error": jsonObject{"code": "unavailable"}})
			} else {
				writeResponse(writer, http.StatusOK, jsonObject{"transaction_id": "1.2", "status": "committed"})
			}
		}))
		server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateNew {
				dialCount.Add(1)
			}
		}
		server.Start()
		t.Cleanup(server.Close)
		endpoints = append(endpoints, server.URL)
	}
	driver, err := NewPlainDriver(client.Options{Endpoints: endpoints}, time.Minute)
	require.NoError(t, err)
	connection, err := driver.NewConnection(0)
	require.NoError(t, err)
	defer connection.Close()

	startTime := time.Now()
	outcome, err := connection.Execute(t.Context(), &Transaction{ClientID: "terminal", RequestNumber: 1})
	require.NoError(t, err)
	require.Equal(t, refusalCount, outcome.RetryCount)
	require.EqualValues(t, nodeCount+1+refusalCount/outageAttemptsPerNode, dialCount.Load())
	// Each of the six backoffs lasts at least half of its mean.
	require.GreaterOrEqual(t, time.Since(startTime), (1+2+4+8+16+16)*meanBackoff/2)
}
