package ledgerclock

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

var startTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func newMembership(voterCount int) *ledger.Membership {
	membership := &ledger.Membership{Nodes: make([]ledger.Node, voterCount)}
	for index := range membership.Nodes {
		membership.Nodes[index].ID = ledger.NodeID(index + 1)
	}
	return membership
}

func TestMinorityOfClocksDoesNotMoveTheTime(t *testing.T) {
	const maxDelay = 100 * time.Millisecond
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		voterCount := 1 + random.IntN(7)
		offsets := make([]time.Duration, voterCount)
		for _, index := range random.Perm(voterCount)[:(voterCount-1)/2] {
			offsets[index] = time.Duration(random.NormFloat64() * float64(time.Millisecond<<random.IntN(38)))
		}
		clock := New(1)
		clock.SetLocalTime(startTime, ledger.NewTimestamp(startTime.Add(offsets[0])))
		readingCount := 1
		for index, offset := range offsets[1:] {
			if seed%2 == 0 || random.IntN(3) > 0 {
				readingCount++
				clock.AddReading(ledger.NodeID(index+2), ledger.NewTimestamp(startTime.Add(offset-time.Duration(random.Int64N(int64(maxDelay))))))
			}
		}
		for _, isSettled := range []bool{false, true} {
			if isSettled {
				// Each call must decide from the readings alone.
				clock.agreed = reading{}
				for _, peer := range clock.peers {
					peer.observedTime = settlingTime
				}
			}
			actual, isKnown := clock.GetMajorityTime(newMembership(voterCount))
			// Only a wrong clock may leave the time unknown until the readings have settled.
			if !isSettled && !isKnown && slices.ContainsFunc(offsets, func(offset time.Duration) bool { return offset.Abs() > (Tolerance-maxDelay)/2 }) {
				continue
			}
			require.Equal(t, readingCount > voterCount/2, isKnown, "seed %d", seed)
			deviation := actual.Subtract(ledger.NewTimestamp(startTime))
			require.LessOrEqual(t, deviation, Tolerance, "seed %d", seed)
			if readingCount == voterCount {
				require.GreaterOrEqual(t, deviation, -Tolerance-maxDelay, "seed %d", seed)
			}
		}
	}
}

func TestLearnersHaveNoInfluence(t *testing.T) {
	membership := newMembership(3)
	membership.Nodes[1].IsLearner, membership.Nodes[2].IsLearner = true, true
	clock := New(1)
	clock.SetLocalTime(startTime, 1)
	clock.AddReading(2, 1e12)
	clock.AddReading(3, 1e12)
	actual, isKnown := clock.GetMajorityTime(membership)
	require.True(t, isKnown)
	require.EqualValues(t, 1, actual)
}

const heartbeatInterval = 10 * time.Millisecond

// testLeader is node 1 of three voters, of which node 3 is down.
type testLeader struct {
	*Clock
	// elapsed is the true time. The monotonic clock lacks suspendedTime, and the wall clock has offset.
	elapsed, suspendedTime, offset time.Duration
}

func (l *testLeader) advanceTime(duration time.Duration) {
	l.elapsed += duration
	l.SetLocalTime(startTime.Add(l.elapsed-l.suspendedTime), ledger.NewTimestamp(startTime.Add(l.elapsed+l.offset)))
}

// addPeerReading takes the difference of the reading from the true time.
func (l *testLeader) addPeerReading(difference time.Duration) {
	l.AddReading(2, ledger.NewTimestamp(startTime.Add(l.elapsed+difference)))
}

func (l *testLeader) runHeartbeats(duration, difference time.Duration) {
	for range duration / heartbeatInterval {
		l.advanceTime(heartbeatInterval)
		l.addPeerReading(difference)
	}
}

// getDeviation compares the majority's time with the true one.
func (l *testLeader) getDeviation() (_ time.Duration, isKnown bool) {
	majorityTime, isKnown := l.GetMajorityTime(newMembership(3))
	return majorityTime.Subtract(ledger.NewTimestamp(startTime.Add(l.elapsed))), isKnown
}

func (l *testLeader) requireDeviation(t *testing.T, expected time.Duration) {
	t.Helper()
	actual, isKnown := l.getDeviation()
	require.True(t, isKnown)
	require.Equal(t, expected, actual)
}

