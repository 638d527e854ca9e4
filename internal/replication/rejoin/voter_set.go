package rejoin

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// voterSet is one set of voters, as this node sees it.
type voterSet struct {
	peerIDs []ledger.NodeID
	// hasSelf is set if this node is one of the voters.
	hasSelf bool
}

func newVoterSet(voterIDs []ledger.NodeID, nodeID ledger.NodeID) voterSet {
	peerIDs := slices.DeleteFunc(slices.Clone(voterIDs), func(id ledger.NodeID) bool { return id == nodeID })
	return voterSet{peerIDs: peerIDs, hasSelf: len(peerIDs) < len(voterIDs)}
}

func (s voterSet) getVoterCount() int {
	if s.hasSelf {
		return len(s.peerIDs) + 1
	}
	return len(s.peerIDs)
}

// getToleratedCount returns the number of disks whose loss no majority depends on.
func (s voterSet) getToleratedCount() int {
	return s.getVoterCount() - cluster.GetMajority(s.getVoterCount())
}

// getQuorumSize returns the number of peers that meets every majority. Together
// with this node, if that is a voter, they are a majority, and so also meet every
// majority of the next membership.
func (s voterSet) getQuorumSize() int {
	if !s.hasSelf {
		return cluster.GetMajority(len(s.peerIDs))
	}
	return s.getToleratedCount() + 1
}
