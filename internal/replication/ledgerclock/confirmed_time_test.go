package ledgerclock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A node whose confirmed time is far ahead refuses its peers, and so gets no answers.
func TestConfirmedTimeRecoversFromAnyCorrectedClockError(t *testing.T) {
	const step = 100 * time.Millisecond
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newFixture(t, make([]time.Duration, 3+2*random.IntN(2))...)
		runWithOffsets := func(duration time.Duration, offsets []time.Duration) {
			for range duration / step {
				copy(f.offsets, offsets)
				if f.GetStatus(0).GetConfirmedTime(f.now).After(f.trueTime.Add(farAhead / 2)) {
					for index := range f.offsets[1:] {
						f.offsets[index+1] = silent
					}
				}
				f.runFor(step, nil)
			}
		}
		for range 1 + random.IntN(4) {
			offsets := make([]time.Duration, len(f.offsets))
			for index := range offsets {
				offsets[index] = []time.Duration{0, farAhead, farAhead, -time.Hour}[random.IntN(4)]
			}
			runWithOffsets(time.Duration(1+random.IntN(25))*time.Second, offsets)
		}
		runWithOffsets(maxConfirmationAge+narrowRoundDelay+time.Second, make([]time.Duration, len(f.offsets)))
		f.runFor(step, nil)
		require.WithinDuration(t, f.trueTime, f.GetStatus(0).GetConfirmedTime(f.now), time.Second, "the confirmed time with seed=%d", seed)
	}
}

func TestTimeStaysConfirmedBetweenRoundsUntilTheLocalClockJumps(t *testing.T) {
	f := newFixture(t, -time.Hour, 0, 0)
	f.runFor(time.Second, nil)
	f.runFor(time.Minute, func() { require.WithinDuration(t, f.trueTime, f.GetStatus(0).GetConfirmedTime(f.now), time.Second) })
	f.offsets = []time.Duration{-farAhead, silent, silent}
	f.advanceTime(time.Millisecond)
	require.Zero(t, f.GetStatus(0).GetConfirmedTime(f.now))
}
