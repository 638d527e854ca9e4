package rejoin

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

var reviewedMinVotePosition = cluster.LogPosition{Term: 3, Index: 20}

func newReviewReport(endIndex cluster.LogIndex, coversLoss bool) Report {
	return Report{
		LogEnd:   cluster.LogPosition{Term: 3, Index: endIndex},
		Metadata: Metadata{Disk: DiskIntact, MinVoteLogPosition: reviewedMinVotePosition, MinVoteCoversLoss: coversLoss},
	}
}

func newTestReview() *LogPositionQuery {
	return NewLogPositionQuery(1, []ledger.NodeID{1, 2, 3}, 1, rand.New(rand.NewPCG(1, 1)))
}

func runReviewRound(t *testing.T, review *LogPositionQuery, own, second, third Report) (cluster.LogPosition, bool) {
	t.Helper()
	probe, recipients := review.GetProbe()
	require.Equal(t, []ledger.NodeID{2, 3}, recipients)
	require.False(t, review.AddReport(3, third), "a report with another nonce must not count")
	second.Nonce, third.Nonce = probe.Nonce, probe.Nonce
	require.False(t, review.AddReport(2, second))
	require.True(t, review.AddReport(3, third))
	return review.EndRound(own)
}

func TestLogPositionQueryResult(t *testing.T) {
	for name, test := range map[string]struct {
		own, second, third Report
		expectedIndex      cluster.LogIndex
	}{
		"a peer's log is highest":                   {newReviewReport(10, false), newReviewReport(12, false), newReviewReport(1, true), 12},
		"the own log is highest":                    {newReviewReport(15, false), newReviewReport(12, false), newReviewReport(1, true), 15},
		"a peer is above the minimum vote position": {newReviewReport(10, false), newReviewReport(25, false), newReviewReport(1, true), 20},
		"a majority has lost data":                  {newReviewReport(1, true), newReviewReport(12, false), newReviewReport(1, true), 20},
	} {
		t.Run(name, func(t *testing.T) {
			review := newTestReview()
			_, complete := runReviewRound(t, review, test.own, test.second, test.third)
			require.False(t, complete)
			minVotePosition, complete := runReviewRound(t, review, test.own, test.second, test.third)
			require.True(t, complete)
			require.Equal(t, test.expectedIndex, minVotePosition.Index)
		})
	}
}

func TestLogPositionQueryRepeatsRoundIfPeerRestarted(t *testing.T) {
	review, report := newTestReview(), newReviewReport(10, false)
	restarted := report
	restarted.StartID++
	for index, third := range []Report{report, restarted, restarted} {
		_, complete := runReviewRound(t, review, report, report, third)
		require.Equal(t, index == 2, complete)
	}
}
