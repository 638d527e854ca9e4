package bench

import (
	"context"
	"crypto/tls"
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

func TestTerminalReturnsToItsFirstNodeAfterConnectionClose(t *testing.T) {
	var requestCount atomic.Int64
	var endpoints []string
	nodeIndexes := make(chan int, 10)
	for nodeIndex := range 3 {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			nodeIndexes <- nodeIndex
			switch requestCount.Add(1) {
			case 1:
				writeResponse(writer, http.StatusServiceUnavailable, jsonObject{"error": jsonObject{"code": "unavailable"}})
				return
			case 3:
				writer.Header().Set("Connection", "close")
			}
			writeResponse(writer, http.StatusOK, jsonObject{"transaction_id": "1.2", "status": "committed"})
		}))
		t.Cleanup(server.Close)
		endpoints = append(endpoints, server.URL)
	}
	driver, err := NewPlainDriver(client.Options{Endpoints: endpoints}, time.Minute)
	require.NoError(t, err)
	connection, err := driver.NewConnection(0)
	require.NoError(t, err)
	defer connection.Close()
	for range 3 {
		_, err := connection.Execute(t.Context(), &Transaction{ClientID: "terminal", RequestNumber: 1})
		require.NoError(t, err)
	}
	for _, expectedIndex := range []int{0, 1, 1, 0} {
		require.Equal(t, expectedIndex, <-nodeIndexes)
	}
}

func TestHandshakesWithAPausedNodeHoldNoSlot(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	results := make(chan error, cap(getHandshakeSlots())+1)
	for range cap(results) {
		clientSocket, serverSocket := net.Pipe()
		go func() {
			_, err := runHandshake(ctx, clientSocket, &tls.Config{ServerName: "localhost"})
			results <- err
		}()
		_, err := serverSocket.Read(make([]byte, 16<<10))
		require.NoError(t, err, "expected a ClientHello")
	}
	cancel()
	for range cap(results) {
		require.ErrorIs(t, <-results, context.Canceled)
	}
}
