package backup

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/storage/transfer"
)

// startFailingNode answers every failureInterval-th request with status, and the others from source.
func startFailingNode(t *testing.T, source *testLedger, status int, failureInterval int64) (endpoint string) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/status" && requestCount.Add(1)%failureInterval == 0 {
			http.Error(writer, "injected", status)
		} else {
			source.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func runBackupFrom(t *testing.T, directory string, outageTimeout time.Duration, endpoints ...string) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := Run(ctx, Options{
		Client: client.Options{Endpoints: endpoints}, Bucket: openTestBucket(t, directory),
		BytesPerSecond: 1 << 30, OutageTimeout: outageTimeout, Report: func(string) {},
	})
	return err
}

func TestBackupContinuesOnAnotherNodeAfterEachFailure(t *testing.T) {
	t.Parallel()
	source, directory := newTestLedger(t).extendLedger(4, 'a'), t.TempDir()
	require.NoError(t, runBackupFrom(t, directory, time.Hour,
		startFailingNode(t, source, http.StatusMisdirectedRequest, 1), startFailingNode(t, source, http.StatusServiceUnavailable, 4)))
	restored, err := source.runRestore(directory, 40)
	require.NoError(t, err)
	require.Equal(t, source.computeRoot(40).String(), restored.Parent.TreeRoot)
}

func TestBackupWaitsOnlyForFailuresThatCanEnd(t *testing.T) {
	source := newTestLedger(t).extendLedger(1, 'a')
	for status, expected := range map[int]error{
		http.StatusUnauthorized: transfer.ErrRefused, http.StatusForbidden: transfer.ErrRefused, http.StatusMisdirectedRequest: transfer.ErrWrongLedger,
	} {
		err := runBackupFrom(t, t.TempDir(), time.Hour, startFailingNode(t, source, status, 1), startFailingNode(t, source, status, 1))
		require.ErrorIs(t, err, expected, "status=%d", status)
	}
	err := runBackupFrom(t, t.TempDir(), time.Millisecond, startFailingNode(t, source, http.StatusServiceUnavailable, 1))
	require.ErrorContains(t, err, "no node answered for 1ms")
}
