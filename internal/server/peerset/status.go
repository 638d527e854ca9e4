package peerset

import (
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// ListLiveVoters returns the connected voters, including this node.
func (s *Set) ListLiveVoters() (ids []ledger.NodeID) {
	for _, member := range s.ListStatuses() {
		if member.Connected && !member.IsLearner {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// GetMemberBuild returns the zero Build for a node that is not connected.
func (s *Set) GetMemberBuild(id ledger.NodeID) cluster.Build {
	if id == s.config.NodeID {
		return cluster.OwnBuild
	}
	return s.Transport.GetPeerBuild(id)
}

// ListStatuses includes a leaving member until its removal is settled, because a quorum may need it until then.
func (s *Set) ListStatuses() (statuses []cluster.MemberStatus) {
	view := s.view.Load()
	for _, node := range view.nodes {
		if !s.IsRemoved.Load() && !view.knownMembership.IsRetired(node.ID) {
			statuses = append(statuses, cluster.MemberStatus{
				ID:            node.ID,
				PeerAddress:   node.PeerAddress,
				ClientAddress: node.ClientAddress,
				IsLearner:     node.IsLearner,
				Connected:     node.ID == s.config.NodeID || s.Transport.IsConnected(node.ID),
				Build:         s.GetMemberBuild(node.ID),
			})
		}
	}
	return statuses
}
