package ledgerread

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// A refusal comes each millisecond and names the version that commits then.
func TestOnlyALaggingNodeHasAnOverdueVersion(t *testing.T) {
	var meter applyLagMeter
	start, lagVersions := time.Unix(1000, 0), ledger.Version(maxApplyLag/time.Millisecond)
	for version := ledger.Version(1000); version < 3000; version++ {
		overdue := meter.recordVersion(version, start.Add(time.Duration(version)*time.Millisecond))
		require.LessOrEqual(t, overdue, version-lagVersions)
		if version > 1000+lagVersions {
			require.GreaterOrEqual(t, overdue, version-2*lagVersions)
		}
	}
}

func TestLedgerReadsOfRefusalsFormNoQueue(t *testing.T) {
	s := &Service{ledgerReads: semaphore.NewWeighted(maxLedgerReadWeight)}
	require.NoError(t, s.ledgerReads.Acquire(t.Context(), maxLedgerReadWeight))
	_, err := s.readLedger(context.Background(), nil, 1, 1, nil)
	require.ErrorIs(t, err, cluster.ErrOverloaded)
}
