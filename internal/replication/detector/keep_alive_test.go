package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/ledger"
)

func TestKeepAlivesGoOnlyWhereNothingElseDoes(t *testing.T) {
	var recipientIDs []ledger.NodeID
	builds := map[ledger.NodeID]cluster.Build{2: cluster.OwnBuild, 3: cluster.OwnBuild}
	d := New(Options{
		NodeID: 1, GetLinkEstimate: getZeroEstimate, GetCPUTime: getZeroCPUTime, MaxContactInterval: minInterval, GetPeerBuild: func(id ledger.NodeID) cluster.Build { return builds[id] },
		Send: func(id ledger.NodeID, _ cluster.StreamType, _ []byte) bool {
			recipientIDs = append(recipientIDs, id)
			return true
		},
	}, startTime)
	d.SetMembership((&ledger.Genesis{Members: []ledger.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}}).GetMembership())
	d.SetLeader(1, 1)
	d.RecordSend(2)
	require.Equal(t, startTime.Add(minInterval), d.CheckFollowers())
	require.Equal(t, []ledger.NodeID{3}, recipientIDs)

	recipientIDs = nil
	d.StartRound(startTime.Add(minInterval), 0)
	d.RecordProposal(minBulkProposalBytes)
	d.RecordSend(2)
	d.CheckFollowers()
	require.Equal(t, []ledger.NodeID{2, 3}, recipientIDs, "a message behind a large entry replaces no keep-alive")
}

func getZeroEstimate(ledger.NodeID, time.Time) linkmeter.Estimate {
	return linkmeter.Estimate{}
}

// newThreeNodeDetector returns the detector of node 1 in term 1.
func newThreeNodeDetector(leaderID ledger.NodeID) *Detector {
	d := New(Options{
		NodeID: 1, GetLinkEstimate: getZeroEstimate, GetCPUTime: getZeroCPUTime, MaxContactInterval: minInterval, GetPeerBuild: func(ledger.NodeID) cluster.Build { return cluster.OwnBuild },
		Send: func(ledger.NodeID, cluster.StreamType, []byte) bool { return true },
	}, startTime)
	d.SetMembership((&ledger.Genesis{Members: []ledger.Member{{ID: 1}, {ID: 2}, {ID: 3}}}).GetMembership())
	d.SetLeader(1, leaderID)
	d.RecordMessage(2, 1, Report{Interval: minInterval})
	return d
}

// measureNoticeDuration delivers stall notices of node 2 until isSilent holds.
func measureNoticeDuration(d *Detector, isSilent func() bool) (elapsed time.Duration) {
	for ; elapsed < time.Minute && !isSilent(); elapsed += minInterval {
		d.StartRound(startTime.Add(elapsed), 0)
		d.HandleStallNotice(2)
	}
	return elapsed
}

func TestStallNoticesPostponeSuspicionForBoundedTime(t *testing.T) {
	const expected = maxLoopStall + missedIntervalCount*minInterval
	follower := newThreeNodeDetector(2)
	require.InDelta(t, expected, measureNoticeDuration(follower, func() bool {
		isSilent, _ := follower.CheckLeader()
		return isSilent
	}), float64(2*minInterval))
	require.Equal(t, missedIntervalCount*minInterval, follower.GetLeaderTimeout(), "a covered stall is no jitter")

	leader := newThreeNodeDetector(1)
	require.InDelta(t, expected, measureNoticeDuration(leader, func() bool {
		leader.CheckFollowers()
		return !leader.HasResponsiveMajority()
	}), float64(2*minInterval))
}

func TestLeaderThatRequestsAnElectionSchedulesNoStallNotices(t *testing.T) {
	d := newThreeNodeDetector(1)
	_, _, duration := d.GetStallNoticeSchedule(startTime)
	require.Equal(t, maxLoopStall, duration)
	d.resignedUntil = startTime.Add(time.Second)
	_, _, duration = d.GetStallNoticeSchedule(startTime)
	require.Zero(t, duration)
}
