package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// A leader that applies nothing for this long, while a follower does, hands over.
	stalledDiskTimeout = time.Second
	minTransferTimeout = 50 * time.Millisecond
)

type leadership struct {
	// firstIndex is that of the term's first entry.
	firstIndex cluster.LogIndex

	heartbeatInterval time.Duration
	heartbeatAt       time.Time
	slowdownAt        time.Time
	sample            loadSample
	followers         map[ledger.NodeID]followerContact
	backlogPacer      backlogPacer
	succession        succession

	// One proposal at a time is timed, for the commit latency hint.
	timedIndex cluster.LogIndex
	timedAt    time.Time

	applyProgressAt time.Time
	applyExtension  timeoutExtension
	resigning       bool
	transferAbortAt time.Time
	lastSuccessorID ledger.NodeID
	stealHandoverAt time.Time
}

type followerContact struct {
	at time.Time
	hints
}

func (n *Node) startLeadership() {
	n.leadership = leadership{
		// The load is unknown, so the previous leader's interval continues.
		heartbeatInterval: max(n.election.heartbeatInterval, busyHeartbeatInterval),
		heartbeatAt:       n.now.Add(busyHeartbeatInterval),
		slowdownAt:        n.now.Add(slowdownDelay),
		sample:            loadSample{startAt: n.now},
		followers:         map[ledger.NodeID]followerContact{},
		succession:        succession{sampleEndAt: n.now.Add(successionSampleInterval), delays: map[ledger.NodeID]time.Duration{}},
		applyProgressAt:   n.now,
		stealHandoverAt:   n.now.Add(stealHandoverDelay),
		resigning:         n.leadership.resigning,
	}
	n.election.leaderID, n.election.successorID, n.election.failedRoundCount = 0, 0, 0
	// A new leader's own progress ends before the entry that it has just appended.
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if ledger.NodeID(id) == n.options.NodeID {
			n.leadership.firstIndex = cluster.LogIndex(progress.Match) + 1
		}
	})
}

func (l *leadership) recordApplyProgress(now time.Time) {
	l.applyProgressAt, l.applyExtension = now, timeoutExtension{}
}

func (n *Node) recordProposal(payloadBytes int) {
	state := &n.leadership
	if state.timedIndex == 0 {
		state.timedIndex, state.timedAt = n.lastPosition.Index, n.now
	}
	state.recordLoad(payloadBytes, n.now)
	state.backlogPacer.recordProposal(payloadBytes)
}

// advanceLeadership runs on the leader.
func (n *Node) advanceLeadership() time.Time {
	state := &n.leadership
	if state.timedIndex != 0 && n.state.CommitIndex >= state.timedIndex {
		n.election.commitLatency = smoothLatency(n.election.commitLatency, n.now.Sub(state.timedAt))
		state.timedIndex = 0
	}
	if n.appliedIndex >= n.state.CommitIndex {
		state.recordApplyProgress(n.now)
	}
	state.backlogPacer.refillCredit(n.now, n.election.commitLatency)
	n.advanceTransfer()
	if !n.now.Before(state.heartbeatAt) {
		n.updateBacklogPacer()
		n.advanceSuccession()
		n.checkStealTime()
		n.sendHeartbeat()
	}
	if n.state.Transferring && state.transferAbortAt.Before(state.heartbeatAt) {
		return state.transferAbortAt
	}
	return state.heartbeatAt
}

// Resign hands leadership to a follower, and stops this node from campaigning.
// It continues to vote and to acknowledge.
func (n *Node) Resign() {
	n.leadership.resigning = true
}

func (n *Node) advanceTransfer() {
	state := &n.leadership
	if n.state.Transferring {
		if !n.now.Before(state.transferAbortAt) {
			n.raft.TransferLeader(uint64(n.options.NodeID))
			n.refreshState()
		}
		return
	}
	stalled := n.now.Sub(state.applyProgressAt) > stalledDiskTimeout
	if !state.resigning && !stalled {
		return
	}
	successorID := n.chooseSuccessor()
	if successorID == 0 || (!state.resigning && state.followers[successorID].appliedIndex <= n.appliedIndex) {
		return
	}
	n.startTransfer(successorID, stalled)
}

// TransferLeadership starts to hand over to successorID, or to the best voter if
// that is 0, and reports whether it did. The attempt may fail without notice.
func (n *Node) TransferLeadership(successorID ledger.NodeID) bool {
	if successorID == 0 {
		successorID = n.chooseSuccessor()
	}
	if successorID == 0 || successorID == n.options.NodeID || n.state.Role != cluster.RoleLeader || n.state.Transferring {
		return false
	}
	n.startTransfer(successorID, false)
	return true
}

func (n *Node) startTransfer(successorID ledger.NodeID, stalled bool) {
	state := &n.leadership
	n.options.Logger.Info("handing over leadership", "successor_id", successorID, "term", n.state.Term, "disk_stalled", stalled)
	state.lastSuccessorID, state.applyProgressAt = successorID, n.now
	state.transferAbortAt = n.now.Add(minTransferTimeout + 4*n.election.commitLatency)
	n.raft.TransferLeader(uint64(successorID))
	n.refreshState()
}

// chooseSuccessor returns the responsive follower that can serve soonest, or 0.
// It does not choose the same one twice in a row if there is another.
func (n *Node) chooseSuccessor() (successorID ledger.NodeID) {
	state := &n.leadership
	var bestScore cluster.LogIndex
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		contact, found := state.followers[ledger.NodeID(id)]
		if !found || progress.IsLearner || n.now.Sub(contact.at) > 2*state.heartbeatInterval+2*n.election.commitLatency {
			return
		}
		score := 2 + cluster.LogIndex(progress.Match) + contact.appliedIndex
		if ledger.NodeID(id) == state.lastSuccessorID {
			score = 1
		}
		if score > bestScore {
			successorID, bestScore = ledger.NodeID(id), score
		}
	})
	return successorID
}
