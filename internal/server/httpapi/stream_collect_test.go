package httpapi

import (
	"bufio"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

func TestBatchWithLengthStartsWithOneGroup(t *testing.T) {
	t.Parallel()
	for _, lineCount := range []int{transaction.MaxGroupRequests - 1, transaction.MaxGroupRequests + 1} {
		f := startFixture(t, func(_ *memoryBackend, limits *testLimits) { limits.streamCollectTimeout = time.Hour })
		line := formatPut("key", "value") + "\n"
		client := f.dialServer().sendHeader("POST /v1/transactions/stream", fmt.Sprint("Content-Length: ", lineCount*len(line))).sendText(line)
		header := client.receiveHeader()
		client.sendText(strings.Repeat(line, lineCount-1))
		require.Equal(t, lineCount, strings.Count(readResponse(t, header).body, "committed"))
		require.NoError(t, client.Close())
		f.backend.inspectState(func() { require.Equal(t, min(lineCount, transaction.MaxGroupRequests), f.backend.maxGroupCount) })
	}
}

func TestStreamWithLengthAnswersBeforeItsEnd(t *testing.T) {
	t.Parallel()
	client := startFixture(t).dialServer().sendHeader("POST /v1/transactions/stream", "Content-Length: 1000").sendText(formatPut("key", "value") + "\n")
	result, err := bufio.NewReader(client.receiveHeader().Body).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "committed", parseResult(t, result).Status)
}
