package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

func TestBatchWithLengthStartsWithOneGroup(t *testing.T) {
	t.Parallel()
	for _, lineCount := range []int{transaction.MaxGroupRequests - 1, transaction.MaxGroupRequests + 1} {
		f := startFixture(t, func(_ *memoryBackend, limits *testLimits) {
			limits.streamCollectTimeout, limits.maxDeferredBodyBytes = time.Hour, 0
		})
		line := formatPut("key", "value") + "\n"
		client := f.dialServer().sendHeader("POST /v1/transactions/stream", fmt.Sprint("Content-Length: ", lineCount*len(line))).sendText(line)
		header := client.receiveHeader()
		client.sendText(strings.Repeat(line, lineCount-1))
		require.Equal(t, lineCount, strings.Count(readResponse(t, header).body, "committed"))
		require.NoError(t, client.Close())
		f.backend.inspectState(func() { require.Equal(t, min(lineCount, transaction.MaxGroupRequests), f.backend.maxGroupCount) })
	}
}

func TestSmallStreamLeavesItsConnectionOpen(t *testing.T) {
	t.Parallel()
	client, body := startFixture(t).dialServer(), strings.Repeat(formatPut("key", "value")+"\n", 3)+"invalid"
	for range 3 {
		header := client.sendHeader("POST /v1/transactions/stream", fmt.Sprint("Content-Length: ", len(body))).sendText(body).receiveHeader()
		require.False(t, header.Close)
		require.Regexp(t, `^(.*committed.*\n){3}.*invalid_request.*\n$`, readResponse(t, header).body)
	}
}

func TestStreamWithLengthAnswersBeforeItsEnd(t *testing.T) {
	t.Parallel()
	client := startFixture(t).dialServer().sendHeader("POST /v1/transactions/stream", "Content-Length: 1000").sendText(formatPut("key", "value") + "\n")
	result, err := bufio.NewReader(client.receiveHeader().Body).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "committed", parseResult(t, result).Status)
}

func TestDeferredResponseStartsWhenItsResultsFillTheirLimit(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(_ *memoryBackend, limits *testLimits) {
		limits.streamStallTimeout, limits.maxStreamResultBytes = time.Hour, 1
	})
	lines := strings.Repeat(formatPut("key", "value")+"\n", transaction.MaxGroupRequests+1)
	client := f.dialServer().sendHeader("POST /v1/transactions/stream", fmt.Sprint("Content-Length: ", 2*len(lines))).sendText(lines)
	require.Equal(t, 200, client.receiveHeader().StatusCode)
}

func TestStreamOverHTTP10EndsWithTheConnection(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, lineCount := range []int{0, 1, 3 * transaction.MaxGroupRequests} {
		body := strings.Repeat(formatPut("key", "value")+"\n", lineCount)
		client := f.dialServer().sendText(fmt.Sprintf("POST /v1/transactions/stream HTTP/1.0\r\nHost: localhost\r\nConnection: keep-alive\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
		content, err := io.ReadAll(client.reader)
		require.NoError(t, err)
		header, results, _ := strings.Cut(string(content), "\r\n\r\n")
		require.Contains(t, header, " 200 OK")
		require.NotRegexp(t, "Transfer-Encoding|Content-Length", header)
		require.Equal(t, lineCount, strings.Count(results, "\n"))
		for line := range strings.Lines(results) {
			require.Equal(t, "committed", parseResult(t, line).Status)
		}
		require.NoError(t, client.Close())
	}
}