func TestReadingsFromBeforeAPauseDoNotBackdateTheTime(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 4 * time.Second, 7 * time.Second, time.Hour} {
		// A lead time of 0 is a pause between the vote and its receipt.
		for leadTime := time.Duration(0); leadTime < 3*readingLifetime; leadTime += 10 * heartbeatInterval {
			for _, suspendedTime := range []time.Duration{0, pause} {
				leader := &testLeader{Clock: New(1)}
				leader.runHeartbeats(leadTime, -20*time.Millisecond)
				// Five messages wait for the end of each of two pauses.
				for index := range 10 {
					if index%5 == 0 {
						leader.suspendedTime += suspendedTime
						leader.advanceTime(pause)
					}
					leader.addPeerReading(-pause)
					if deviation, isKnown := leader.getDeviation(); isKnown {
						require.Zero(t, deviation, "backdated: pause=%s lead_time=%s suspended_time=%s", pause, leadTime, suspendedTime)
					}
					leader.advanceTime(time.Millisecond)
				}
				leader.runHeartbeats(heartbeatInterval, -20*time.Millisecond)
				leader.requireDeviation(t, 0)
			}
		}
	}
}

func TestDelayedReadingIsIgnoredAndCorrectedClockIsFollowed(t *testing.T) {
	leader := &testLeader{Clock: New(1), offset: time.Hour}
	leader.advanceTime(0)
	_, isKnown := leader.GetPeerTime(2)
	require.False(t, isKnown)
	leader.runHeartbeats(settlingTime+heartbeatInterval, 100*time.Second)
	leader.requireDeviation(t, 100*time.Second)
	leader.runHeartbeats(readingWindow, 0)
	leader.requireDeviation(t, 100*time.Second)
	leader.runHeartbeats(readingWindow, 0)
	leader.requireDeviation(t, 0)
	leader.advanceTime(readingLifetime)
	leader.requireDeviation(t, 0)
	leader.advanceTime(heartbeatInterval)
	_, isKnown = leader.getDeviation()
	require.False(t, isKnown)
}

func TestPeerWithoutReadingsBoundsTheLocalClock(t *testing.T) {
	for offset, expected := range map[time.Duration]time.Duration{0: 0, 24 * time.Hour: 600 * time.Millisecond} {
		leader := &testLeader{Clock: New(1), offset: offset}
		leader.advanceTime(400 * time.Millisecond)
		leader.AddBoundedReading(2)
		_, isKnown := leader.getDeviation()
		require.False(t, isKnown, "a peer of unknown time does not agree")
		leader.SetBounds(2, Bounds{Earliest: ledger.NewTimestamp(startTime), Width: time.Second, At: leader.now})
		for range time.Second / heartbeatInterval {
			leader.advanceTime(heartbeatInterval)
			leader.AddBoundedReading(2)
		}
		leader.requireDeviation(t, expected)
	}
}

func TestOneWrongClockBesideASilentVoterDoesNotMoveTheTime(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		for _, isOwnClockWrong := range []bool{false, true} {
			for source, learnTime := range map[string]func(*testLeader){
				"as a follower":    func(l *testLeader) { l.AddLeaderReading(3, ledger.NewTimestamp(startTime)) },
				"from the records": func(l *testLeader) { l.SetRecordTime(ledger.NewTimestamp(startTime.Add(-time.Minute))) },
				"as the leader": func(l *testLeader) {
					l.addPeerReading(0)
					l.requireDeviation(t, 0)
				},
			} {
				leader, peerOffset := &testLeader{Clock: New(1)}, offset
				leader.advanceTime(0)
				learnTime(leader)
				leader.DiscardReadings()
				if isOwnClockWrong {
					leader.offset, peerOffset = offset, 0
				}
				leader.runHeartbeats(3*readingLifetime, peerOffset)
				t.Logf("offset=%s is_own_clock_wrong=%t, time learned %s", offset, isOwnClockWrong, source)
				leader.requireDeviation(t, 0)
			}
		}
	}
}

