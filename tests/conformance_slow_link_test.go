//go:build process

package tests

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
)

func TestConformanceOfBatchDivisionWithAShortTimeout(t *testing.T) {
	runWithClientsThatHave(t, featureSlowLinks, func(ctx context.Context, t *testing.T, program []string) {
		const entryCount, maxLineCount = 8, 2
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body) // A truncated request has no reader for its response.
			writer.Header().Set("Ledger-Id", mockLedgerID)
			switch lineCount := bytes.Count(body, []byte("request_number")); {
			case lineCount == 0:
				fmt.Fprint(writer, `{"name":"gate"}`)
			case lineCount > maxLineCount:
				<-request.Context().Done()
			default:
				fmt.Fprint(writer, strings.Repeat(`{"transaction_id":"2.5","status":"committed"}`+"\n", lineCount))
			}
		}))
		t.Cleanup(server.Close)
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{server.URL}, TimeoutSeconds: 16, AttemptTimeoutSeconds: 60})
		d.openOutbox(t.TempDir())
		d.appendEntries(slices.Repeat([]conformance.Entry{newPutEntry("photo", bytes.Repeat([]byte{'v'}, 4<<10))}, entryCount)...)
		require.Len(t, d.runCommand(flushCommand), entryCount)
	})
}

func TestConformanceOfBatchThatNeedsMostOfItsTimeout(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		const timeoutSeconds, transferDuration = 12, 6500 * time.Millisecond
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body) // A truncated request has no reader for its response.
			writer.Header().Set("Ledger-Id", mockLedgerID)
			lineCount := bytes.Count(body, []byte("request_number"))
			if lineCount == 0 {
				fmt.Fprint(writer, `{"name":"gate"}`)
			} else if bytes.Contains(body, []byte("photo")) {
				timing.SleepContext(request.Context(), transferDuration)
			}
			fmt.Fprint(writer, strings.Repeat(`{"transaction_id":"2.5","status":"committed"}`+"\n", lineCount))
		}))
		t.Cleanup(server.Close)
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{server.URL}, TimeoutSeconds: timeoutSeconds, AttemptTimeoutSeconds: 60})
		d.openOutbox(t.TempDir())
		d.appendEntries(newPutEntry("photo", bytes.Repeat([]byte{'v'}, 8<<10)), newPutEntry("state", nil))
		require.Len(t, d.runCommand(flushCommand), 2)
	})
}
