package ledgerread

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/ledger"
)

func TestOnlyATimeAfterTheIntervalIsInTheFuture(t *testing.T) {
	majorityTime := time.Date(2027, 1, 15, 0, 0, 0, 0, time.UTC)
	for _, test := range []struct {
		lead, bound time.Duration
		version     ledger.ClusterVersion
		isFuture    bool
	}{
		{-time.Second, ledger.TimeTolerance, ledger.ClusterVersion3, false},
		{maxFutureTime, ledger.TimeTolerance, ledger.ClusterVersion3, true},
		{5 * time.Second, 5 * time.Second, ledger.ClusterVersion3, false},
		{6 * time.Second, 5 * time.Second, ledger.ClusterVersion3, true},
		{time.Hour, 0, ledger.ClusterVersion3, false},
		{time.Hour, 0, ledger.ClusterVersion2, true},
	} {
		clock := ledgerclock.Status{MajorityTime: majorityTime, TimeBound: test.bound}
		require.Equal(t, test.isFuture, isFutureTime(majorityTime.Add(test.lead), clock, test.version), "is_future for %+v", test)
	}
}
