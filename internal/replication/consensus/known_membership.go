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

// addKnownMembershipToWrite stores the known membership of each configuration change together with its entry.
func (r *Rejoiner) addKnownMembershipToWrite(write *logWrite) {
	for _, entry := range write.update.Entries {
		// An entry that does not decode stops the replica when it is applied.
		knownMembership, _, _ := decodeEntry(entry)
		if knownMembership.IsNewerThan(r.loggedKnownMembership) {
			r.loggedKnownMembership = knownMembership
		}
		if knownMembership.IsNewerThan(r.disk.metadata.KnownMembership) {
			r.adoptKnownMembership(knownMembership, write)
		}
	}
}

// GetKnownMembership returns the newest membership that this node has heard of. It can be ahead of the applied one.
func (r *Rejoiner) GetKnownMembership() rejoin.KnownMembership {
	return r.disk.metadata.KnownMembership
}

// LearnKnownMembership adopts known membership if it is newer than this node's.
func (r *Rejoiner) LearnKnownMembership(knownMembership rejoin.KnownMembership) {
	if knownMembership.IsNewerThan(r.disk.metadata.KnownMembership) {
		write := &logWrite{}
		r.adoptKnownMembership(knownMembership, write)
		r.node.submitWrite(write)
	}
}

func (r *Rejoiner) adoptKnownMembership(knownMembership rejoin.KnownMembership, write *logWrite) {
	r.disk.metadata.KnownMembership, r.logPositionQuery, r.nextProbeAt = knownMembership, nil, r.node.now
	write.update.Metadata = r.disk.metadata.Encode()
	write.onDurable = func() error { return r.publishKnownMembership(knownMembership) }
}

func (r *Rejoiner) publishKnownMembership(knownMembership rejoin.KnownMembership) error {
	if knownMembership.Current == nil {
		return nil
	}
	if err := r.node.options.OnKnownMembership(knownMembership); err != nil {
		return err
	}
	if knownMembership.IsRetired(r.node.options.NodeID) {
		return ErrRemoved
	}
	return nil
}

// announceKnownMembership reaches the members that know only nodes which have left. Such
// a member is recovering, so it is silent towards the leader.
func (r *Rejoiner) announceKnownMembership() {
	n := r.node
	knownMembership, isLeader := r.disk.metadata.KnownMembership, n.state.Role == cluster.RoleLeader
	if knownMembership.Current == nil || n.now.Before(r.nextKnownMembershipAt) || n.state.LeaderID != 0 && !isLeader {
		return
	}
	r.nextKnownMembershipAt = n.now.Add(knownMembershipInterval)
	announcement := rejoin.Announcement{KnownMembership: knownMembership}
	if term, err := n.options.Log.Term(uint64(n.applied.index)); err == nil {
		announcement.Committed = cluster.LogPosition{Term: ledger.Term(term), Index: n.applied.index}
	}
	for _, node := range knownMembership.GetNodes() {
		if node.ID != n.options.NodeID && (!isLeader || n.now.Sub(n.leadership.followers[node.ID].at) > 2*n.detector.GetHeartbeatInterval()) {
			n.options.Network.Send(node.ID, cluster.ControlStream, announcement.Encode())
		}
	}
}

// HandleAnnouncement learns a peer's known membership and, without a leader, its commit index.
//
// Two nodes that disagree on whether a configuration change has committed could otherwise
// block every election: one needs the vote of the other, which has the longer
// log and takes itself for no voter.
func (r *Rejoiner) HandleAnnouncement(announcement rejoin.Announcement) {
	n := r.node
	r.LearnKnownMembership(announcement.KnownMembership)
	committed := announcement.Committed
	if n.raft == nil || n.state.LeaderID != 0 || r.disk.metadata.KnownMembership.Previous == nil || committed.Index <= n.state.CommitIndex {
		return
	}
	// Raft commits on an empty append only if its log holds that position.
	r.stepLocalAppend(n.state.Term, &raftpb.Message{LogTerm: new(uint64(committed.Term)), Index: new(uint64(committed.Index)), Commit: new(uint64(committed.Index))})
}

// isAdded reports whether this node knows of the change that made it a member.
func (r *Rejoiner) isAdded() bool {
	n := r.node
	current := r.disk.metadata.KnownMembership.Current
	return n.options.NodeID <= n.membership.HighestID || current != nil && n.options.NodeID <= current.HighestID
}
