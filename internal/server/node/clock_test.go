package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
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

func TestOnlyOffsetsThatADelayExplainsNeedConfirmation(t *testing.T) {
	for offset, expected := range map[time.Duration]bool{-3 * time.Second: false, time.Second: false, 3 * time.Second: true, time.Hour: false} {
		require.Equal(t, expected, needsClockConfirmation(offset), "offset=%v", offset)
	}
}

func TestRoundTripDistinguishesClockOffsetFromLinkDelay(t *testing.T) {
	const failingID, hungID, answeringID = 1, 2, 3
	for _, test := range []struct {
		clockOffset, responseDelay time.Duration
		expected                   bool
	}{{0, 3 * time.Second, false}, {0, 0, false}, {2100 * time.Millisecond, 0, true}, {10 * time.Second, 3 * time.Second, true}} {
		members := []ledger.Node{{Member: ledger.Member{ID: failingID}}, {Member: ledger.Member{ID: answeringID}}}
		if test.expected {
			members = append(members, ledger.Node{Member: ledger.Member{ID: hungID}})
		}
		isAhead := isClockAheadOfPeer(t.Context(), members, func(ctx context.Context, peerID ledger.NodeID, _ time.Duration) (ledgerclock.Bounds, error) {
			now := time.Now()
			if peerID == hungID {
				<-ctx.Done()
			}
			if peerID != answeringID {
				return ledgerclock.Bounds{At: now}, context.DeadlineExceeded
			}
			date := now.Add(-test.clockOffset - test.responseDelay).Truncate(time.Second)
			return ledgerclock.Bounds{Earliest: ledger.NewTimestamp(date), Width: time.Second + test.responseDelay, At: now}, nil
		})
		require.Equal(t, test.expected, isAhead, "clock_offset=%v response_delay=%v", test.clockOffset, test.responseDelay)
	}
}

func TestCreationTimeInTheFutureIsRefused(t *testing.T) {
	now := time.Now()
	require.NoError(t, checkCreationTime(&ledger.Genesis{CreatedAt: ledger.NewTimestamp(now.Add(time.Second))}, now))
	require.ErrorContains(t, checkCreationTime(&ledger.Genesis{CreatedAt: ledger.NewTimestamp(now.Add(time.Minute))}, now), "1m0s ahead")
}
