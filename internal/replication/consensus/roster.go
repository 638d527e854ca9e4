package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/ledger"
)

// rosterInterval is the time between announcements to peers that may not know the roster.
const rosterInterval = 500 * time.Millisecond

// addRosterToWrite stores the roster of each handover together with its entry.
func (n *Node) addRosterToWrite(write *logWrite) {
	for _, entry := range write.update.Entries {
		// An entry that does not decode stops the replica when it is applied.
		if roster, _, _ := decodeEntry(entry); roster.IsNewerThan(n.metadata.Roster) {
			n.adoptRoster(roster, write)
		}
	}
}

// LearnRoster adopts roster if it is newer than this node's.
func (n *Node) LearnRoster(roster rejoin.Roster) {
	if roster.IsNewerThan(n.metadata.Roster) {
		write := &logWrite{}
		n.adoptRoster(roster, write)
		n.submitWrite(write)
	}
}

func (n *Node) adoptRoster(roster rejoin.Roster, write *logWrite) {
	n.metadata.Roster, n.floorReview, n.nextProbeAt = roster, nil, n.now
	write.update.Metadata = n.metadata.Encode()
	write.onDurable = func() error { return n.publishRoster(roster) }
}

func (n *Node) publishRoster(roster rejoin.Roster) error {
	if roster.Current == nil {
		return nil
	}
	if err := n.options.OnRoster(roster); err != nil {
		return err
	}
	if roster.IsRetired(n.options.NodeID) {
		return ErrRemoved
	}
	return nil
}

// announceRoster reaches the members that know only nodes which have left. Such
// a member polls, so it is silent towards the leader.
func (n *Node) announceRoster() {
	roster, isLeader := n.metadata.Roster, n.state.Role == cluster.RoleLeader
	if roster.Current == nil || n.now.Before(n.nextRosterAt) || n.state.LeaderID != 0 && !isLeader {
		return
	}
	n.nextRosterAt = n.now.Add(rosterInterval)
	announcement := rejoin.Announcement{Roster: roster}
	if term, err := n.options.Log.Term(uint64(n.appliedIndex)); err == nil {
		announcement.Committed = cluster.LogPosition{Term: ledger.Term(term), Index: n.appliedIndex}
	}
	for _, node := range roster.GetNodes() {
		if node.ID != n.options.NodeID && (!isLeader || n.now.Sub(n.leadership.followers[node.ID].at) > 2*n.leadership.heartbeatInterval) {
			n.options.Network.Send(node.ID, cluster.ControlStream, announcement.Encode())
		}
	}
}

// HandleAnnouncement learns a peer's roster and, without a leader, its commit index.
//
// Two nodes that disagree on whether a handover has committed could otherwise
// block every election: one needs the vote of the other, which has the longer
// log and takes itself for no voter.
func (n *Node) HandleAnnouncement(announcement rejoin.Announcement) {
	n.LearnRoster(announcement.Roster)
	committed := announcement.Committed
	if n.raft == nil || n.state.LeaderID != 0 || n.metadata.Roster.Previous == nil || committed.Index <= n.state.CommitIndex {
		return
	}
	// Raft commits on an empty append only if its log holds that position. The answer is never sent.
	_ = n.raft.Step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(placeholderVoterID)), To: new(uint64(n.options.NodeID)), Term: new(uint64(n.state.Term)),
		LogTerm: new(uint64(committed.Term)), Index: new(uint64(committed.Index)), Commit: new(uint64(committed.Index)),
	})
	_ = n.raft.ForgetLeader()
	n.refreshState()
}

// isAdded reports whether this node knows of the change that made it a member.
func (n *Node) isAdded() bool {
	current := n.metadata.Roster.Current
	return n.options.NodeID <= n.membership.HighestID || current != nil && n.options.NodeID <= current.HighestID
}
