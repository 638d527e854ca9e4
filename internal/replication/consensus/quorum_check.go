package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxQuorumWait is how long a leader without a majority keeps its term while no candidate needs its vote.
	maxQuorumWait = 8 * time.Second
	// maxCandidateQueueDelay separates a link that works from one whose late messages may yet restore the majority.
	maxCandidateQueueDelay = 100 * time.Millisecond
)

// quorumCheck decides when Raft may make a leader without a majority step down.
//
// Such a leader refuses requests and asks for an election, so to step down only frees its own vote. If its
// links are merely slow, that would replace the commits of its entries in transit by an election over the same links.
type quorumCheck struct {
	// candidateIDs holds the peers that have asked for this node's vote since the loss of its majority.
	candidateIDs []ledger.NodeID
}

func (q *quorumCheck) recordCandidate(candidateID ledger.NodeID) {
	if !slices.Contains(q.candidateIDs, candidateID) {
		q.candidateIDs = append(q.candidateIDs, candidateID)
	}
}

// mayAdvance reports whether Raft's count of heartbeats without a majority may advance.
func (q *quorumCheck) mayAdvance(n *Node) bool {
	// The present delay decides, since a candidate's request may have passed a queue just before it grew.
	isUndelayed := func(id ledger.NodeID) bool {
		link := n.detector.GetLinkEstimate(id)
		return link.ControlDelay < link.MinRoundTrip+maxCandidateQueueDelay
	}
	if lossDuration := n.detector.GetQuorumLossDuration(); lossDuration > 0 {
		return lossDuration >= maxQuorumWait || slices.ContainsFunc(q.candidateIDs, isUndelayed)
	}
	q.candidateIDs = nil
	// The detector's timeout may be longer than Raft's count, which must not end the term first.
	// It has no timeout before the first answers of a term.
	return !n.detector.HasResponsiveMajority() || n.hasHeardMajorityWithin(checkQuorumHeartbeats/3*n.detector.GetHeartbeatInterval())
}

func (n *Node) hasHeardMajorityWithin(duration time.Duration) bool {
	voterIDs, heardCount := n.membership.GetVoterIDs(), 0
	for _, id := range voterIDs {
		if id == n.options.NodeID || n.now.Sub(n.leadership.followers[id].at) < duration {
			heardCount++
		}
	}
	return heardCount >= cluster.GetMajority(len(voterIDs))
}

// sendHeartbeats also advances Raft's quorum check, unless that is suspended.
func (q *quorumCheck) sendHeartbeats(n *Node) {
	if q.mayAdvance(n) {
		n.raft.Tick()
	} else {
		// Raft accepts a local message only from a local sender.
		_ = n.raft.Step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// replicationProgress finds that a majority gets closer to the end of the leader's log, although the commit index may not move.
type replicationProgress struct {
	// voters holds the state at replicatedAt.
	voters       []voterProgress
	replicatedAt time.Time
}

type voterProgress struct {
	id             ledger.NodeID
	matchIndex     cluster.LogIndex
	deliveredBytes uint64
}

// updateProgress runs before each heartbeat.
func (p *replicationProgress) updateProgress(n *Node) {
	const samplePeriod = 250 * time.Millisecond
	if n.now.Sub(p.replicatedAt) < samplePeriod {
		return
	}
	var voters []voterProgress
	advancedCount, completeCount := 0, 0
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.IsLearner {
			return
		}
		current, isReceiving := voterProgress{id: ledger.NodeID(id), matchIndex: cluster.LogIndex(progress.Match)}, false
		if current.id != n.options.NodeID {
			link := n.detector.GetLinkEstimate(current.id)
			current.deliveredBytes, isReceiving = link.DeliveredBytes, link.IsSaturated
		}
		voters = append(voters, current)
		index := slices.IndexFunc(p.voters, func(previous voterProgress) bool { return previous.id == current.id })
		switch {
		// An append is acknowledged as a whole, which takes long on a slow link.
		case index < 0, current.matchIndex > p.voters[index].matchIndex, isReceiving && current.deliveredBytes > p.voters[index].deliveredBytes:
			advancedCount++
		case current.matchIndex >= n.disk.lastPosition.Index:
			completeCount++
		}
	})
	if advancedCount > 0 && advancedCount+completeCount >= cluster.GetMajority(len(voters)) {
		p.voters, p.replicatedAt = voters, n.now
	}
}