func TestClockErrorsThatDoNotOverlapAreNoMajority(t *testing.T) {
	const day = 24 * time.Hour
	for _, isFirstPeerSilent := range []bool{false, true} {
		for _, isOwnClockSecond := range []bool{false, true} {
			leader := &testLeader{Clock: New(1)}
			// offsets is by node ID. A negative one stands for a silent peer.
			for index, offsets := range [][4]time.Duration{{}, {3: day}, {}, {2: day}} {
				if index > 1 && isFirstPeerSilent {
					offsets[3] = -1
				}
				if isOwnClockSecond {
					leader.offset, offsets[2] = offsets[2], 0
				}
				for range (currentReadingLifetime + heartbeatInterval) / heartbeatInterval {
					leader.runHeartbeats(heartbeatInterval, offsets[2])
					if offsets[3] >= 0 {
						leader.AddReading(3, ledger.NewTimestamp(startTime.Add(leader.elapsed+offsets[3])))
					}
					if deviation, isKnown := leader.getDeviation(); isKnown {
						require.Equal(t, time.Duration(0), deviation, "step %d", index)
					}
				}
				leader.requireDeviation(t, 0)
			}
		}
	}
}

func TestRecordsOfTheTermDoNotRefuteADelayedClock(t *testing.T) {
	const linkDelay = time.Second
	leader := &testLeader{Clock: New(1), offset: time.Hour}
	leader.runHeartbeats(time.Second, 0)
	leader.requireDeviation(t, 0)
	leader.runHeartbeats(2*readingLifetime, -linkDelay)
	leader.SetRecordTime(ledger.NewTimestamp(startTime.Add(leader.elapsed)))
	leader.requireDeviation(t, 0)
}

func TestJitterDoesNotLeaveTheTimeUnknown(t *testing.T) {
	const linkDelay = 300 * time.Millisecond
	for _, burstInterval := range []time.Duration{400 * time.Millisecond, 800 * time.Millisecond, 3 * time.Second} {
		for _, offset := range []time.Duration{0, time.Hour} {
			leader := &testLeader{Clock: New(1), offset: offset}
			for burstIndex := range 20 {
				leader.advanceTime(burstInterval)
				leader.addPeerReading(-linkDelay - burstInterval)
				leader.addPeerReading(-linkDelay)
				deviation, isKnown := leader.getDeviation()
				require.Equal(t, burstIndex >= int(settlingTime/maxReadingGap), isKnown, "is_known: burst_interval=%s offset=%s burst_index=%d", burstInterval, offset, burstIndex)
				if isKnown {
					require.Equal(t, -linkDelay, deviation)
				}
			}
		}
	}
}

func TestHigherEstimateRestartsTheConfirmation(t *testing.T) {
	leader := &testLeader{Clock: New(1)}
	// differences are those of nodes 2 to 4. Node 5 is down.
	addReadings := func(gap time.Duration, differences ...time.Duration) (isKnown bool) {
		leader.advanceTime(gap)
		for index, difference := range differences {
			leader.AddReading(ledger.NodeID(index+2), ledger.NewTimestamp(startTime.Add(leader.elapsed+difference)))
		}
		_, isKnown = leader.GetMajorityTime(newMembership(5))
		return isKnown
	}
	for range settlingTime / maxReadingGap {
		require.False(t, addReadings(maxReadingGap, time.Hour, time.Hour, 0))
	}
	// During a pause, the clock of node 2 is corrected, and then that of node 4 becomes wrong.
	require.False(t, addReadings(time.Minute, time.Hour-time.Minute, time.Hour, time.Hour), "a reading from before the pause is confirmed")
}

func TestDelayedVoteDoesNotBackdateAnAgreedTime(t *testing.T) {
	leader := &testLeader{Clock: New(1)}
	leader.runHeartbeats(time.Second, 0)
	leader.requireDeviation(t, 0)
	leader.DiscardReadings()
	// The monotonic clock stops, so the agreed time is as old as the vote.
	leader.suspendedTime += time.Minute
	leader.advanceTime(time.Minute)
	leader.addPeerReading(-time.Minute)
	if deviation, isKnown := leader.getDeviation(); isKnown {
		require.Zero(t, deviation, "backdated")
	}
}

