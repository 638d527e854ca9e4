package consensus

import (
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/ledger"
)

// ConfirmDisk takes an operator's statement that the disk is no old copy. It is
// ignored unless this is the start with startID and the disk shows no loss.
func (n *Node) ConfirmDisk(startID uint64) {
	if startID == n.startID && n.GetRejoinState() == cluster.RejoinWaiting {
		n.options.Logger.Warn("disk confirmed by the operator", "log_end", n.lastPosition.String())
		n.recoveryQuery.ConfirmDisk()
	}
}

// GetRejoinState says whether the node may vote with its disk.
func (n *Node) GetRejoinState() cluster.RejoinState {
	switch {
	case n.recoveryQuery == nil:
		return cluster.RejoinJoined
	case n.recoveryQuery.IsDiskConfirmed():
		return cluster.RejoinConfirmed
	case n.metadata.Disk != rejoin.DiskIntact:
		return cluster.RejoinDiskLost
	default:
		return cluster.RejoinWaiting
	}
}

// DescribeRejoin returns what an operator sees of this node before ConfirmDisk.
func (n *Node) DescribeRejoin() cluster.RejoinNode {
	report := n.getReport(0)
	node := cluster.RejoinNode{
		ID: n.options.NodeID, State: n.GetRejoinState(), StartID: n.startID, Term: report.Term,
		LogEnd: cluster.RejoinPosition(report.LogEnd), MinVote: cluster.RejoinPosition(report.MinVoteLogPosition),
	}
	// A running node may commit between the reports of two peers, which would then seem to have lost the entry.
	commitIndex := n.hardState.GetCommit()
	if term, err := n.options.Log.Term(commitIndex); err == nil && n.raft == nil {
		node.Committed = cluster.RejoinPosition{Term: ledger.Term(term), Index: cluster.LogIndex(commitIndex)}
	}
	return node
}
