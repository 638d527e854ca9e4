package consensus

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/sites"
	"hubbard.example/ledgerkv/ledger"
)

// This file adds the evidence against voters to the node's sites.Exclusions.

// placementTarget is the voter to which this node, as the leader of term, has started a transfer.
type placementTarget struct {
	voterID ledger.NodeID
	term    ledger.Term
}

// ExcludeVoter records evidence that a voter, which may be this node, should not lead. It may be called in any role, and
// the other members learn of it through the leader. The placement then omits the voter, it is named as the successor only if no other
// one is current, and it campaigns last. It starts no transfer, and prevents none that an operator requests.
func (n *Node) ExcludeVoter(voterID ledger.NodeID, reason sites.Reason) {
	n.exclusions.ExcludeVoter(voterID, reason, n.now)
}

// IsExcluded reports whether this node knows of a current exclusion of the voter.
func (n *Node) IsExcluded(voterID ledger.NodeID) bool {
	return n.exclusions.IsExcluded(voterID, n.now)
}

// hasUnexcludedMajority reports whether the voters that are neither excluded nor failedID are a majority.
func (n *Node) hasUnexcludedMajority(failedID ledger.NodeID) bool {
	voterIDs, count := n.membership.GetVoterIDs(), 0
	for _, id := range voterIDs {
		if id != failedID && !n.IsExcluded(id) {
			count++
		}
	}
	return count >= cluster.GetMajority(len(voterIDs))
}

// excludeSlowLeader runs on a leader that gives up or loses the leadership because it is slow.
func (n *Node) excludeSlowLeader(slowness detector.Slowness) {
	switch slowness {
	case detector.SaturatedLinks:
		n.ExcludeVoter(n.options.NodeID, sites.SlowLinks)
		n.excludeSitePeers()
	case detector.StarvedCPU:
		n.ExcludeVoter(n.options.NodeID, sites.StarvedCPU)
	case detector.SlowWrites:
		n.ExcludeVoter(n.options.NodeID, sites.SlowWrites)
	default:
		n.ExcludeVoter(n.options.NodeID, sites.SlowStorage)
	}
}

// excludeSitePeers excludes the voters that share a slow uplink with this leader: its links to them have no queue, and those that leave the site have.
func (n *Node) excludeSitePeers() {
	voterIDs := n.membership.GetVoterIDs()
	if !slices.ContainsFunc(voterIDs, func(id ledger.NodeID) bool { return n.sites.IsRemote(id) && n.detector.HasLongQueue(id) }) {
		return
	}
	for _, id := range voterIDs {
		if id != n.options.NodeID && n.detector.IsResponsive(id) && !n.sites.IsRemote(id) && !n.detector.HasLongQueue(id) {
			n.ExcludeVoter(id, sites.SlowLinks)
		}
	}
}

// reviewPlacement follows each change of the state. A target that cannot win still deposes the leader with its term, so its transfer never times out.
func (n *Node) reviewPlacement() {
	if n.state.LeaderID != 0 && n.state.Term > n.placementTarget.term {
		n.endPlacement(n.state.LeaderID)
	}
}

// endPlacement takes the node that leads after a transfer.
func (n *Node) endPlacement(leaderID ledger.NodeID) {
	if targetID := n.placementTarget.voterID; targetID != 0 && targetID != leaderID {
		n.ExcludeVoter(targetID, sites.FailedTransfer)
	}
	n.placementTarget = placementTarget{}
}
