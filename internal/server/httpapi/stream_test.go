package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

const streamPath = "/v1/transactions/stream"

// summarizeResults returns the status, or "code/outcome", of each result line.
func summarizeResults(t testing.TB, text string) (summaries []string) {
	for line := range strings.Lines(text) {
		if result := parseResult(t, line); result.Status != "" {
			summaries = append(summaries, result.Status)
		} else {
			summaries = append(summaries, result.Error.Code+"/"+result.Outcome)
		}
	}
	return summaries
}

// formatLines returns puts of the keys 0 to lineCount-1.
func formatLines(lineCount int, value string) (text string, keys []string) {
	var builder strings.Builder
	for index := range lineCount {
		keys = append(keys, strconv.Itoa(index))
		builder.WriteString(formatPut(keys[index], value) + "\n")
	}
	return builder.String(), keys
}

// interactiveStream is a stream through net/http that is written and read at once.
type interactiveStream struct {
	t       testing.TB
	input   *io.PipeWriter
	results *bufio.Reader
}

func (f *fixture) openStream(query string) *interactiveStream {
	bodyReader, input := io.Pipe()
	request, err := http.NewRequest(http.MethodPost, "http://"+f.address+streamPath+query, bodyReader)
	require.NoError(f.t, err)
	httpResponse, err := f.client.Do(request)
	require.NoError(f.t, err)
	require.Equal(f.t, 200, httpResponse.StatusCode)
	f.t.Cleanup(func() {
		require.NoError(f.t, input.Close())
		httpResponse.Body.Close()
	})
	return &interactiveStream{t: f.t, input: input, results: bufio.NewReader(httpResponse.Body)}
}

func (s *interactiveStream) exchangeLine(line string) string {
	_, err := io.WriteString(s.input, line+"\n")
	require.NoError(s.t, err)
	result, err := s.results.ReadString('\n')
	require.NoError(s.t, err)
	return summarizeResults(s.t, result)[0]
}

func (s *interactiveStream) readRemainingResults() []string {
	text, err := io.ReadAll(s.results)
	require.NoError(s.t, err)
	return summarizeResults(s.t, string(text))
}

func TestStreamContinuesAfterRefusedLines(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	body := "\uFEFF" + formatPut("a", "1") + "\r\n\r\n \t\n{\n" +
		`{"conditions":[{"key":"a","value":"2"}],"writes":[{"key":"x","value":""}]}` + "\n" +
		formatPut("y", strings.Repeat("v", maxTransactionBodyBytes)) + "\n" +
		formatPut("b", strings.Repeat("v", maxValueBytes)) + "\n" + formatPut("c", "no final newline")
	require.Equal(t, []string{"committed", "invalid_request/refused", "condition_failed/refused", "too_large/refused", "committed", "committed"},
		summarizeResults(t, f.sendRequest("POST", streamPath, body).body))
	require.Equal(t, []string{"a", "b", "c"}, f.backend.getWrittenKeys())
	require.Empty(t, f.sendRequest("POST", streamPath, "").body)
}

func TestStreamInteractive(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	lines := f.openStream("")
	for range 20 {
		require.Equal(t, "committed", lines.exchangeLine(formatPut("k", "v")))
		require.Equal(t, "invalid_request/refused", lines.exchangeLine("x"))
	}
	require.NoError(t, lines.input.Close())
	require.Empty(t, lines.readRemainingResults())

	// With Content-Length; the last line is complete JSON, but the body is truncated.
	client := f.dialServer().sendHeader("POST "+streamPath, "Content-Length: 1000").sendText(formatPut("a", "v") + "\n")
	lines = &interactiveStream{t: t, results: bufio.NewReader(client.receiveHeader().Body)}
	result, err := lines.results.ReadString('\n')
	require.NoError(t, err)
	require.JSONEq(t, `{"transaction_id":"2.22","status":"committed"}`, result)
	require.NoError(t, client.sendText(formatPut("b", "v")).CloseWrite())
	require.Equal(t, []string{"unavailable/not_submitted"}, lines.readRemainingResults())
	require.NotContains(t, f.backend.getWrittenKeys(), "b")
}

