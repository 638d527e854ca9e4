package ledgerclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

const (
	farAhead = 45 * 24 * time.Hour
	// silent stands for the offset of a peer that does not answer.
	silent = time.Duration(1)
)

var startTime = time.Date(2027, 1, 15, 0, 0, 0, 0, time.UTC)

func newMembership(voterCount int) *ledger.Membership {
	membership := &ledger.Membership{}
	for index := range voterCount {
		membership.Nodes = append(membership.Nodes, ledger.Node{Member: ledger.Member{ID: ledger.NodeID(index + 1)}})
	}
	return membership
}

// fixture runs the Clock of node 1, whose peers answer at once.
type fixture struct {
	*Clock
	t          *testing.T
	membership *ledger.Membership
	trueTime   time.Time
	// suspension is the true time that the monotonic clock has missed.
	suspension time.Duration
	// offsets holds the error of each member's clock, from node 1.
	offsets    []time.Duration
	recordTime ledger.Timestamp
}

func newFixture(t *testing.T, offsets ...time.Duration) *fixture {
	f := &fixture{Clock: New(1, 0), t: t, membership: newMembership(len(offsets)), trueTime: startTime, offsets: offsets}
	f.advanceTime(0)
	f.SetMembership(f.membership)
	return f
}

func (f *fixture) getWallTime(offset time.Duration) ledger.Timestamp {
	return ledger.NewTimestamp(f.trueTime.Add(offset))
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.trueTime = f.trueTime.Add(duration)
	f.SetLocalTime(f.trueTime.Add(-f.suspension), f.getWallTime(f.offsets[0]))
}

func (f *fixture) startRound() RoundNumber {
	number, isStarted := f.StartDueRound(f.recordTime)
	require.True(f.t, isStarted, "a round is due")
	return number
}

// runFor calls check, unless it is nil, after each answer.
func (f *fixture) runFor(duration time.Duration, check func()) {
	const step = 10 * time.Millisecond
	for range duration / step {
		f.advanceTime(step)
		number, isStarted := f.StartDueRound(f.recordTime)
		for index, offset := range f.offsets {
			if isStarted && index > 0 && offset != silent {
				f.AddAnswer(ledger.NodeID(index+1), number, f.getWallTime(offset))
			}
			if check != nil {
				check()
			}
		}
	}
}

// requireTrueTime allows a time that is not ready only if mayWait is set.
func (f *fixture) requireTrueTime(mayWait bool) {
	recordTime, latest, isReady := f.GetRecordTime()
	if isReady || !mayWait {
		require.True(f.t, isReady, "is_ready")
		require.LessOrEqual(f.t, recordTime.Subtract(f.getWallTime(0)).Abs(), 20*time.Millisecond, "wrong time")
		require.Equal(f.t, ledger.TimeTolerance, ledger.NewTimeBound(recordTime, latest), "wide bound")
	}
}

func (f *fixture) requireTrueTimeUnlessWaiting() { f.requireTrueTime(true) }

func TestMinorityOfClocksDoesNotMoveTheTime(t *testing.T) {
	for _, offsets := range [][]time.Duration{
		{0}, {0, 0}, {farAhead, 0, 0}, {-time.Hour, 0, 0}, {0, farAhead, 0}, {0, -time.Hour, 0}, {0, 0, silent},
		{farAhead, farAhead, 0, 0, 0}, {-time.Second, time.Second, 0, 0, 0},
	} {
		f := newFixture(t, offsets...)
		f.runFor(time.Minute, f.requireTrueTimeUnlessWaiting)
		f.requireTrueTime(false)
		require.InDelta(t, offsets[0], f.GetStatus(0).ClockOffset, float64(10*time.Millisecond), "offsets=%v", offsets)
	}
}

func TestLearnersHaveNoInfluence(t *testing.T) {
	f := newFixture(t, 0, 0, farAhead, farAhead, farAhead)
	f.membership.Nodes[3].IsLearner, f.membership.Nodes[4].IsLearner = true, true
	f.runFor(time.Second, f.requireTrueTimeUnlessWaiting)
	f.requireTrueTime(false)
}

func TestAnotherMembershipDiscardsTheInterval(t *testing.T) {
	for _, next := range []struct {
		version    ledger.Version
		voterCount int
	}{{1, 3}, {0, 3}, {1, 1}} {
		f := newFixture(t, farAhead)
		f.runFor(time.Second, nil)
		f.SetMembership(newMembership(1))
		require.NotZero(t, f.GetStatus(0), "a reopened replica has another copy of the same membership")

		membership := newMembership(next.voterCount)
		membership.Version = next.version
		f.SetMembership(membership)
		_, _, isReady := f.GetRecordTime()
		require.False(t, isReady, "is_ready with membership=%+v", next)
		require.Zero(t, f.GetStatus(0))
	}
}

func TestMinorityOfAnswersGivesNoTime(t *testing.T) {
	f := newFixture(t, 0, 0, silent, silent, silent)
	f.runFor(time.Minute, nil)
	_, _, isReady := f.GetRecordTime()
	require.False(t, isReady)
	require.Zero(t, f.GetStatus(0))
}

func TestWrongClockBesideASilentVoterNeitherMovesNorDelaysTheTime(t *testing.T) {
	for _, offset := range []time.Duration{farAhead, -5 * time.Second} {
		f := newFixture(t, 0, 0, 0)
		f.runFor(time.Second, nil)
		f.offsets = []time.Duration{0, offset, silent}
		f.runFor(time.Hour, func() { f.requireTrueTime(false) })
	}
}

