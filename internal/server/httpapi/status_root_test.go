package httpapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

func (b *memoryBackend) GetLedgerRoot(_ context.Context, version ledger.Version) (ledger.Hash, error) {
	if version > b.status.Committed.Version {
		return ledger.Hash{}, cluster.ErrUnavailable
	}
	return ledger.Hash{byte(version)}, nil
}

func TestStatusIncludesRootOnRequest(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(backend *memoryBackend, _ *testLimits) {
		backend.status = cluster.Status{Committed: ledger.TransactionID{Term: 2, Version: 9}}
	})
	require.Contains(t, f.sendRequest("GET", "/v1/status?root_at=committed", "").body, `"root_version":9,"root":"0900`)
	require.Contains(t, f.sendRequest("GET", "/v1/status?root_at=4", "").body, `"root_version":4,"root":"0400`)
	require.NotContains(t, f.sendRequest("GET", "/v1/status?root_at=10", "").body, `"root"`)
	require.NotContains(t, f.sendRequest("GET", "/v1/status", "").body, `"root"`)
	require.Contains(t, f.sendRequest("GET", "/v1/status?root_at=0", "").body, "expected committed or a version")
}