func TestOldReadingOfASlowClockDoesNotBackdateTheTime(t *testing.T) {
	leader := &testLeader{Clock: New(1)}
	leader.runHeartbeats(time.Second, 0)
	leader.requireDeviation(t, 0)
	leader.runHeartbeats(2*readingLifetime, -time.Hour)
	leader.requireDeviation(t, 0)
	// The peer becomes silent, and its clock may be corrected before the local one becomes slow.
	leader.offset = -time.Hour
	leader.advanceTime(2 * currentReadingLifetime)
	deviation, _ := leader.getDeviation()
	require.Zero(t, deviation, "backdated")
}

func TestRecordRefutesAProvisionalTime(t *testing.T) {
	leader := &testLeader{Clock: New(1)}
	leader.runHeartbeats(time.Second, -time.Hour)
	leader.requireDeviation(t, -time.Hour)
	leader.SetRecordTime(ledger.NewTimestamp(startTime))
	deviation, _ := leader.getDeviation()
	require.Zero(t, deviation, "backdated")
}

func TestAgreedTimeRisesWithTheEarliestClock(t *testing.T) {
	leader := &testLeader{Clock: New(1), offset: time.Hour}
	leader.runHeartbeats(time.Second, -time.Second)
	leader.requireDeviation(t, -time.Second)
	leader.runHeartbeats(time.Second, 0)
	leader.requireDeviation(t, 0)
	leader.runHeartbeats(heartbeatInterval, -time.Second)
	deviation, _ := leader.getDeviation()
	require.Zero(t, deviation, "backdated")
}

func TestOldBoundsDoNotMoveTheTimeAhead(t *testing.T) {
	for _, hasAgreedTime := range []bool{false, true} {
		leader := &testLeader{Clock: New(1)}
		leader.advanceTime(0)
		if hasAgreedTime {
			leader.AddLeaderReading(3, ledger.NewTimestamp(startTime))
			leader.DiscardReadings()
		}
		// The peer's clock is corrected after these bounds, and no later request for them succeeds.
		leader.SetBounds(2, Bounds{Earliest: ledger.NewTimestamp(startTime.Add(time.Hour)), Width: time.Second, At: leader.now})
		leader.advanceTime(readingLifetime)
		leader.offset = time.Hour
		for range time.Second / heartbeatInterval {
			leader.advanceTime(heartbeatInterval)
			leader.AddBoundedReading(2)
		}
		deviation, isKnown := leader.getDeviation()
		require.False(t, isKnown && deviation != 0, "wrong time: deviation=%s has_agreed_time=%t", deviation, hasAgreedTime)
		require.Equal(t, hasAgreedTime, isKnown)
	}
}

func TestConsecutiveClockErrorsAreNoMajority(t *testing.T) {
	leader := &testLeader{Clock: New(1)}
	leader.runHeartbeats(time.Second, 0)
	leader.requireDeviation(t, 0)
	leader.runHeartbeats(time.Second, time.Hour)
	leader.requireDeviation(t, 0)
	// The peer's clock is corrected, and the local one becomes wrong before the next reading.
	leader.offset = time.Hour
	leader.advanceTime(heartbeatInterval)
	_, isKnown := leader.getDeviation()
	require.False(t, isKnown, "wrong time")
	leader.runHeartbeats(settlingTime, 0)
	leader.requireDeviation(t, 0)
	// A lasting jump of a majority is followed.
	leader.runHeartbeats(heartbeatInterval, time.Hour)
	_, isKnown = leader.getDeviation()
	require.False(t, isKnown, "wrong time")
	leader.runHeartbeats(settlingTime, time.Hour)
	leader.requireDeviation(t, time.Hour)
}

func TestUnmatchedReadingsThatWaitedDoNotMoveTheTimeAhead(t *testing.T) {
	leader := &testLeader{Clock: New(1)}
	leader.runHeartbeats(time.Second, 0)
	leader.requireDeviation(t, 0)
	leader.runHeartbeats(time.Second, time.Minute)
	leader.requireDeviation(t, 0)
	// During a pause, the peer's clock is corrected, and then the local one gets an offset below maxUnconfirmedLead.
	leader.offset = 3 * time.Second
	leader.advanceTime(10 * time.Second)
	leader.addPeerReading(time.Minute - 10*time.Second)
	deviation, isKnown := leader.getDeviation()
	require.False(t, isKnown && deviation != 0, "wrong time: deviation=%s", deviation)
}

