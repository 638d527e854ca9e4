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
	// hasCandidate is set once a peer that this node can answer has asked for its vote.
	hasCandidate bool
}

func (q *quorumCheck) recordCandidate(n *Node, candidateID ledger.NodeID) {
	link := n.detector.GetLinkEstimate(candidateID)
	q.hasCandidate = q.hasCandidate || link.ControlDelay < link.MinRoundTrip+maxCandidateQueueDelay
}

// sendHeartbeats also advances Raft's quorum check, unless that is suspended.
func (q *quorumCheck) sendHeartbeats(n *Node) {
	lossDuration := n.detector.GetQuorumLossDuration()
	if lossDuration == 0 {
		q.hasCandidate = false
	}
	if lossDuration == 0 || lossDuration >= maxQuorumWait || q.hasCandidate {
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
