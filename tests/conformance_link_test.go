//go:build process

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

	"github.com/stretchr/testify/assert"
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

func TestConformanceOfANodeWithASlowLink(t *testing.T) {
	runWithClientsThatHave(t, featureSlowLinks, func(ctx context.Context, t *testing.T, program []string) {
		// The responses to the first two attempts arrive steadily and never end. The third needs several intervals of the comparison.
		var requestCount, disconnectCount atomic.Int64
		handler := func(writer http.ResponseWriter, request *http.Request) {
			isSlow, blockBytes := requestCount.Add(1) <= 2, 16<<10
			if isSlow {
				blockBytes = 256
				defer disconnectCount.Add(1)
			}
			fmt.Fprint(writer, strings.Repeat(" ", 8<<10))
			for (isSlow || disconnectCount.Load() < 2) && timing.SleepContext(request.Context(), 10*time.Millisecond) {
				fmt.Fprint(writer, strings.Repeat(" ", blockBytes))
				_ = http.NewResponseController(writer).Flush() // The context reports a disconnect.
			}
			fmt.Fprint(writer, `{"key":"photo","value":"large","transaction_id":"2.2","read_at":"2.2"}`)
		}
		endpoints := []string{startMockEndpoint(t, handler), startMockEndpoint(t, handler), startMockEndpoint(t, handler)}
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: endpoints, TimeoutSeconds: 30, AttemptTimeoutSeconds: 3600})
		require.Equal(t, "large", string(d.runCommand(conformance.Command{Operation: conformance.Get, Key: "photo"})[0].Value))
	})
}

func TestConformanceOfAResponseThatOutlastsTheAttemptTimeout(t *testing.T) {
	const attemptTimeout = 2 * time.Second
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		// Every response arrives steadily, and ends after the attempt timeout, as it does when copies share the link.
		handler := func(writer http.ResponseWriter, request *http.Request) {
			writeSlowResponse(writer, request, attemptTimeout*5/4)
		}
		endpoints := []string{startMockEndpoint(t, handler), startMockEndpoint(t, handler), startMockEndpoint(t, handler)}
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: endpoints, TimeoutSeconds: 30, AttemptTimeoutSeconds: attemptTimeout.Seconds()})
		require.Equal(t, "large", string(d.runCommand(conformance.Command{Operation: conformance.Get, Key: "photo"})[0].Value))
	})
}

func TestConformanceOfFailoverFromAResponseThatKeepsArriving(t *testing.T) {
	for _, endpointCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("%d endpoints", endpointCount), func(t *testing.T) {
			runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
				// The responses to the first four attempts are equally slow and outlast the call. The fifth is immediate.
				var requestCount atomic.Int64
				var endpoints []string
				for range endpointCount {
					endpoints = append(endpoints, startMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
						duration := time.Hour
						if requestCount.Add(1) > 4 {
							duration = 0
						}
						writeSlowResponse(writer, request, duration)
					}))
				}
				d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: endpoints, TimeoutSeconds: 30, AttemptTimeoutSeconds: 1})
				require.Equal(t, "large", string(d.runCommand(conformance.Command{Operation: conformance.Get, Key: "photo"})[0].Value))
			})
		})
	}
}

func TestConformanceOfASlowResponseThatArrivesInBursts(t *testing.T) {
	// Copies are compared every 500 ms. A burst is over half of what a fast copy gains in that time, but its mean speed is under a tenth.
	const burstBytes, burstPeriod, blockBytes, blockPeriod = 16 << 10, 4 * time.Second, 5 << 10, 100 * time.Millisecond
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		// The first response never ends. The others stay behind it, and end only if they outlast two of its bursts.
		var requestCount, burstCount atomic.Int64
		handler := func(writer http.ResponseWriter, request *http.Request) {
			writePadding := func(sizeBytes int, delay time.Duration) bool {
				fmt.Fprint(writer, strings.Repeat(" ", sizeBytes))
				_ = http.NewResponseController(writer).Flush() // The context reports a disconnect.
				return timing.SleepContext(request.Context(), delay)
			}
			if requestCount.Add(1) == 1 {
				for sizeBytes := 1 << 20; writePadding(sizeBytes, burstPeriod); sizeBytes = burstBytes {
					burstCount.Add(1)
				}
				return
			}
			for finalCount := burstCount.Load() + 3; burstCount.Load() < finalCount && writePadding(blockBytes, blockPeriod); {
			}
			fmt.Fprint(writer, `{"key":"photo","value":"large","transaction_id":"2.2","read_at":"2.2"}`)
		}
		endpoints := []string{startMockEndpoint(t, handler), startMockEndpoint(t, handler)}
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: endpoints, TimeoutSeconds: 45, AttemptTimeoutSeconds: 10})
		require.Equal(t, "large", string(d.runCommand(conformance.Command{Operation: conformance.Get, Key: "photo"})[0].Value))
	})
}

// writeSlowResponse sends 8 KiB at once, then 256 bytes every 10 ms for duration, and then the item.
func writeSlowResponse(writer http.ResponseWriter, request *http.Request, duration time.Duration) {
	fmt.Fprint(writer, strings.Repeat(" ", 8<<10))
	for startTime := time.Now(); time.Since(startTime) < duration && timing.SleepContext(request.Context(), 10*time.Millisecond); {
		fmt.Fprint(writer, strings.Repeat(" ", 256))
		_ = http.NewResponseController(writer).Flush() // The context reports a disconnect.
	}
	fmt.Fprint(writer, `{"key":"photo","value":"large","transaction_id":"2.2","read_at":"2.2"}`)
}

const mockEvent = `data: {"transaction_id":"2.2","time":"2027-01-01T00:00:00Z","writes":[{"key":"key","value":"value"}]}` + "\n\n"

func TestConformanceOfAWatchThatStartsBesideAPausedNode(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		var stalledCount, abandonedCount atomic.Int64
		paused := startMockEndpoint(t, func(_ http.ResponseWriter, request *http.Request) {
			stalledCount.Add(1)
			<-request.Context().Done()
			abandonedCount.Add(1)
		})
		live := startMockEndpoint(t, func(writer http.ResponseWriter, _ *http.Request) {
			// The pause lets the other handler receive its request, and notice a connection that has closed.
			for timing.SleepContext(ctx, 100*time.Millisecond) && stalledCount.Load() == 0 {
			}
			assert.Zero(t, abandonedCount.Load(), "watches that waited for the paused node until their timeout")
			fmt.Fprint(writer, mockEvent)
		})
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{paused, live}, PreferredEndpoint: paused})
		require.Len(t, d.runCommand(conformance.Command{Operation: conformance.Watch, Number: 1}), 1)
		waitUntil(ctx, t, "the client has closed its connection to the paused node", func() bool { return abandonedCount.Load() > 0 })
	})
}

func TestConformanceOfAWatchThatStartsInOneRoundTrip(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		handler := func(writer http.ResponseWriter, request *http.Request) {
			assert.Equal(t, "/v1/watch", request.URL.Path)
			fmt.Fprint(writer, mockEvent)
		}
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{startMockEndpoint(t, handler), startMockEndpoint(t, handler)}})
		require.Len(t, d.runCommand(conformance.Command{Operation: conformance.Watch, Number: 1}), 1)
	})
}
