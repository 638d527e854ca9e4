package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestStalledDiskTimeoutGrowsWithTheTransfersOfEarlierLeaders(t *testing.T) {
	const step = 100 * time.Millisecond
	for _, test := range []struct {
		transferCount               ledger.Term
		faultFreeDuration, expected time.Duration
	}{{0, 0, time.Second}, {1, 0, 4 * time.Second}, {5, 0, 16 * time.Second}, {5, 5 * time.Minute, time.Second}} {
		d := newThreeNodeDetector(2)
		for term := range test.transferCount {
			d.SetLeader(term+1, 2)
			for range 3 {
				d.RecordMessage(2, term+1, Report{Flags: FlagStalledDisk})
			}
		}
		electedAt := startTime.Add(test.faultFreeDuration)
		d.StartRound(electedAt, 0)
		d.SetLeader(10, 1)
		for monitor := d.NewSlownessMonitor(); monitor.CheckProgress(Progress{CommitIndex: 1, SyncedIndex: 1}) != StalledDisk; {
			d.StartRound(d.round.now.Add(step), 0)
		}
		require.InDelta(t, test.expected, d.round.now.Sub(electedAt), float64(step), "after %d transfers", test.transferCount)
		require.Zero(t, d.GetReport().Flags&FlagStalledDisk)
		d.RecordStalledDiskTransfer()
		require.NotZero(t, d.GetReport().Flags&FlagStalledDisk)
	}
}
