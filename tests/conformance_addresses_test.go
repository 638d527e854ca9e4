//go:build process

package tests

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// startTwoAddressEndpoint returns the configuration for a name whose first address leads to first, and whose second to second.
func startTwoAddressEndpoint(t *testing.T, first, second http.HandlerFunc) conformance.Configuration {
	addresses, port := []string{"127.0.0.1", "127.0.0.2"}, "0"
	for index, handler := range []http.HandlerFunc{first, second} {
		listener, err := net.Listen("tcp", net.JoinHostPort(addresses[index], port))
		if err != nil {
			t.Skipf("needs two loopback addresses: %v", err)
		}
		_, port, _ = net.SplitHostPort(listener.Addr().String())
		server := &http.Server{Handler: handler}
		t.Cleanup(func() { _ = server.Close() })
		go func() { _ = server.Serve(listener) }()
	}
	return conformance.Configuration{Endpoints: []string{"http://ledger.invalid:" + port}, HostAddresses: addresses}
}

func TestConformanceOfANameWithAFailedAddress(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		for name, handleRequest := range map[string]http.HandlerFunc{
			"closed":      func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
			"unavailable": func(writer http.ResponseWriter, request *http.Request) { writeUnavailableResponse(writer, request, 1) },
			"paused":      func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
			"paused-in-response": func(writer http.ResponseWriter, request *http.Request) {
				writer.(http.Flusher).Flush()
				<-request.Context().Done()
			},
		} {
			for _, rotatesAddresses := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s,rotates=%t", name, rotatesAddresses), func(t *testing.T) {
					var requestCount atomic.Int64
					writeCommit := func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, mockCommitBody) }
					configuration := startTwoAddressEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
						requestCount.Add(1)
						handleRequest(writer, request)
					}, writeCommit)
					configuration.RotatesAddresses, configuration.AttemptTimeoutSeconds, configuration.TimeoutSeconds = rotatesAddresses, 1, 20
					startDriver(ctx, t, program, configuration).putValue("key", nil)
					require.NotZero(t, requestCount.Load(), "requests to the failed address")
				})
			}
		}
	})
}

func TestConformanceOfANameWhoseAddressClosesAReusedConnection(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		var lastClientAddress atomic.Value
		configuration := startTwoAddressEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
			if lastClientAddress.Swap(request.RemoteAddr) == request.RemoteAddr {
				panic(http.ErrAbortHandler)
			}
			fmt.Fprint(writer, mockCommitBody)
		}, func(http.ResponseWriter, *http.Request) { t.Error("the client left a healthy address") })
		configuration.AttemptTimeoutSeconds = 3600
		startDriver(ctx, t, program, configuration).runCommand(newCommit(newPutEntry("first", nil), newPutEntry("second", nil)))
	})
}

func TestConformanceOfAnAbsoluteHostName(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		startTerminal := func(host string) *driverProcess {
			endpoint := strings.Replace(cluster.Nodes[0].Endpoint, "127.0.0.1", host, 1)
			return startDriver(ctx, t, program, conformance.Configuration{Credentials: cluster.AdminDirectory, Endpoints: []string{endpoint}, HostAddresses: []string{"127.0.0.1"}})
		}
		for _, host := range []string{"localhost.", "LocalHost."} {
			d := startTerminal(host)
			expected := d.putValue(host, nil)
			require.Equal(t, []conformance.Message{expected}, d.runCommand(conformance.Command{Operation: conformance.Watch, Key: host, Position: "1.1", Number: 1}))
		}
		_, completion := startTerminal("other.invalid.").tryCommand(newCommit(newPutEntry("key", nil)))
		require.Contains(t, completion.Error, "certificate", "error for a name that the certificate lacks")
	})
}
