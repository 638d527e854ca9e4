package rejoin

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/codec/codectest"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// countCurrentReports and getToleratedCount serve the search, whose members are fixed.
func (p *RecoveryQuery) countCurrentReports() int { return p.countCurrentVoters(p.getVoterSets()[0]) }
func (p *RecoveryQuery) getToleratedCount() int   { return p.getVoterSets()[0].getToleratedCount() }

// newTestMembership decodes one character per node ID from 1: v is a voter, l a learner, - no member.
func newTestMembership(version ledger.Version, roles string) *ledger.Membership {
	if roles == "" {
		return nil
	}
	membership := &ledger.Membership{Version: version, HighestID: ledger.NodeID(len(roles))}
	for index, role := range roles {
		if role != '-' {
			membership.Nodes = append(membership.Nodes, ledger.Node{Member: ledger.Member{ID: getNodeID(index)}, IsLearner: role == 'l'})
		}
	}
	return membership
}

func TestRecoveryQueryQuorumFollowsKnownMembership(t *testing.T) {
	for _, testCase := range []struct {
		previous, current string
		// reports is as in TestRecoveryQueryQuorum.
		reports            string
		term               ledger.Term
		expectedToComplete bool
	}{
		// A learner needs a majority, and its empty disk does not count.
		{"", "lv", "nc", 5, true}, {"", "lv", "ni", 5, true}, {"", "lv", "nl", 5, false},
		{"", "lvvv", "ncc-", 5, true}, {"", "lvvv", "nc--", 5, false},
		{"", "lvvvv", "ncc--", 5, false}, {"", "lvvvv", "nccc-", 5, true},
		// Learners and removed nodes are no part of a quorum.
		{"", "vvvl", "lc-c", 5, false}, {"", "vvvl", "iii-", 5, true}, {"", "v-vv", "lcc-", 5, false},
		// A new member never takes part in a first start.
		{"", "lvvv", "nnnn", 1, false}, {"", "vv", "nn", 1, false},
		// Until a change is settled, both voter sets need a quorum.
		{"vvvl", "vvvv", "lc-c", 5, false}, {"", "vvvv", "lc-c", 5, true}, {"vvvl", "vvvv", "lcc-", 5, true},
		{"vvvvl", "vvvvv", "lcc--", 5, false}, {"vvvvl", "vvvvv", "lccc-", 5, true},
		{"vv", "v-", "i-", 5, false}, {"", "v-", "i-", 5, true},
	} {
		t.Run(fmt.Sprintf("%s,%s,%s", testCase.previous, testCase.current, testCase.reports), func(t *testing.T) {
			query := newTestRecoveryQuery(1)
			query.metadata.KnownMembership = KnownMembership{Current: newTestMembership(9, testCase.current), Previous: newTestMembership(5, testCase.previous)}
			complete := false
			for round := 0; round < 4 && !complete; round++ {
				_, recipients := query.GetProbe()
				for _, peerID := range recipients {
					if kind := testCase.reports[peerID-1]; kind != '-' {
						answerProbe(query, newTestReport(kind, testCase.term), peerID)
					}
				}
				complete = query.Advance(newTestReport(testCase.reports[0], testCase.term), false)
			}
			require.Equal(t, testCase.expectedToComplete, complete, "completion of the recovery query")
		})
	}
}

func TestReviewIgnoresTheLogOfANonVoter(t *testing.T) {
	review := NewLogPositionQuery(1, []ledger.NodeID{2}, 1, rand.New(rand.NewPCG(1, 1)))
	voterEnd, ownEnd := cluster.LogPosition{Term: 2, Index: 5}, cluster.LogPosition{Term: 2, Index: 7}
	own := Report{LogEnd: ownEnd, Metadata: Metadata{Disk: DiskIntact, MinVoteLogPosition: cluster.LogPosition{Term: 2, Index: 9}}}
	for complete := false; !complete; {
		probe, _ := review.GetProbe()
		require.True(t, review.AddReport(2, Report{Nonce: probe.Nonce, LogEnd: voterEnd, Metadata: Metadata{Disk: DiskIntact, MinVoteLogPosition: voterEnd}}))
		var minVotePosition cluster.LogPosition
		if minVotePosition, complete = review.EndRound(own); complete {
			require.Equal(t, voterEnd, minVotePosition)
		}
	}
}

func FuzzDecodeAnnouncement(f *testing.F) {
	knownMembership := KnownMembership{Current: newTestMembership(9, "v-vv"), Previous: newTestMembership(5, "v-vl")}
	sample := Announcement{KnownMembership: knownMembership, Committed: cluster.LogPosition{Term: 3, Index: 300}}
	codectest.FuzzDecoder(f, sample, func(announcement Announcement) []byte { return announcement.Encode()[1:] }, DecodeAnnouncement)
}
