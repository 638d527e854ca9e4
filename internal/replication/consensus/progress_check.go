package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// A member with more unapplied entries than this has not caught up.
const maxUnappliedEntries = 256

// ProgressCheck is the leader's state at the start of a check of its followers.
type ProgressCheck struct {
	startAt     time.Time
	commitIndex cluster.LogIndex
}

// StartProgressCheck makes the leader ask every follower for an answer.
func (n *Node) StartProgressCheck() ProgressCheck {
	n.leadership.heartbeatAt = n.now
	for _, follower := range n.leadership.pacedFollowers {
		// Earlier entries must not replace this heartbeat, because their acknowledgements precede the check.
		follower.heartbeatSentAt = time.Time{}
	}
	return ProgressCheck{startAt: n.now, commitIndex: n.state.CommitIndex}
}

// GetCaughtUpIDs returns the leader, and the members that have answered since
// check started, hold what was committed then, and have applied nearly all of it.
func (n *Node) GetCaughtUpIDs(check ProgressCheck) []ledger.NodeID {
	ids := []ledger.NodeID{n.options.NodeID}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		contact := n.leadership.followers[ledger.NodeID(id)]
		if contact.at.After(check.startAt) && cluster.LogIndex(progress.Match) >= check.commitIndex && contact.appliedIndex+maxUnappliedEntries >= check.commitIndex {
			ids = append(ids, ledger.NodeID(id))
		}
	})
	slices.Sort(ids)
	return ids
}

// IsSilentFor reports whether this leader has led for timeout, and has had no message from member id in that time.
func (n *Node) IsSilentFor(id ledger.NodeID, timeout time.Duration) bool {
	return id != n.options.NodeID && n.now.Sub(n.leadership.startedAt) >= timeout && n.now.Sub(n.leadership.followers[id].at) >= timeout
}

// HasUnheardVoter reports whether this leader has had no message from some voter in its term.
func (n *Node) HasUnheardVoter() bool {
	return slices.ContainsFunc(n.membership.GetVoterIDs(), func(id ledger.NodeID) bool {
		return id != n.options.NodeID && n.leadership.followers[id].at.IsZero()
	})
}

// GetIncompleteIDs returns those of caughtUpIDs that still copy old chunks.
func (n *Node) GetIncompleteIDs(caughtUpIDs []ledger.NodeID) (ids []ledger.NodeID) {
	for _, id := range caughtUpIDs {
		if id == n.options.NodeID && n.isLedgerIncomplete() || n.leadership.followers[id].isLedgerIncomplete {
			ids = append(ids, id)
		}
	}
	return ids
}

func (n *Node) isLedgerIncomplete() bool {
	return n.options.IsLedgerIncomplete != nil && n.options.IsLedgerIncomplete()
}
