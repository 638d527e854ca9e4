package consensus

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/ledger"
)

// ConfirmDisk takes an operator's statement that the disk is no old copy. It is
// ignored unless this is the start with startID and the disk shows no loss.
func (r *Rejoiner) ConfirmDisk(startID uint64) {
	if startID == r.disk.startID && r.GetRejoinState() == cluster.RejoinWaiting {
		r.node.options.Logger.Warn("disk confirmed by the operator", "log_end", r.disk.lastPosition.String())
		r.recoveryQuery.ConfirmDisk()
	}
}

// WaiveMinVotePosition is ConfirmDisk for a node that has rejoined, and whose minimum vote position is in no reachable log.
// A node that has forgotten no acknowledgement may vote by its own log, as in plain Raft. Its term and its incarnation stay.
func (r *Rejoiner) WaiveMinVotePosition(startID uint64) {
	n := r.node
	if r.disk.startID != startID || n.raft == nil {
		return
	}
	if n.DrainReady(); r.disk.isBelowMinVotePosition() && r.disk.isMinVoteWaivable() {
		n.options.Logger.Warn("disk confirmed by the operator; dropping the minimum vote position",
			"min_vote_position", r.disk.metadata.MinVoteLogPosition.String(), "log_end", r.disk.lastPosition.String())
		r.lowerMinVotePosition(r.disk.lastPosition)
	}
}

// GetRejoinState says whether the node may vote with its disk.
func (r *Rejoiner) GetRejoinState() cluster.RejoinState {
	switch {
	case r.recoveryQuery == nil:
		return cluster.RejoinJoined
	case r.recoveryQuery.IsDiskConfirmed():
		return cluster.RejoinConfirmed
	case r.disk.metadata.Disk != rejoin.DiskIntact:
		return cluster.RejoinDiskLost
	case r.disk.metadata.WriterID == rejoin.DroppedTailWriterID:
		return cluster.RejoinUnconfirmable
	default:
		return cluster.RejoinWaiting
	}
}

// DescribeRejoin returns what an operator sees of this node before ConfirmDisk.
func (r *Rejoiner) DescribeRejoin() cluster.RejoinNode {
	n := r.node
	report := r.getReport(0)
	node := cluster.RejoinNode{
		ID: n.options.NodeID, State: r.GetRejoinState(), StartID: r.disk.startID, Term: report.Term,
		LogEnd: cluster.RejoinPosition(report.LogEnd), MinVote: cluster.RejoinPosition(report.MinVoteLogPosition), IsMinVoteWaivable: r.disk.isMinVoteWaivable(),
	}
	if node.State == cluster.RejoinUnconfirmable {
		node.Error = "the last write of its write-ahead log is torn or damaged, and may have been acknowledged"
	}
	commitIndex := r.disk.hardState.GetCommit()
	if n.raft != nil {
		// The WAL may not hold the committed entries yet.
		commitIndex = uint64(n.applied.index)
	}
	if term, err := n.options.Log.Term(commitIndex); err == nil {
		node.Committed = cluster.RejoinPosition{Term: ledger.Term(term), Index: cluster.LogIndex(commitIndex)}
	}
	return node
}

// DescribeRecovery says what a recovering node waits for.
func (r *Rejoiner) DescribeRecovery() string {
	switch {
	case !r.isAdded():
		return fmt.Sprintf("waiting to hear from a member that node %d has been added to the cluster", r.node.options.NodeID)
	case r.recoveryQuery != nil && r.LacksRestoredData():
		return r.recoveryQuery.DescribeWait(r.getReport(0)) +
			". A rejoin cannot be forced, because neither this node nor a reachable peer has the restored data with which the ledger begins. If every disk is lost, run `ledgerkv restore` again"
	case r.recoveryQuery != nil:
		return r.recoveryQuery.DescribeWait(r.getReport(0))
	case r.node.raft == nil:
		return "recording the result of its rejoin"
	default:
		text := fmt.Sprintf("catching up: its log ends at %v and must reach %v", r.disk.writer.syncedPosition, r.disk.metadata.MinVoteLogPosition)
		if r.node.state.LeaderID == 0 && r.disk.isMinVoteWaivable() {
			text += "; if the nodes with that log stay down, see `ledgerkv rejoin --help`"
		}
		return text
	}
}