func TestPauseDuringTheFirstWaitDoesNotBackdateTheTime(t *testing.T) {
	const pause = 3 * time.Second
	for offset, linkDelay := range map[time.Duration]time.Duration{time.Hour: 50 * time.Millisecond, 0: 300 * time.Millisecond} {
		for waitTime := heartbeatInterval; waitTime <= settlingTime; waitTime += heartbeatInterval {
			leader := &testLeader{Clock: New(1), offset: offset}
			for range waitTime / heartbeatInterval {
				leader.runHeartbeats(heartbeatInterval, -linkDelay)
				_, isKnown := leader.getDeviation()
				require.False(t, isKnown)
			}
			leader.advanceTime(pause)
			leader.addPeerReading(-linkDelay - pause)
			_, isKnown := leader.getDeviation()
			require.False(t, isKnown, "backdated: offset=%s wait_time=%s", offset, waitTime)
			leader.runHeartbeats(settlingTime, -linkDelay)
			leader.requireDeviation(t, -linkDelay)
		}
	}
}

func TestLastingFallOfTheEstimateIsConfirmedDespiteJitter(t *testing.T) {
	const linkDelay, burstInterval = 300 * time.Millisecond, 800 * time.Millisecond
	leader := &testLeader{Clock: New(1), offset: time.Hour}
	// The peer's clock is corrected after its first reading.
	leader.runHeartbeats(heartbeatInterval, time.Minute)
	deviation, isKnown := leader.getDeviation()
	for burstIndex := 0; !isKnown; burstIndex++ {
		require.Less(t, burstIndex, int(3*settlingTime/maxReadingGap), "the time stays unknown")
		leader.advanceTime(burstInterval)
		leader.addPeerReading(-linkDelay - burstInterval)
		_, isKnown = leader.getDeviation()
		require.False(t, isKnown, "backdated: burst_index=%d", burstIndex)
		leader.addPeerReading(-linkDelay)
		deviation, isKnown = leader.getDeviation()
	}
	require.Equal(t, -linkDelay, deviation)
}

func TestPauseOfALeaderWhoseClockIsBehindDoesNotBackdateTheTime(t *testing.T) {
	const pause = 3 * time.Second
	clock, membership := New(1), newMembership(3)
	runRound := func(elapsed, delay time.Duration, peerIDs ...ledger.NodeID) (_ time.Duration, isKnown bool) {
		now := startTime.Add(elapsed)
		clock.SetLocalTime(now, ledger.NewTimestamp(now.Add(-time.Hour)))
		for _, peerID := range peerIDs {
			clock.AddReading(peerID, ledger.NewTimestamp(now.Add(-delay)))
		}
		actual, isKnown := clock.GetMajorityTime(membership)
		return actual.Subtract(ledger.NewTimestamp(now)), isKnown
	}
	// Only the vote has arrived before the pause.
	_, isKnown := runRound(0, 0, 2)
	require.False(t, isKnown)
	deviation, isKnown := runRound(pause, pause, 2, 3)
	require.False(t, isKnown, "backdated: deviation=%s", deviation)
	for elapsed := pause; elapsed <= pause+settlingTime; elapsed += heartbeatInterval {
		deviation, isKnown = runRound(elapsed, 0, 2, 3)
	}
	require.True(t, isKnown)
	require.Zero(t, deviation)
}

func TestLateLoopReachesAFirstTime(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, 0, time.Hour} {
		for _, roundInterval := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, time.Second} {
			clock, membership := New(1), newMembership(3)
			for roundIndex, isKnown := 0, false; !isKnown; roundIndex++ {
				require.LessOrEqual(t, roundIndex, int(settlingTime/maxReadingGap), "the time stays unknown: offset=%s round_interval=%s", offset, roundInterval)
				now := startTime.Add(time.Duration(roundIndex) * roundInterval)
				clock.SetLocalTime(now, ledger.NewTimestamp(now.Add(offset)))
				clock.AddReading(2, ledger.NewTimestamp(now.Add(-roundInterval)))
				clock.AddReading(3, ledger.NewTimestamp(now.Add(-roundInterval)))
				_, isKnown = clock.GetMajorityTime(membership)
			}
		}
	}
}
