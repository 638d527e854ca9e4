package sites

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const nearRoundTrip = 200 * time.Microsecond

// newTestMap returns the Map of node 1. locations has one letter for each node, and labels one or none; "-" is no label.
func newTestMap(locations, labels string, farRoundTrip time.Duration) *Map {
	getPlacement := func(index int) (placement cluster.Placement) {
		if labels != "" && labels[index] != '-' {
			placement.Site = labels[index : index+1]
		}
		return placement
	}
	m := NewMap(Options{NodeID: 1, Placement: getPlacement(0)})
	for index := range locations {
		report := Report{Placement: getPlacement(index)}
		for peerIndex := range locations {
			roundTrip := farRoundTrip
			if locations[index] == locations[peerIndex] {
				roundTrip = nearRoundTrip
			}
			if peerIndex != index {
				report.RoundTrips = append(report.RoundTrips, RoundTrip{ledger.NodeID(peerIndex + 1), roundTrip, roundTrip})
			}
		}
		m.SetReport(ledger.NodeID(index+1), report)
	}
	return m
}

func TestLabelsOrRoundTripsDecideWhoSharesALink(t *testing.T) {
	for _, test := range []struct {
		locations, labels string
		farRoundTrip      time.Duration
		expected          [][2]ledger.NodeID
	}{
		{"aabbc", "", 10 * time.Millisecond, [][2]ledger.NodeID{{3, 4}}},
		{"cbbaa", "", 2 * time.Millisecond, [][2]ledger.NodeID{{2, 3}, {4, 5}}},
		{"aabbc", "", time.Millisecond, nil},
		{"aaaaa", "aabbc", 0, [][2]ledger.NodeID{{3, 4}}},
		{"aabbc", "aabcd", 10 * time.Millisecond, nil},
		{"aabbc", "a-b--", 10 * time.Millisecond, [][2]ledger.NodeID{{3, 4}}},
	} {
		m := newTestMap(test.locations, test.labels, test.farRoundTrip)
		var actual [][2]ledger.NodeID
		for first := ledger.NodeID(2); first <= 5; first++ {
			for second := first + 1; second <= 5; second++ {
				if require.Equal(t, m.SharesLink(first, second), m.SharesLink(second, first)); m.SharesLink(first, second) {
					actual = append(actual, [2]ledger.NodeID{first, second})
				}
			}
		}
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}

func TestOutdatedMinimumDoesNotJoinTwoSites(t *testing.T) {
	m := newTestMap("aabbb", "", 10*time.Millisecond)
	require.True(t, m.SharesLink(3, 5))
	for _, pair := range [][2]ledger.NodeID{{3, 5}, {5, 3}} {
		roundTrips := m.GetReport(pair[0]).RoundTrips
		roundTrips[slices.IndexFunc(roundTrips, func(other RoundTrip) bool { return other.PeerID == pair[1] })].Current = 10 * time.Millisecond
	}
	require.False(t, m.SharesLink(3, 5))
}

// findTarget returns the first result of EndSample in sampleCount samples on node 1, or 0.
func findTarget(planner *Planner, writeCounts [5]int, laggingID ledger.NodeID, sampleCount int) ledger.NodeID {
	now := time.Unix(1000, 0)
	planner.SetLeader(1, now)
	for range sampleCount {
		var voters []Voter
		for index, count := range writeCounts {
			id := ledger.NodeID(index + 1)
			voters = append(voters, Voter{ID: id, MayLead: id != laggingID})
			planner.RecordWrites(id, count)
		}
		now = now.Add(sampleInterval)
		if targetID := planner.EndSample(voters, len(voters), 1, now); targetID != 0 {
			return targetID
		}
	}
	return 0
}

func TestPlannerMovesTheLeadershipOnlyForAClearGain(t *testing.T) {
	for _, test := range []struct {
		name, locations                    string
		writeCounts                        [5]int
		laggingID, preferredID, expectedID ledger.NodeID
	}{
		{name: "clients in the leader's site", locations: "aabbc", writeCounts: [5]int{50, 50}},
		{name: "clients everywhere", locations: "aabbc", writeCounts: [5]int{20, 20, 20, 20, 20}},
		{name: "clients everywhere, and the leader alone in its site", locations: "cbbaa", writeCounts: [5]int{20, 20, 20, 20, 20}, expectedID: 2},
		{name: "clients everywhere, and no site with two nodes", locations: "abcde", writeCounts: [5]int{20, 20, 20, 20, 20}},
		{name: "most clients in the leader's site", locations: "cbbaa", writeCounts: [5]int{80, 5, 5, 5, 5}},
		{name: "clients in another site", locations: "aabbc", writeCounts: [5]int{2: 50, 3: 50}, expectedID: 3},
		{name: "the best voter lags", locations: "aabbc", writeCounts: [5]int{2: 50, 3: 50}, laggingID: 3, expectedID: 4},
		{name: "a majority in one site", locations: "aabbb", writeCounts: [5]int{20, 20, 20, 20, 20}, expectedID: 3},
		{name: "one site", locations: "aaaaa", writeCounts: [5]int{4: 100}},
		{name: "too few writes", locations: "aabbc", writeCounts: [5]int{4: 1}},
		{name: "the leader is preferred", locations: "aabbc", writeCounts: [5]int{4: 100}, preferredID: 1},
		{name: "another voter is preferred", locations: "aabbc", preferredID: 5, expectedID: 5},
	} {
		m := newTestMap(test.locations, "", 10*time.Millisecond)
		report := m.GetReport(test.preferredID)
		report.LeaderPriority = 1
		m.SetReport(test.preferredID, report)
		require.Zero(t, findTarget(NewPlanner(m), test.writeCounts, test.laggingID, winningSampleCount-1), test.name)
		require.Equal(t, test.expectedID, findTarget(NewPlanner(m), test.writeCounts, test.laggingID, 20), test.name)
	}
}

func TestSuccessorIsJudgedWithoutTheLeadersVote(t *testing.T) {
	planner := NewPlanner(newTestMap("aabbc", "", 10*time.Millisecond))
	findTarget(planner, [5]int{20, 20, 20, 20, 20}, 0, 1)
	require.True(t, planner.IsBetterSuccessor(3, 2), "clients everywhere")
	require.False(t, planner.IsBetterSuccessor(2, 3))
	findTarget(planner, [5]int{50, 50}, 0, 1)
	require.True(t, planner.IsBetterSuccessor(2, 3), "clients in the leader's site")
	require.False(t, planner.IsBetterSuccessor(3, 2))
}

func FuzzDecodeReport(f *testing.F) {
	f.Add(newTestMap("aabbc", "aabbc", time.Second).GetReport(3).Encode())
	f.Fuzz(func(t *testing.T, encoding []byte) {
		if expected, err := DecodeReport(encoding); err == nil {
			actual, err := DecodeReport(append(expected.Encode(), "a later field"...))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
