package backup_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/backup"
	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
)

// startFailingNode answers every failureInterval-th request with status, and the others from source.
func startFailingNode(t *testing.T, source *ledgerfixture.Ledger, status int, failureInterval int64) (endpoint string) {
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
	_, err := backup.Run(ctx, backup.Options{
		Client: client.Options{Endpoints: endpoints}, Bucket: ledgerfixture.OpenBucket(t, directory),
		BytesPerSecond: 1 << 30, OutageTimeout: outageTimeout, Report: func(string) {},
	})
	return err
}

func TestBackupContinuesOnAnotherNodeAfterEachFailure(t *testing.T) {
	t.Parallel()
	source, directory := ledgerfixture.New(t).ExtendLedger(4, 'a'), t.TempDir()
	require.NoError(t, runBackupFrom(t, directory, time.Hour,
		startFailingNode(t, source, http.StatusMisdirectedRequest, 1), startFailingNode(t, source, http.StatusServiceUnavailable, 4)))
	target := restore.Target{OutputDirectory: filepath.Join(t.TempDir(), "cluster"), DryRun: true}
	restored, err := restore.Run(t.Context(), restore.Options{Target: target, Bucket: ledgerfixture.OpenBucket(t, directory), Genesis: source.Genesis, Version: 40})
	require.NoError(t, err)
	require.Equal(t, source.ComputeRoot(40).String(), restored.Parent.TreeRoot)
}

func TestBackupWaitsOnlyForFailuresThatCanEnd(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(1, 'a')
	for status, expected := range map[int]error{
		http.StatusUnauthorized: transfer.ErrRefused, http.StatusForbidden: transfer.ErrRefused, http.StatusMisdirectedRequest: transfer.ErrWrongLedger,
	} {
		err := runBackupFrom(t, t.TempDir(), time.Hour, startFailingNode(t, source, status, 1), startFailingNode(t, source, status, 1))
		require.ErrorIs(t, err, expected, "status=%d", status)
	}
	err := runBackupFrom(t, t.TempDir(), time.Millisecond, startFailingNode(t, source, http.StatusServiceUnavailable, 1))
	require.ErrorContains(t, err, "no node answered for 1ms")
}
