package ledgerread

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/history"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/ledger"
)

func TestScanSessionsAreAdmitted(t *testing.T) {
	limits, err := admission.ComputeLimits(1<<30, admission.MinDescriptorLimit, 8)
	require.NoError(t, err)
	client := admission.NewController(limits, func() int { return 0 }).AdmitConnection(nil)
	require.True(t, client.TryAcquire(admission.ScanSessions, limits.ScanCount/2-1))
	ctx, cancel := context.WithTimeout(client, time.Millisecond)
	defer cancel()
	backend, closed := &Service{}, &instance.Instance{Replica: &replica.Replica{}, Scanner: &history.Scanner{}}
	_, err = backend.scanCommittedItems(ctx, closed, transaction.ScanRange{}, ledger.TransactionID{})
	require.ErrorIs(t, err, cluster.ErrUnavailable)
	require.True(t, client.TryAcquire(admission.ScanSessions, 1), "a failed page must release its session")
	_, err = backend.scanCommittedItems(ctx, closed, transaction.ScanRange{}, ledger.TransactionID{})
	require.ErrorIs(t, err, cluster.ErrOverloaded)
}
