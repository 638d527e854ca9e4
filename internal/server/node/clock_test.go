package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/ledger"
)

func TestClockAlarms(t *testing.T) {
	require.Empty(t, listClockAlarms(replica.Status{ClockOffset: -time.Second, LedgerTimeLead: time.Second}))
	alarms := listClockAlarms(replica.Status{ClockOffset: -time.Minute, LedgerTimeLead: time.Hour})
	require.Len(t, alarms, 2)
	require.Contains(t, alarms[0], "by -1m0s")
	require.Contains(t, alarms[1], "1h0m0s ahead")
}

func TestNegativeClockOffsetIsNeverOmitted(t *testing.T) {
	getDelays := func() map[ledger.NodeID]time.Duration { return map[ledger.NodeID]time.Duration{1: 6 * time.Second} }
	for offset, expected := range map[time.Duration]time.Duration{
		-time.Hour: -time.Hour, -3 * time.Second: -3 * time.Second, time.Second: time.Second, 3 * time.Second: 0, time.Hour: time.Hour,
	} {
		require.Equal(t, expected, getReportedClockOffset(replica.Status{ClockOffset: offset}, getDelays), "the reported offset for offset=%v", offset)
	}
}

func TestOnlyAMeasuredDelayExplainsAClockOffset(t *testing.T) {
	for _, test := range []struct {
		leaderID ledger.NodeID
		delays   map[ledger.NodeID]time.Duration
		expected bool
	}{
		{1, nil, false},
		{1, map[ledger.NodeID]time.Duration{1: 6 * time.Second, 2: 0}, true},
		{1, map[ledger.NodeID]time.Duration{1: 2 * time.Second, 2: 6 * time.Second}, false},
		{3, map[ledger.NodeID]time.Duration{1: 6 * time.Second, 2: 0}, false},
		{3, map[ledger.NodeID]time.Duration{1: 6 * time.Second, 2: 4 * time.Second}, true},
	} {
		status := replica.Status{ClockOffset: 3 * time.Second}
		status.LeaderID = test.leaderID
		require.Equal(t, test.expected, isOffsetExplainedByDelay(status, test.delays), "leader_id=%d delays=%v", test.leaderID, test.delays)
	}
}

func TestCreationTimeInTheFutureIsRefused(t *testing.T) {
	now := time.Now()
	require.NoError(t, checkCreationTime(&ledger.Genesis{CreatedAt: ledger.NewTimestamp(now.Add(time.Second))}, now))
	require.ErrorContains(t, checkCreationTime(&ledger.Genesis{CreatedAt: ledger.NewTimestamp(now.Add(time.Minute))}, now), "1m0s ahead")
}
