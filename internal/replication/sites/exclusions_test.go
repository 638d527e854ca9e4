package sites

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestRepeatedExclusionsLastLongerUntilTheyAreForgotten(t *testing.T) {
	var exclusions Exclusions
	now := time.Unix(1000, 0)
	requireDuration := func(expected time.Duration) {
		t.Helper()
		exclusions.ExcludeVoter(1, SlowLinks, now)
		exclusions.ExcludeVoter(1, SlowLinks, now) // A renewal is no repetition.
		now = now.Add(expected)
		require.True(t, exclusions.IsExcluded(1, now.Add(-time.Millisecond)))
		require.False(t, exclusions.IsExcluded(2, now.Add(-time.Millisecond)))
		require.False(t, exclusions.IsExcluded(1, now))
	}
	for _, minutes := range []int{2, 4, 8, 16, 32, 32} {
		requireDuration(time.Duration(minutes) * time.Minute)
	}
	now = now.Add(exclusionMemory + time.Second)
	requireDuration(2 * time.Minute)
}

// A follower observes the evidence. Messages take up to maxDelay, and the leader changes twice.
func TestExclusionReachesEveryNodeAndExpiresDespiteDelays(t *testing.T) {
	const nodeCount, step, maxDelay = 5, 100 * time.Millisecond, 3 * time.Second
	type message struct {
		recipientIndex int
		encoding       []byte
	}
	for seed := range uint64(20) {
		random, start := rand.New(rand.NewPCG(seed, 0)), time.Unix(1000, 0)
		var lists [nodeCount]Exclusions
		messages, leaderIndex := map[time.Duration][]message{}, 0
		lists[1].ExcludeVoter(3, SlowLinks, start)
		for elapsed := time.Duration(0); elapsed < 3*time.Minute; elapsed += step {
			now := start.Add(elapsed)
			if elapsed == 30*time.Second || elapsed == time.Minute {
				leaderIndex = random.IntN(nodeCount)
			}
			for _, received := range messages[elapsed] {
				require.NoError(t, lists[received.recipientIndex].Merge(received.encoding, now))
			}
			for index := range lists {
				arrival := elapsed + step*time.Duration(1+random.IntN(int(maxDelay/step)))
				if index != leaderIndex {
					messages[arrival] = append(messages[arrival], message{index, lists[leaderIndex].Encode(true, now)}, message{leaderIndex, lists[index].Encode(false, now)})
				}
				if isExcluded := lists[index].IsExcluded(3, now); elapsed > 2*maxDelay && elapsed < 2*time.Minute {
					require.True(t, isExcluded, "seed=%d index=%d elapsed=%v", seed, index, elapsed)
				} else if elapsed > 2*time.Minute+4*maxDelay {
					require.False(t, isExcluded, "the exclusion has not expired: seed=%d index=%d elapsed=%v", seed, index, elapsed)
				}
			}
		}
	}
}

func TestCandidateNeedsLinksToAMajority(t *testing.T) {
	voters := []Voter{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}
	m := newTestMap("aabbc", "", 10*time.Millisecond)
	require.False(t, m.LacksMajority(2, voters, 3))
	m.SetReport(2, Report{RoundTrips: m.GetReport(2).RoundTrips[:2]})
	require.False(t, m.LacksMajority(2, voters, 3), "node 2 reaches nodes 1 and 3")
	require.True(t, m.LacksMajority(2, []Voter{{ID: 1}, {ID: 2}, {ID: 4}}, 3), "node 3 is silent")
	m.SetReport(3, Report{RoundTrips: m.GetReport(3).RoundTrips[:1]})
	require.True(t, m.LacksMajority(2, voters, 3), "node 3 omits node 2")
	for _, voter := range voters {
		m.SetReport(voter.ID, Report{})
	}
	require.False(t, m.LacksMajority(2, voters, 3), "no node reports")
}

func FuzzMergeExclusions(f *testing.F) {
	now := time.Unix(1000, 0)
	var valid Exclusions
	valid.ExcludeVoter(ledger.NodeID(300), SlowStorage, now)
	f.Add(valid.Encode(true, now))
	f.Add([]byte{1, 200, 0xff})
	f.Fuzz(func(t *testing.T, encoding []byte) {
		var first, second Exclusions
		_ = first.Merge(encoding, now)
		require.LessOrEqual(t, len(first.entries), maxExclusionCount)
		require.Empty(t, first.Encode(false, now), "a follower passes on a peer's exclusion")
		require.Empty(t, first.Encode(true, now.Add(maxExclusionDuration)))
		require.NoError(t, second.Merge(first.Encode(true, now), now))
		require.Equal(t, first.Encode(true, now), second.Encode(true, now))
	})
}