func TestUndecidableClocksGiveAWideBound(t *testing.T) {
	for _, offset := range []time.Duration{5 * time.Second, -5 * time.Second} {
		f := newFixture(t, 0, offset, silent)
		f.runFor(500*time.Millisecond, func() {
			_, _, isReady := f.GetRecordTime()
			require.False(t, isReady, "is_ready before the third voter had time to answer")
		})
		f.runFor(time.Second, nil)
		recordTime, latest, isReady := f.GetRecordTime()
		require.True(t, isReady)
		require.LessOrEqual(t, recordTime, f.getWallTime(ledger.TimeTolerance), "wrong time")
		require.GreaterOrEqual(t, latest, f.getWallTime(max(offset, 0)))
		require.Zero(t, f.GetStatus(0).ClockOffset, "a clock within the interval raises no alarm")

		f.offsets[2] = 0
		f.runFor(wideRoundDelay, nil)
		f.requireTrueTime(false)
	}
}

func TestNewestRecordExcludesASlowClock(t *testing.T) {
	for _, offsets := range [][]time.Duration{{0, -time.Hour, silent}, {-time.Hour, 0, silent}} {
		f := newFixture(t, offsets...)
		f.recordTime = f.getWallTime(-time.Minute)
		f.runFor(time.Second, f.requireTrueTimeUnlessWaiting)
		f.requireTrueTime(false)
	}
}

func TestRecordInTheFutureExcludesNoRightClock(t *testing.T) {
	f := newFixture(t, 0, farAhead, 0)
	f.recordTime = f.getWallTime(time.Hour)
	f.runFor(time.Minute, f.requireTrueTimeUnlessWaiting)
	require.InDelta(t, time.Hour-time.Minute, f.GetStatus(f.recordTime).LedgerTimeLead, float64(time.Second))
}

func TestAnswersToDifferentRoundsAreNoMajority(t *testing.T) {
	f := newFixture(t, 0, 0, 0)
	first, delayedAnswer := f.startRound(), f.getWallTime(farAhead)
	f.advanceTime(settlingRoundDelay)
	f.AddAnswer(3, f.startRound(), f.getWallTime(farAhead))
	f.AddAnswer(2, first, delayedAnswer)
	recordTime, _, _ := f.GetRecordTime()
	require.LessOrEqual(t, recordTime, f.getWallTime(0), "wrong time")
}

func TestOneRoundDoesNotReplaceTheInterval(t *testing.T) {
	f := newFixture(t, 0, 0, 0)
	f.runFor(time.Second, nil)
	f.advanceTime(narrowRoundDelay)
	number := f.startRound()
	for _, id := range []ledger.NodeID{2, 3, 2} {
		f.AddAnswer(id, number, f.getWallTime(farAhead))
		f.requireTrueTimeUnlessWaiting()
	}
	f.runFor(time.Second, f.requireTrueTimeUnlessWaiting)
	f.requireTrueTime(false)
}

func TestJumpOfAllClocksIsFollowed(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		f := newFixture(t, offset, offset, offset)
		f.runFor(time.Second, nil)
		clear(f.offsets)
		f.runFor(20*time.Millisecond, nil)
		f.requireTrueTime(false)
	}
}

func TestSuspensionDoesNotBackdateTheTime(t *testing.T) {
	f := newFixture(t, 0, 0, 0)
	f.runFor(time.Second, nil)
	f.suspension = time.Minute
	f.advanceTime(time.Minute)
	f.requireTrueTimeUnlessWaiting()

	// Both clocks of a paused virtual machine stop. The leader's time reveals that.
	f.runFor(time.Second, nil)
	f.suspension, f.offsets[0] = 2*time.Minute, -time.Minute
	f.advanceTime(time.Minute)
	f.AddLeaderTime(f.getWallTime(0))
	f.runFor(time.Second, f.requireTrueTimeUnlessWaiting)
	f.requireTrueTime(false)
}

func TestDelayedAnswerOnlyWidensTheInterval(t *testing.T) {
	f := newFixture(t, 0, 0, silent)
	number := f.startRound()
	f.advanceTime(3 * time.Second)
	answer := f.getWallTime(0)
	f.advanceTime(4 * time.Second)
	f.AddAnswer(2, number, answer)
	_, latest, isReady := f.GetRecordTime()
	require.False(t, isReady, "is_ready before a further round")
	require.GreaterOrEqual(t, latest, f.getWallTime(3*time.Second))
	require.Zero(t, f.GetStatus(0).ClockOffset, "a delay raises no alarm")
	f.runFor(10*time.Millisecond, nil)
	f.requireTrueTime(false)
}

// A node among peers of release 0.2.0 completes no round until it leads.
func TestLeaderTimeOutlastsAnElection(t *testing.T) {
	f := newFixture(t, 0, silent, silent)
	for range 100 {
		f.AddLeaderTime(f.getWallTime(0))
		f.runFor(time.Second, nil)
		require.WithinDuration(t, f.trueTime, f.GetStatus(0).MajorityTime, time.Millisecond)
	}
	f.offsets[1] = -5 * time.Second
	f.runFor(time.Second, f.requireTrueTimeUnlessWaiting)
	f.requireTrueTime(false)
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(Message{Round: 1 << 31, IsAnswer: true, WallTime: ledger.NewTimestamp(startTime)}.Encode()[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		if message, err := DecodeMessage(body); err == nil {
			require.Equal(t, body, message.Encode()[1:])
		}
	})
}
