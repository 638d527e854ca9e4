package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/fanout"
	"hubbard.example/ledgerkv/internal/replication/sites"
	"hubbard.example/ledgerkv/ledger"
)

// RecordWrites counts the writes that this leader has answered for an entry node, which may be itself.
func (n *Node) RecordWrites(entryID ledger.NodeID, count int) {
	n.planner.RecordWrites(entryID, count)
}

// GetReplicationStatus returns a leader's last sample of its followers, or nil. The caller must not modify it.
func (n *Node) GetReplicationStatus() *cluster.ReplicationStatus {
	if n.state.Role != cluster.RoleLeader {
		return nil
	}
	return n.leadership.status
}

// ShedsBulkWrites reports whether this leader's bulk writes would lengthen the stall after the next failure.
func (n *Node) ShedsBulkWrites() bool {
	return n.leadership.lag.ShedsBulkWrites()
}

// sampleFollowers runs before each heartbeat.
func (l *leadership) sampleFollowers() {
	n := l.node
	if n.state.Role != cluster.RoleLeader || !l.lag.IsSampleDue(n.now) {
		return
	}
	var followers []fanout.Progress
	n.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id := ledger.NodeID(raftID); id != n.options.NodeID {
			followers = append(followers, fanout.Progress{ID: id, MatchIndex: cluster.LogIndex(progress.Match), IsVoter: !progress.IsLearner, IsResponsive: n.detector.IsResponsive(id)})
		}
	})
	stall, hasSpareVoter := l.lag.AddSample(followers, n.state.CommitIndex, n.now)
	l.status = &cluster.ReplicationStatus{HasSpareVoter: hasSpareVoter, FailoverStallSeconds: stall.Seconds()}
	for _, follower := range followers {
		l.status.Followers = append(l.status.Followers, cluster.FollowerStatus{
			ID: follower.ID, IsRemote: n.sites.IsRemote(follower.ID), RelayID: l.sender.GetRelayID(follower.ID), LagSeconds: l.lag.GetLag(follower.ID).Seconds(),
		})
	}
	if n.planner.IsSampleDue(n.now) {
		l.placeLeadership(followers)
	}
}

func (l *leadership) placeLeadership(followers []fanout.Progress) {
	n := l.node
	voters := []sites.Voter{{ID: n.options.NodeID}}
	for _, follower := range followers {
		if contact := l.followers[follower.ID]; follower.IsVoter && follower.IsResponsive {
			isCurrent := follower.MatchIndex >= l.firstIndex && l.lag.GetLag(follower.ID) == 0 && contact.appliedIndex >= l.placedAppliedIndex
			voters = append(voters, sites.Voter{ID: follower.ID, MayLead: isCurrent && contact.report.Flags&detector.FlagDelayed == 0})
		}
	}
	voterCount := len(n.membership.GetVoterIDs())
	for index := 1; index < len(voters); index++ {
		voter := &voters[index]
		if n.sites.LacksMajority(voter.ID, voters, cluster.GetMajority(voterCount)) {
			n.ExcludeVoter(voter.ID, sites.NoMajority)
		}
		voter.MayLead = voter.MayLead && !n.IsExcluded(voter.ID)
	}
	l.placedAppliedIndex = n.applied.index
	if targetID := n.planner.EndSample(voters, voterCount, n.state.Term, n.now); targetID != 0 && !n.state.Transferring {
		n.placementTarget = placementTarget{voterID: targetID, term: n.state.Term}
		l.succession.startPlannedTransfer(targetID, reasonPlacement)
	}
}