func TestStreamKeepsOrderAndGroupLimits(t *testing.T) {
	t.Parallel()
	for lineCount, value := range map[int]string{10_000: "v", 40: strings.Repeat("v", 300_000)} {
		f := startFixture(t, func(_ *memoryBackend, limits *testLimits) {
			limits.maxStreamResultBytes = 1 << 10
		})
		body, expectedKeys := formatLines(lineCount, value)
		results := f.sendRequest("POST", streamPath, body).body
		require.Equal(t, lineCount, strings.Count(results, `"committed"`))
		require.Equal(t, expectedKeys, f.backend.getWrittenKeys())
		f.backend.inspectState(func() {
			require.LessOrEqual(t, f.backend.maxGroupCount, transaction.MaxGroupRequests)
			require.LessOrEqual(t, f.backend.maxGroupBytes, transaction.MaxGroupBytes)
		})
	}
}

func TestStreamBuffersResultsForLateReader(t *testing.T) {
	t.Parallel()
	// Both the input and the results exceed the socket buffers.
	const lineCount = 100_000
	body := strings.Repeat("x"+strings.Repeat(" ", 100)+"\n", lineCount)
	client := startFixture(t).dialServer().sendHeader("POST "+streamPath, fmt.Sprint("Content-Length: ", len(body))).sendText(body)
	require.Equal(t, lineCount, strings.Count(client.receiveResponse().body, "\n"))
}

func TestStreamReleasesMemoryOfDisconnectedClient(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(_ *memoryBackend, limits *testLimits) { limits.maxStreamResultBytes = 1 << 20 })
	client := f.dialServer().sendHeader("POST "+streamPath, "Content-Length: 999999999").sendText(strings.Repeat("x\n", 100_000))
	f.waitUntil(func() bool { return f.server.admission.GetReservedBytes() > 1<<20 })
	require.NoError(t, client.Close())
	f.waitUntil(func() bool { return f.server.admission.GetConnectionCount() == 0 })
	require.Zero(t, f.server.admission.GetReservedBytes())
}

func TestStreamStopsAfterUndecidedLine(t *testing.T) {
	t.Parallel()
	const stopped = "unavailable/not_submitted"
	for code, expected := range map[transaction.ResultCode][]string{
		transaction.Timeout:         {"timeout/unknown", stopped, stopped},
		transaction.QuorumLost:      {"quorum_lost/unknown", stopped, stopped},
		transaction.Unavailable:     {stopped, stopped, stopped},
		transaction.Overloaded:      {"overloaded/not_submitted", stopped, stopped},
		transaction.RequestConflict: {"request_conflict/not_submitted", "invalid_request/refused", "committed"},
		transaction.RequestExpired:  {"request_expired/unknown", "invalid_request/refused", "committed"},
	} {
		f := startFixture(t, func(backend *memoryBackend, _ *testLimits) {
			backend.getOverride = func(request transaction.Request) transaction.ResultCode {
				return map[string]transaction.ResultCode{"fail": code}[string(request.Writes[0].Key)]
			}
		})
		lines := f.openStream("?timeout=50ms")
		require.Equal(t, expected, []string{lines.exchangeLine(formatPut("fail", "")), lines.exchangeLine("x"), lines.exchangeLine(formatPut("k", ""))})
		require.Equal(t, expected[2] == "committed", len(f.backend.getWrittenKeys()) > 0)
	}
}

func TestStreamEndsWhenIdleOrAtShutdown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(_ *memoryBackend, limits *testLimits) { limits.idleTimeout = 50 * time.Millisecond })
	require.Equal(t, []string{"unavailable/not_submitted"}, f.openStream("").readRemainingResults())

	f = startFixture(t)
	lines := f.openStream("")
	require.Equal(t, "committed", lines.exchangeLine(formatPut("k", "v")))
	shutdownResult := make(chan error, 1)
	go func() { shutdownResult <- f.shutDownServer() }()
	require.Equal(t, []string{"unavailable/not_submitted"}, lines.readRemainingResults())
	require.NoError(t, <-shutdownResult)
}

func TestStreamPanicBreaksOnlyItsConnection(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(backend *memoryBackend, _ *testLimits) {
		backend.getOverride = func(transaction.Request) transaction.ResultCode { panic("backend failure") }
	})
	client := f.dialServer().sendHeader("POST "+streamPath, "Transfer-Encoding: chunked").sendText(formatChunk(formatPut("k", "v") + "\n"))
	_, err := io.ReadAll(client.receiveHeader().Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Equal(t, 200, f.sendRequest("GET", "/healthz", "").statusCode)
}
