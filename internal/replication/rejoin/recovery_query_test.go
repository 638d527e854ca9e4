package rejoin

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// newTestReport decodes one character: c is a current node; i, l and n are
// recovering nodes with an intact, lost or new disk.
func newTestReport(kind byte, term ledger.Term) Report {
	disk := map[byte]DiskState{'c': DiskIntact, 'i': DiskIntact, 'l': DiskLost, 'n': DiskNew}[kind]
	return Report{Recovering: kind != 'c', Term: term, Metadata: Metadata{Disk: disk}}
}

// newTestRecoveryQuery starts the recovery query of node 1.
func newTestRecoveryQuery(memberCount int) *RecoveryQuery {
	var peerIDs []ledger.NodeID
	for index := 1; index < memberCount; index++ {
		peerIDs = append(peerIDs, getNodeID(index))
	}
	return NewRecoveryQuery(1, peerIDs, &Metadata{Incarnations: Incarnations{}}, rand.New(rand.NewPCG(1, 1)))
}

func answerProbe(query *RecoveryQuery, report Report, peerIDs ...ledger.NodeID) {
	probe, _ := query.GetProbe()
	report.Nonce = probe.Nonce
	for _, peerID := range peerIDs {
		query.AddReport(peerID, report)
	}
}

func TestRecoveryQueryQuorum(t *testing.T) {
	for _, testCase := range []struct {
		// members has a character per node, the recovering node first; - is silent.
		members            string
		term               ledger.Term
		expectedToComplete bool
	}{
		{"n", 1, true}, {"i", 5, true}, {"l", 1, false}, {"l", 5, false},
		{"nn", 1, true}, {"lc", 5, true}, {"ii", 5, true}, {"i-", 5, false}, {"li", 5, false},
		{"lcc", 5, true}, {"lii", 5, true}, {"ic-", 5, false}, {"llc", 5, false},
		{"lcc-", 5, true}, {"liii", 5, true}, {"ici-", 5, false}, {"llii", 5, false},
		{"lccc-", 5, true}, {"lcci-", 5, false}, {"icc--", 5, false}, {"iiiii", 5, true}, {"iiii-", 5, false},
		{"lliii", 5, true}, {"lllcc", 5, false}, {"nnnii", 5, false}, {"nlnci", 5, false},
		{"nnnnn", 1, true}, {"nnnnc", 1, true}, {"nnnn-", 1, false}, {"lnnnn", 1, false}, {"lllll", 1, false}, {"liiii", 1, true},
		{"lcccc--", 5, true}, {"lcccii-", 5, false}, {"llliiii", 5, true}, {"llllccc", 5, false},
	} {
		t.Run(testCase.members, func(t *testing.T) {
			query, own := newTestRecoveryQuery(len(testCase.members)), newTestReport(testCase.members[0], testCase.term)
			const maxRoundCount = 3
			complete := false
			for round := 0; round < maxRoundCount && !complete; round++ {
				for index, kind := range []byte(testCase.members) {
					if index > 0 && kind != '-' {
						answerProbe(query, newTestReport(kind, testCase.term), getNodeID(index))
					}
				}
				complete = query.Advance(own, false)
			}
			require.Equal(t, testCase.expectedToComplete, complete)
			if !complete {
				complete = query.Advance(own, true)
				require.True(t, complete || query.Advance(own, true), "force completes one phase per call")
			}
		})
	}
}

func TestRecoveryQueryRegistersIncarnationAboveEveryReportedOne(t *testing.T) {
	query, own, report := newTestRecoveryQuery(3), newTestReport('l', 1), newTestReport('c', 1)
	// The second report shows the number of an aborted recovery query, which the first phase missed.
	for _, reported := range []Incarnation{4, 9} {
		report.Incarnations = Incarnations{1: reported}
		answerProbe(query, report, 2, 3)
		require.False(t, query.Advance(own, false))
		probe, recipients := query.GetProbe()
		require.Equal(t, reported+1, probe.Incarnation)
		require.Equal(t, []ledger.NodeID{2, 3}, recipients)
	}
	answerProbe(query, report, 2, 3)
	require.True(t, query.Advance(own, false))
}

func TestRecoveryQueryIgnoresReportOfEarlierRound(t *testing.T) {
	query, own, report := newTestRecoveryQuery(2), newTestReport('l', 1), newTestReport('c', 1)
	probe, _ := query.GetProbe()
	report.Nonce = probe.Nonce
	for range 2 {
		query.AddReport(2, report)
		require.False(t, query.Advance(own, false))
	}
	require.Contains(t, query.DescribeWait(own), "waiting for nodes [2]")
}

func TestRecoveryQueryDiscardsReportOfSupersededPeer(t *testing.T) {
	query, own, report := newTestRecoveryQuery(5), newTestReport('l', 1), newTestReport('c', 1)
	answerProbe(query, report, 2, 3, 4)
	require.False(t, query.Advance(own, false))
	answerProbe(query, report, 2)
	report.Incarnations = Incarnations{2: 1}
	answerProbe(query, report, 3, 4)
	require.False(t, query.Advance(own, false))
	answerProbe(query, report, 2)
	require.True(t, query.Advance(own, false))
}

func TestRecoveryQueryRepeatsRoundIfRecoveringPeerRestarted(t *testing.T) {
	query, own, report := newTestRecoveryQuery(3), newTestReport('i', 5), newTestReport('i', 5)
	for round, startID := range []uint64{1, 1, 2, 2} {
		report.StartID = startID
		answerProbe(query, report, 2, 3)
		require.Equal(t, round == 3, query.Advance(own, false), "round=%d", round)
	}
}

func TestRecoveryQueryResultIsHighestTermAndPosition(t *testing.T) {
	query, own := newTestRecoveryQuery(4), newTestReport('i', 8)
	own.MinVoteLogPosition = cluster.LogPosition{Term: 2, Index: 90}
	answerProbe(query, Report{Term: 9, Metadata: Metadata{MinVoteLogPosition: cluster.LogPosition{Term: 3, Index: 10}}}, 2)
	answerProbe(query, Report{Term: 3, Metadata: Metadata{MinVoteLogPosition: cluster.LogPosition{Term: 3, Index: 11}}}, 3)
	term, minVotePosition := query.GetResult(own)
	require.Equal(t, ledger.Term(9), term)
	require.Equal(t, cluster.LogPosition{Term: 3, Index: 11}, minVotePosition)

	own.Term, own.MinVoteLogPosition.Term = 10, 4
	term, minVotePosition = query.GetResult(own)
	require.Equal(t, own.Term, term)
	require.Equal(t, own.MinVoteLogPosition, minVotePosition)
}
