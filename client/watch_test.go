package client

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func formatTransactionEvent(id string) string {
	return fmt.Sprintf("id: %s\ndata: {\"transaction_id\":%[1]q,\"time\":\"2027-01-08T00:00:00.000001Z\",\"writes\":[{\"key\":\"k\",\"value\":\"\"}]}\n\n", id)
}

func formatProgressEvent(id string) string {
	return fmt.Sprintf("id: %s\nevent: progress\ndata: {\"transaction_id\":%[1]q}\n\n", id)
}

// runScriptedWatch answers each connection with the stream for its after parameter, and returns the IDs and the final error.
func runScriptedWatch(t *testing.T, streams map[string]string) (ids []string, finalErr error) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		stream, isKnown := streams[request.URL.Query().Get("after")]
		if !isKnown {
			writer.WriteHeader(http.StatusConflict)
			stream = `{"error":{"code":"transaction_invalid","message":"` + request.URL.Query().Get("after") + `"}}`
		}
		fmt.Fprint(writer, stream)
	}))
	defer server.Close()
	watcher, err := New(Options{Endpoints: []string{server.URL}})
	require.NoError(t, err)
	defer watcher.Close()
	for event, err := range watcher.Watch(t.Context(), WatchOptions{}) {
		if finalErr = err; err == nil {
			ids = append(ids, event.TransactionID.String())
		}
	}
	return ids, finalErr
}

func TestWatchResumesAfterTheLastCompleteEvent(t *testing.T) {
	ids, err := runScriptedWatch(t, map[string]string{
		"":    formatProgressEvent("2.5"),
		"2.5": ": comment\n\nevent: future\ndata: 1\n\n" + formatTransactionEvent("2.6") + strings.TrimSuffix(formatTransactionEvent("2.7"), "\n"),
		"2.6": formatProgressEvent("2.6") + formatTransactionEvent("2.7") + formatProgressEvent("3.20") + "event: error\ndata: {\"error\":{\"code\":\"unavailable\"}}\n\n",
	})
	require.Equal(t, []string{"2.6", "2.7"}, ids)
	require.EqualError(t, err, "transaction_invalid: 3.20")
}

func TestWatchRefusesEventsThatGoBackwards(t *testing.T) {
	for _, second := range []string{formatTransactionEvent("2.6"), formatProgressEvent("2.5"), formatProgressEvent("3.6"), "data: {}\n\n"} {
		ids, err := runScriptedWatch(t, map[string]string{"": formatTransactionEvent("2.6") + second})
		require.Equal(t, []string{"2.6"}, ids)
		require.ErrorIs(t, err, ErrInvalidResponse)
	}
}

func TestWatchEnds(t *testing.T) {
	var isAvailable atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isAvailable.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		fmt.Fprint(writer, formatProgressEvent("2.5"))
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
	}))
	defer server.Close()
	watcher, err := New(Options{Endpoints: []string{server.URL}, Timeout: 50 * time.Millisecond})
	require.NoError(t, err)
	getFinalError := func(ctx context.Context, onEvent func()) (err error) {
		for _, err = range watcher.Watch(ctx, WatchOptions{IncludeProgress: true}) {
			onEvent()
		}
		return err
	}
	require.ErrorIs(t, getFinalError(t.Context(), func() {}), ErrTimeout)
	isAvailable.Store(true)
	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, getFinalError(ctx, cancel), ErrCanceled)
	require.ErrorIs(t, getFinalError(t.Context(), watcher.Close), ErrClosed)
}

func TestWatchFailsAtOnceWithTheWrongCA(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	watcher, err := New(Options{Endpoints: []string{server.URL}})
	require.NoError(t, err)
	defer watcher.Close()
	for _, err = range watcher.Watch(t.Context(), WatchOptions{OnRetry: func(err error) { require.NoError(t, err) }}) {
		require.Error(t, err)
	}
	require.ErrorContains(t, err, "certificate")
}

// FuzzEventScanner requires that a cut stream gives only events of the whole stream.
func FuzzEventScanner(f *testing.F) {
	stream := formatTransactionEvent("2.6") + formatProgressEvent("2.9") + strings.ReplaceAll(formatTransactionEvent("3.10"), "\n", "\r\n")
	for sizeBytes := range len(stream) {
		f.Add(stream, uint(sizeBytes))
	}
	readEvents := func(stream io.Reader) []Event {
		for events, scanner := []Event{}, newEventScanner(stream); ; {
			event, err := scanner.readEvent()
			if err != nil {
				return events
			}
			events = append(events, event)
		}
	}
	f.Fuzz(func(t *testing.T, stream string, sizeBytes uint) {
		expected, actual := readEvents(strings.NewReader(stream)), readEvents(strings.NewReader(stream[:min(sizeBytes, uint(len(stream)))]))
		require.LessOrEqual(t, len(actual), len(expected))
		require.Equal(t, expected[:len(actual)], actual)
	})
}
