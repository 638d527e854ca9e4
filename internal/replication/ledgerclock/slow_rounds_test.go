package ledgerclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// The loop runs once in each roundTrip, as on a link that delivers in bursts, and node 3 is silent. No round can narrow the interval.
func TestSlowRoundsReachAFirstTime(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, 0, time.Hour} {
		for _, roundTrip := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, 800 * time.Millisecond, 3 * time.Second} {
			f := newFixture(t, offset, 0, silent)
			for loopIndex, isReady := 0, false; !isReady; loopIndex++ {
				require.LessOrEqual(t, loopIndex, 2*settlingRoundCount, "is_ready stays unset with offset=%v round_trip=%v", offset, roundTrip)
				number, isStarted := f.StartDueRound(0)
				answer := f.getWallTime(0)
				if f.advanceTime(roundTrip); isStarted {
					f.AddAnswer(2, number, answer)
				}
				_, _, isReady = f.GetRecordTime()
			}
			recordTime, latest, _ := f.GetRecordTime()
			require.LessOrEqual(t, recordTime, f.getWallTime(ledger.TimeTolerance), "wrong time with offset=%v round_trip=%v", offset, roundTrip)
			require.GreaterOrEqual(t, latest, f.getWallTime(0), "wrong time with offset=%v round_trip=%v", offset, roundTrip)
			if offset >= 0 {
				require.GreaterOrEqual(t, recordTime, f.getWallTime(-roundTrip-10*time.Millisecond), "wrong time with offset=%v round_trip=%v", offset, roundTrip)
			}
		}
	}
}
