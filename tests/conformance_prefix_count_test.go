//go:build process

package tests

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestConformanceOfTheCountAfterALostResponseToDeleteByPrefix(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
		admin := connectToCluster(t, cluster.GetClientOptions())
		target, err := url.Parse(cluster.GetEndpoints()[0])
		require.NoError(t, err)
		var hasLostResponse atomic.Bool
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
		proxy.ModifyResponse = func(response *http.Response) error {
			if response.Request.URL.Path == "/v1/delete-prefix" && !hasLostResponse.Swap(true) {
				return errors.New("the response is lost")
			}
			return nil
		}
		server := httptest.NewServer(proxy)
		t.Cleanup(server.Close)
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{server.URL}})

		putNumberedKeys(ctx, t, admin, "container/", 10)
		require.Equal(t, []conformance.Message{{Reference: "lower bound"}}, d.runCommand(conformance.Command{Operation: conformance.DeletePrefix, Key: "container/", Confirm: "container/"}))
		require.Zero(t, countPrefixKeys(ctx, t, admin, "container/", client.TransactionID{}))
	})
}
