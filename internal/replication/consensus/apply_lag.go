package consensus

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// maxApplyLag, plus twice the commit latency, is how long a usable node may need to apply an entry that it knows of.
const maxApplyLag = 500 * time.Millisecond

// applyLagMonitor times how long this node takes to apply one known entry at a time.
// Raft's commit index cannot show a lag: a follower's ends with its own log.
type applyLagMonitor struct {
	leaderAppliedIndex cluster.LogIndex
	targetIndex        cluster.LogIndex
	targetKnownAt      time.Time
	// wasTimely is set if the previous target was applied in time. It is false after a start.
	wasTimely bool
}

func (n *Node) getLastKnownIndex() cluster.LogIndex {
	return max(n.lastPosition.Index, n.applyLag.leaderAppliedIndex)
}

func (n *Node) isTargetOverdue() bool {
	return n.now.Sub(n.applyLag.targetKnownAt) > maxApplyLag+2*n.election.commitLatency
}

func (n *Node) advanceApplyLag() {
	monitor := &n.applyLag
	if n.state.LeaderID == 0 {
		return
	}
	// A new leader may have truncated the log below the target.
	lastIndex := n.getLastKnownIndex()
	if n.appliedIndex >= lastIndex {
		monitor.targetIndex, monitor.wasTimely = 0, true
	} else if n.appliedIndex >= monitor.targetIndex {
		if monitor.targetIndex != 0 {
			monitor.wasTimely = !n.isTargetOverdue()
		}
		monitor.targetIndex, monitor.targetKnownAt = lastIndex, n.now
	}
}

// CountLaggingEntries returns the number of known, unapplied entries if this node
// applies them too late to be of use to clients, and otherwise 0.
func (n *Node) CountLaggingEntries() cluster.LogIndex {
	if n.applyLag.wasTimely && (n.applyLag.targetIndex == 0 || !n.isTargetOverdue()) {
		return 0
	}
	return max(n.getLastKnownIndex(), n.appliedIndex) - n.appliedIndex
}
