package promotion

import (
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
)

func TestOnlyASilentOrSupersededClusterLetsASwitchContinueUnchecked(t *testing.T) {
	earlier := &decision{Result: Result{LedgerID: "b12486d9", IsPlanned: true}}
	checkEndpoint := func(endpoint string) error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		target := NewCluster(client.Options{Endpoints: []string{endpoint}}, "ledger")
		defer target.Close()
		// The retries end after the first attempt.
		transport := target.httpClient.Transport
		target.httpClient.Transport = transportFunction(func(request *http.Request) (*http.Response, error) {
			response, err := transport.RoundTrip(request)
			if err != nil {
				cancel()
			}
			return response, err
		})
		return (&promoter{Options: Options{Cluster: target}}).checkContinuation(ctx, earlier)
	}
	for _, row := range []struct {
		status    int
		message   string
		isRefused bool
	}{
		{http.StatusUnauthorized, "", true}, {http.StatusForbidden, "", true}, {http.StatusNotFound, "", true},
		{http.StatusMisdirectedRequest, "this ledger has a successor: ledger 0badc0de", true},
		{http.StatusMisdirectedRequest, "this ledger has a successor: ledger b12486d9", false},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(row.status)
			_, _ = io.WriteString(writer, `{"error":{"message":"`+row.message+`"}}`)
		}))
		require.Equal(t, row.isRefused, checkEndpoint(server.URL) != nil, "refusal of the continuation after %+v", row)
		server.Close()
		require.NoError(t, checkEndpoint(server.URL), "a cluster that is gone")
	}
	untrusted := httptest.NewUnstartedServer(http.NotFoundHandler())
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	defer untrusted.Close()
	require.ErrorContains(t, checkEndpoint(untrusted.URL), "certificate")
}

type transportFunction func(*http.Request) (*http.Response, error)

func (f transportFunction) RoundTrip(request *http.Request) (*http.Response, error) {
	return f(request)
}
