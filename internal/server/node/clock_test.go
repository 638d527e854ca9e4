package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/ledger"
)

func TestClockAlarms(t *testing.T) {
	require.Empty(t, listClockAlarms(ledgerclock.Status{ClockOffset: -time.Second, LedgerTimeLead: time.Second}))
	alarms := listClockAlarms(ledgerclock.Status{ClockOffset: -time.Minute, LedgerTimeLead: time.Hour})
	require.Len(t, alarms, 2)
	require.Contains(t, alarms[0], "by -1m0s")
	require.Contains(t, alarms[1], "1h0m0s ahead")
}

func TestCreationTimeInTheFutureIsRefused(t *testing.T) {
	now := time.Now()
	require.NoError(t, checkCreationTime(&ledger.Genesis{CreatedAt: ledger.NewTimestamp(now.Add(time.Second))}, now))
	require.ErrorContains(t, checkCreationTime(&ledger.Genesis{CreatedAt: ledger.NewTimestamp(now.Add(time.Minute))}, now), "1m0s ahead")
}
