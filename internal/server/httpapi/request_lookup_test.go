package httpapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
)

// committingLedger commits the sought request during its lookup.
type committingLedger struct {
	idleLedger
	backend *memoryBackend
}

func (l committingLedger) GetRequestStates(context.Context, []service.RequestKey) ([]transaction.RequestState, error) {
	l.backend.executeRequest(transaction.Request{}, false)
	return []transaction.RequestState{transaction.RequestDecided}, nil
}

func TestReadAtIncludesTheFoundRequest(t *testing.T) {
	backend := newMemoryBackend()
	f := startServer(t, service.Options{Backend: backend, Ledger: committingLedger{backend: backend}}, newTestLimits(t))
	body := f.sendRequest("GET", "/v1/whoami", "", headerFindRequest, "1", headerMatchTags, "import").body
	require.Contains(t, body, `"read_at":"2.2","request_executed":true`)
}
