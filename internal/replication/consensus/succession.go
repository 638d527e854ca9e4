package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// The leader names the follower that campaigns first. All followers apply the
// same entries, so the time that this takes shows whose machine is fastest and
// least loaded. See journal/46-latency-between-machines.md.
const (
	successionSampleInterval = 250 * time.Millisecond
	// laggingPenalty is added to the apply latency of a follower that lacks an entry
	// one heartbeat after its commit: it is distant, or would lose the election.
	laggingPenalty = busyHeartbeatInterval
	// Another follower takes over only with at most this share of the successor's delay.
	successorReplacementPercent = 75
)

type succession struct {
	// successorID is 0 until the first sample ends, and while no follower responds.
	successorID ledger.NodeID
	sampleEndAt time.Time
	// delays holds each follower's sum over the heartbeats of the sample.
	delays map[ledger.NodeID]time.Duration
	// commitIndex is that of the previous heartbeat.
	commitIndex cluster.LogIndex
}

// advanceSuccession runs before each heartbeat.
func (n *Node) advanceSuccession() {
	state := &n.leadership.succession
	var bestID ledger.NodeID
	isSuccessorEligible := false
	n.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		id := ledger.NodeID(raftID)
		if id == n.options.NodeID || raftID == placeholderVoterID || progress.IsLearner {
			return
		}
		isResponsive := n.isResponsive(id)
		state.delays[id] += n.leadership.followers[id].applyLatency
		if !isResponsive || cluster.LogIndex(progress.Match) < state.commitIndex {
			state.delays[id] += laggingPenalty
		}
		if isResponsive && (bestID == 0 || state.delays[id] < state.delays[bestID]) {
			bestID = id
		}
		isSuccessorEligible = isSuccessorEligible || (isResponsive && id == state.successorID)
	})
	state.commitIndex = n.state.CommitIndex
	if n.now.Before(state.sampleEndAt) {
		return
	}
	if !isSuccessorEligible || 100*state.delays[bestID] < successorReplacementPercent*state.delays[state.successorID] {
		state.successorID = bestID
	}
	state.sampleEndAt = n.now.Add(successionSampleInterval)
	clear(state.delays)
}
