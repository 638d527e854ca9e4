//go:build process

package tests

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// bench fails if the node exits, or if any answer is wrong.
func TestNodeWithTheLowestLimitsSurvivesHeavyBackgroundWorkloads(t *testing.T) {
	output := runCommand(newContext(t), t, "bench", "--local", "--json", "--data-dir", t.TempDir(), "--nodes", "1", "--chunk-size", "64KiB", "--open-files", "1024", "--memory-budget", "768MiB",
		"--terminals", "10", "--keys", "100", "--rate", "0", "--warmup", "0s", "--duration", "2s",
		"--neighbour", "history=1100", "--neighbour", "maximal-transactions", "--neighbour", "wide-transactions=20")
	_, fields, _ := strings.Cut(output, "{")
	var result bench.Result
	require.NoError(t, json.Unmarshal([]byte("{"+fields), &result))
	require.Positive(t, result.Writes.SuccessCount)
	require.Zero(t, result.Writes.UnknownCount)
	history := result.Background.Workloads[0]
	require.Positive(t, history.OverloadedCount+history.FailedCount, "the readers did not reach a limit")
}

// Both requests would wait for a minute. A client that has closed only its sending side sees them end.
func TestClosedConnectionEndsTheWaitOfItsRead(t *testing.T) {
	ctx := newContext(t)
	node := startCluster(ctx, t, localcluster.Options{NodeCount: 1}).Nodes[0]
	writer := newClient(t, node.Endpoint)
	first, err := writer.Put(ctx, "key", nil)
	require.NoError(t, err)
	future := first.TransactionID
	future.Version += 1000
	for _, query := range []string{"consistency=session&min_transaction_id", "as_of"} {
		connection, err := net.Dial("tcp", strings.TrimPrefix(node.Endpoint, "http://"))
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, connection.SetDeadline(time.Now().Add(50*time.Second)))
		fmt.Fprintf(connection, "GET /v1/kv/key?timeout=1m&%s=%s HTTP/1.1\r\nHost: localhost\r\n\r\n", query, future)
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
		response, err := io.ReadAll(connection)
		require.NoError(t, err)
		require.Contains(t, string(response), http.StatusText(http.StatusGatewayTimeout))
	}
}

func TestWaitForAFutureVersionLosesItsMemory(t *testing.T) {
	node := startCluster(newContext(t), t, localcluster.Options{NodeCount: 1}).Nodes[0]
	// Each scan reserves 30 MiB, so some wait for memory.
	const scanCount = 12
	results := make(chan error, scanCount)
	for range scanCount {
		connection, err := net.Dial("tcp", strings.TrimPrefix(node.Endpoint, "http://"))
		require.NoError(t, err)
		defer connection.Close()
		fmt.Fprint(connection, "GET /v1/kv?limit=10000&timeout=20s&as_of=1000.1000000 HTTP/1.1\r\nHost: localhost\r\n\r\n")
		go func() {
			_, err := connection.Read(make([]byte, 1))
			results <- err
		}()
	}
	require.ErrorIs(t, <-results, io.EOF, "a holder must lose its connection before a waiter gets 429")
}
