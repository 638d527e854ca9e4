package simulation

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// changeIndexes locates the last two configuration changes of a log. An index is 0 if there is no such change.
type changeIndexes struct{ previous, last cluster.LogIndex }

// checkCandidateMembership records the configuration changes of each append, and requires
// that the sender of a pre-vote has applied all of those in its log except the last.
func (n *network) checkCandidateMembership(message *Message) error {
	changes := n.changesByLogEnd[cluster.LogPosition{Term: ledger.Term(message.Raft.GetLogTerm()), Index: cluster.LogIndex(message.Raft.GetIndex())}]
	switch message.Raft.GetType() {
	case raftpb.MsgApp:
		for _, entry := range message.Raft.Entries {
			position := cluster.LogPosition{Term: ledger.Term(entry.GetTerm()), Index: cluster.LogIndex(entry.GetIndex())}
			if entry.GetType() == raftpb.EntryConfChange {
				changes = changeIndexes{previous: changes.last, last: position.Index}
			}
			if changes.last != 0 {
				n.changesByLogEnd[position] = changes
			}
		}
	case raftpb.MsgPreVote:
		if candidate := n.cluster.GetNode(message.From).GetReplica(); candidate != nil && changes.previous != 0 {
			if appliedIndex := candidate.GetStatus().Applied; appliedIndex < changes.previous {
				return fmt.Errorf("node %d campaigns with outdated voters: applied_index=%d, and its log has configuration changes at indexes %d and %d",
					message.From, appliedIndex, changes.previous, changes.last)
			}
		}
	default:
	}
	return nil
}
