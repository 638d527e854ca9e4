package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// maxApplyLag, plus twice the commit latency, is how long a usable node may need to apply an entry that it knows of.
const maxApplyLag = 500 * time.Millisecond

// applyTracker follows the calls of Options.Apply, and times how long this node takes to apply one known
// entry at a time. Raft's commit index cannot show a lag: a follower's ends with its own log.
type applyTracker struct {
	index cluster.LogIndex
	// pendingReplies holds Raft's reply for each call that awaits ConfirmApplied.
	pendingReplies []*raftpb.Message

	// leaderAppliedIndex is the highest that the leader of leaderTerm has reported.
	leaderAppliedIndex cluster.LogIndex
	leaderTerm         ledger.Term
	targetIndex        cluster.LogIndex
	targetDueAt        time.Time
	// metApplyDeadline is set if the previous target was applied in time. It is false after a start.
	metApplyDeadline bool
}

// confirmOldest returns the reply for the oldest pending call.
func (a *applyTracker) confirmOldest() *raftpb.Message {
	reply := a.pendingReplies[0]
	a.pendingReplies[0], a.pendingReplies = nil, a.pendingReplies[1:]
	a.index = getEndPosition(reply.Entries).Index
	return reply
}

// recordLeaderIndex keeps the maximum within a term, since an append that has waited in a queue or at a relay carries an index as old as itself.
func (a *applyTracker) recordLeaderIndex(term ledger.Term, appliedIndex cluster.LogIndex) {
	if term != a.leaderTerm || appliedIndex > a.leaderAppliedIndex {
		a.leaderTerm, a.leaderAppliedIndex = term, appliedIndex
	}
}

func (a *applyTracker) advanceTarget(lastIndex cluster.LogIndex, now time.Time, commitLatency time.Duration) {
	// A new leader may have truncated the log below the target.
	lastIndex = max(lastIndex, a.leaderAppliedIndex)
	if a.index >= lastIndex {
		a.targetIndex, a.metApplyDeadline = 0, true
	} else if a.index >= a.targetIndex {
		if a.targetIndex != 0 {
			a.metApplyDeadline = !now.After(a.targetDueAt)
		}
		a.targetIndex, a.targetDueAt = lastIndex, now.Add(maxApplyLag+2*commitLatency)
	}
}

func (a *applyTracker) countLaggingEntries(lastIndex cluster.LogIndex, now time.Time) cluster.LogIndex {
	if a.metApplyDeadline && (a.targetIndex == 0 || !now.After(a.targetDueAt)) {
		return 0
	}
	return max(lastIndex, a.leaderAppliedIndex, a.index) - a.index
}
