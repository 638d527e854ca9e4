package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/ledger"
)

// knownMembershipInterval is the time between announcements to peers that may not know the known membership.
const knownMembershipInterval = 500 * time.Millisecond

// addKnownMembershipToWrite stores the known membership of each handover together with its entry.
func (n *Node) addKnownMembershipToWrite(write *logWrite) {
	for _, entry := range write.update.Entries {
		// An entry that does not decode stops the replica when it is applied.
		if knownMembership, _, _ := decodeEntry(entry); knownMembership.IsNewerThan(n.metadata.KnownMembership) {
			n.adoptKnownMembership(knownMembership, write)
		}
	}
}

// LearnKnownMembership adopts known membership if it is newer than this node's.
func (n *Node) LearnKnownMembership(knownMembership rejoin.KnownMembership) {
	if knownMembership.IsNewerThan(n.metadata.KnownMembership) {
		write := &logWrite{}
		n.adoptKnownMembership(knownMembership, write)
		n.submitWrite(write)
	}
}

func (n *Node) adoptKnownMembership(knownMembership rejoin.KnownMembership, write *logWrite) {
	n.metadata.KnownMembership, n.logPositionQuery, n.nextProbeAt = knownMembership, nil, n.now
	write.update.Metadata = n.metadata.Encode()
	write.onDurable = func() error { return n.publishKnownMembership(knownMembership) }
}

func (n *Node) publishKnownMembership(knownMembership rejoin.KnownMembership) error {
	if knownMembership.Current == nil {
		return nil
	}
	if err := n.options.OnKnownMembership(knownMembership); err != nil {
		return err
	}
	if knownMembership.IsRetired(n.options.NodeID) {
		return ErrRemoved
	}
	return nil
}

// announceKnownMembership reaches the members that know only nodes which have left. Such
// a member is recovering, so it is silent towards the leader.
func (n *Node) announceKnownMembership() {
	knownMembership, isLeader := n.metadata.KnownMembership, n.state.Role == cluster.RoleLeader
	if knownMembership.Current == nil || n.now.Before(n.nextKnownMembershipAt) || n.state.LeaderID != 0 && !isLeader {
		return
	}
	n.nextKnownMembershipAt = n.now.Add(knownMembershipInterval)
	announcement := rejoin.Announcement{KnownMembership: knownMembership}
	if term, err := n.options.Log.Term(uint64(n.appliedIndex)); err == nil {
		announcement.Committed = cluster.LogPosition{Term: ledger.Term(term), Index: n.appliedIndex}
	}
	for _, node := range knownMembership.GetNodes() {
		if node.ID != n.options.NodeID && (!isLeader || n.now.Sub(n.leadership.followers[node.ID].at) > 2*n.leadership.heartbeatInterval) {
			n.options.Network.Send(node.ID, cluster.ControlStream, announcement.Encode())
		}
	}
}

// HandleAnnouncement learns a peer's known membership and, without a leader, its commit index.
//
// Two nodes that disagree on whether a handover has committed could otherwise
// block every election: one needs the vote of the other, which has the longer
// log and takes itself for no voter.
func (n *Node) HandleAnnouncement(announcement rejoin.Announcement) {
	n.LearnKnownMembership(announcement.KnownMembership)
	committed := announcement.Committed
	if n.raft == nil || n.state.LeaderID != 0 || n.metadata.KnownMembership.Previous == nil || committed.Index <= n.state.CommitIndex {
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
	current := n.metadata.KnownMembership.Current
	return n.options.NodeID <= n.membership.HighestID || current != nil && n.options.NodeID <= current.HighestID
}
