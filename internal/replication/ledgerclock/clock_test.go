package ledgerclock

import (
	"math/rand/v2"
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
		actual, isKnown := clock.GetMajorityTime(newMembership(voterCount))
		require.Equal(t, readingCount > voterCount/2, isKnown, "seed %d", seed)
		deviation := actual.Subtract(ledger.NewTimestamp(startTime))
		require.LessOrEqual(t, deviation, Tolerance, "seed %d", seed)
		if readingCount == voterCount {
			require.GreaterOrEqual(t, deviation, -Tolerance-maxDelay, "seed %d", seed)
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

func TestDelayedReadingIsIgnoredAndCorrectedClockIsFollowed(t *testing.T) {
	clock := New(1)
	getTimeAfter := func(elapsed time.Duration) (time.Duration, bool) {
		clock.SetLocalTime(startTime.Add(elapsed), 0)
		peerTime, isKnown := clock.GetPeerTime(2)
		return peerTime.Subtract(0), isKnown
	}
	_, isKnown := getTimeAfter(0)
	require.False(t, isKnown)
	clock.AddReading(2, 100e6)
	getTimeAfter(3 * time.Second)
	clock.AddReading(2, 1e6)

	actual, _ := getTimeAfter(4 * time.Second)
	require.Equal(t, 104*time.Second, actual)
	actual, _ = getTimeAfter(6 * time.Second)
	require.Equal(t, 4*time.Second, actual)
	_, isKnown = getTimeAfter(9 * time.Second)
	require.False(t, isKnown)
}
