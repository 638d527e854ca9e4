package consensus

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// checkIncarnations learns the envelope's incarnations, and reports whether it
// is from the peer's current incarnation to this node's.
func (r *Rejoiner) checkIncarnations(peerID ledger.NodeID, envelope *Envelope) (bool, error) {
	n := r.node
	if bytes.Equal(envelope.incarnations, r.disk.getIncarnationEncoding()) {
		return true, nil
	}
	incarnations, err := envelope.decodeIncarnations()
	if err != nil {
		n.options.Logger.Warn("dropped a malformed Raft message", "peer_id", peerID, "error", err)
		return false, nil
	}
	if err := r.learnIncarnations(incarnations); err != nil {
		return false, err
	}
	known := r.disk.metadata.Incarnations
	isPeriodic := envelope.message.GetType() == raftpb.MsgHeartbeat || envelope.message.GetType() == raftpb.MsgPreVote
	if incarnations[n.options.NodeID] < known[n.options.NodeID] && isPeriodic {
		// The sender missed this node's recovery query. A response without a term or a
		// read context acknowledges nothing, and carries the incarnations.
		n.outbox.sendEmptyResponse(peerID, ledger.GenesisID.Term)
	}
	return incarnations[peerID] == known[peerID] && incarnations[n.options.NodeID] == known[n.options.NodeID], nil
}

// learnIncarnations merges and stores incarnations, and stops counting what the
// earlier incarnations promised.
func (r *Rejoiner) learnIncarnations(incarnations rejoin.Incarnations) error {
	n := r.node
	if !r.disk.metadata.Incarnations.IsRaisedBy(incarnations) {
		return nil
	}
	// What Raft has produced so far is addressed to the earlier incarnations.
	n.DrainReady()
	raised := r.disk.metadata.Incarnations.Merge(incarnations)
	r.disk.incarnationEncoding = nil
	if slices.Contains(raised, n.options.NodeID) {
		return ErrSuperseded
	}
	n.submitWrite(&logWrite{update: wal.Update{Metadata: r.disk.metadata.Encode()}})
	n.election.heldVoteRequests = nil
	for _, peerID := range raised {
		r.resetPeerVotesAndProgress(peerID)
	}
	return nil
}

// resetPeerVotesAndProgress forgets a peer's acknowledgements and votes.
func (r *Rejoiner) resetPeerVotesAndProgress(peerID ledger.NodeID) {
	n := r.node
	switch n.state.Role {
	case cluster.RoleCandidate:
		// A new campaign starts with an empty tally.
		_ = n.raft.Campaign()
	case cluster.RoleLeader:
		peer, isMember := n.membership.GetNode(peerID)
		if !isMember {
			return
		}
		n.leadership.sender.RemoveFollower(peerID)
		// Raft resets a follower's progress only when it leaves and rejoins the
		// configuration. These changes are local and never logged, and the
		// placeholder keeps the majority from shrinking in between.
		n.changeMember(raftpb.ConfChangeAddNode, placeholderVoterID)
		n.changeMember(raftpb.ConfChangeRemoveNode, uint64(peerID))
		n.changeMember(getAddChangeType(peer), uint64(peerID))
		n.changeMember(raftpb.ConfChangeRemoveNode, placeholderVoterID)
	default:
		return
	}
	n.refreshState()
}
