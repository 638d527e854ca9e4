package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/fanout"
	"hubbard.example/ledgerkv/ledger"
)

// leadership is the state of one term in which this node leads.
type leadership struct {
	node *Node
	// firstIndex is that of the term's first entry.
	firstIndex cluster.LogIndex
	// changeIndex is that of the last configuration change that this leader has proposed, or 0.
	changeIndex cluster.LogIndex
	// electedAt is zero once that entry is committed.
	electedAt     time.Time
	startedAt     time.Time
	proposedBytes int

	heartbeatAt  time.Time
	followers    map[ledger.NodeID]followerContact
	appendTimers appendTimers
	sender       *fanout.Sender
	// heartbeatSentAt is the time of the last heartbeat, and isBacklogUrgent is as of then.
	heartbeatSentAt time.Time
	isBacklogUrgent bool
	succession      succession
	lag             fanout.LagMonitor
	status          *cluster.ReplicationStatus
	// placedAppliedIndex was applied at the last sample of the planner. A voter that has not applied it yet is not current.
	placedAppliedIndex cluster.LogIndex
	// pacedFollowers is not a map, so that the order of messages is deterministic.
	pacedFollowers []*pacedFollower

	quorumCheck quorumCheck
	replication replicationProgress

	// One proposal at a time is timed, for the commit latency.
	timedIndex cluster.LogIndex
	timedAt    time.Time

	// transmissionTime is the longest of the large proposals, until the last of them, largeProposalIndex, is committed.
	transmissionTime   time.Duration
	largeProposalIndex cluster.LogIndex
}

// followerContact describes the last Raft message of a follower.
type followerContact struct {
	at                 time.Time
	isLedgerIncomplete bool
	hints
}

func newLeadership(n *Node) leadership {
	l := leadership{
		node:            n,
		electedAt:       n.now,
		startedAt:       n.now,
		heartbeatAt:     n.now.Add(detector.MinHeartbeatInterval),
		followers:       map[ledger.NodeID]followerContact{},
		appendTimers:    appendTimers{},
		sender:          n.newSender(),
		isBacklogUrgent: true,
		succession:      succession{node: n, slowness: n.detector.NewSlownessMonitor()},
	}
	// A new leader's own progress ends before the entry that it has just appended.
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if ledger.NodeID(id) == n.options.NodeID {
			l.firstIndex = cluster.LogIndex(progress.Match) + 1
		} else {
			l.appendTimers[ledger.NodeID(id)] = &appendTimer{}
		}
	})
	l.appendTimers.recordProposal(l.firstIndex, n.now)
	l.succession.saturation = n.detector.NewSaturationMonitor()
	if n.IsExcluded(n.options.NodeID) && n.hasUnexcludedMajority(0) {
		l.succession.saturation.AssumeOwnCause()
	}
	return l
}

func (l *leadership) recordProposal(payloadBytes int) {
	n := l.node
	l.proposedBytes += payloadBytes
	if l.timedIndex == 0 {
		l.timedIndex, l.timedAt = n.disk.lastPosition.Index, n.now
	}
	if duration := detector.GetTransmissionTime(payloadBytes); duration > 0 {
		l.transmissionTime, l.largeProposalIndex = max(l.transmissionTime, duration), n.disk.lastPosition.Index
	}
	l.appendTimers.recordProposal(n.disk.lastPosition.Index, n.now)
	n.detector.RecordProposal(payloadBytes)
}

// checkTimers returns when the next timer is due.
func (l *leadership) checkTimers() time.Time {
	n := l.node
	if !l.electedAt.IsZero() && n.state.CommitIndex >= l.firstIndex {
		n.detector.RecordFirstCommit(n.now.Sub(l.electedAt))
		l.electedAt = time.Time{}
	}
	if l.timedIndex != 0 && n.state.CommitIndex >= l.timedIndex {
		n.detector.RecordCommitLatency(n.now.Sub(l.timedAt))
		l.timedIndex = 0
	}
	if n.state.CommitIndex >= l.largeProposalIndex {
		l.transmissionTime = 0
	}
	if n.sites.UpdateOwnReport(n.membership, n.state.Term, n.now) {
		l.sender.UpdateSites()
	}
	l.heartbeatAt = detector.SelectEarlier(l.heartbeatAt, n.getSender().GetCheckTime(l.heartbeatSentAt))
	hadMajority := n.detector.HasResponsiveMajority()
	dueAt := detector.SelectEarlier(n.detector.CheckFollowers(), l.succession.advanceTransfer())
	if hadMajority && !n.detector.HasResponsiveMajority() {
		// The followers may still receive it, and then elect another leader.
		l.heartbeatAt = n.now
	}
	// The second condition holds after the interval has shrunk.
	if remaining := l.heartbeatAt.Sub(n.now); remaining <= 0 || remaining > l.getTickInterval(n.detector.GetHeartbeatInterval()) {
		l.updateBacklogUrgency()
		l.sampleFollowers()
		l.succession.updateSuccessor()
		l.sendHeartbeat()
	}
	return detector.SelectEarlier(dueAt, l.heartbeatAt)
}

// getTickInterval lengthens interval, so that Raft's quorum check lasts for checkQuorumLatencies commit latencies.
func (l *leadership) getTickInterval(interval time.Duration) time.Duration {
	const checkQuorumLatencies = 3
	return max(interval, checkQuorumLatencies*l.node.detector.GetMajorityLatency()/checkQuorumHeartbeats)
}

// sendHeartbeat ticks Raft, which counts its quorum check in ticks. While the
// majority is silent the heartbeats are frequent, so the followers soon learn of that, and of its end.
func (l *leadership) sendHeartbeat() {
	n := l.node
	l.replication.updateProgress(n)
	n.replicatedIndex = n.disk.lastPosition.Index
	n.raft.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
		n.replicatedIndex = min(n.replicatedIndex, cluster.LogIndex(progress.Match))
	})
	l.heartbeatAt = n.now.Add(l.getTickInterval(detector.MinHeartbeatInterval))
	if n.detector.HasResponsiveMajority() {
		l.heartbeatAt = n.now.Add(l.getTickInterval(n.detector.GetHeartbeatInterval()))
	}
	l.heartbeatSentAt = n.now
	l.quorumCheck.sendHeartbeats(n)
	n.refreshState()
}
