package tests

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
)

func startMockEndpoint(t *testing.T, handler http.HandlerFunc) (url string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func TestConformanceOfASlowDownlink(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		// The responses start once the request was hedged, and none ends while both share the link.
		var requestCount atomic.Int64
		var hasDisconnect atomic.Bool
		handler := func(writer http.ResponseWriter, request *http.Request) {
			for requestCount.Add(1); !hasDisconnect.Load(); {
				if requestCount.Load() > 1 {
					fmt.Fprint(writer, strings.Repeat(" ", 8<<10))
				}
				if !timing.SleepContext(request.Context(), 10*time.Millisecond) {
					hasDisconnect.Store(true)
				}
			}
			fmt.Fprint(writer, `{"key":"photo","value":"large","transaction_id":"2.2","read_at":"2.2"}`)
		}
		endpoints := []string{startMockEndpoint(t, handler), startMockEndpoint(t, handler)}
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: endpoints, TimeoutSeconds: 30, AttemptTimeoutSeconds: 3600})
		require.Equal(t, "large", string(d.runCommand(conformance.Command{Operation: conformance.Get, Key: "photo"})[0].Value))
	})
}

func TestConformanceOfAWatchThatStartsBesideAPausedNode(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		var stalledWatchCount atomic.Int64
		paused := startMockEndpoint(t, func(_ http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/watch" {
				stalledWatchCount.Add(1)
			}
			<-request.Context().Done()
		})
		live := startMockEndpoint(t, func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(writer, `data: {"transaction_id":"2.2","time":"2027-01-01T00:00:00Z","writes":[{"key":"key","value":"value"}]}`+"\n\n")
		})
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{paused, live}, PreferredEndpoint: paused})
		require.Len(t, d.runCommand(conformance.Command{Operation: conformance.Watch, Number: 1}), 1)
		require.Zero(t, stalledWatchCount.Load(), "watches that waited for the paused node")
	})
}
