package node

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/replica"
)

// maxPendingFilterBytes load within about the delay before the members send clients back to a ready node.
const maxPendingFilterBytes = 64 << 20

// describePendingFilters is empty unless a large store still loads its filters. The node answers requests
// meanwhile, but a lookup reads every run that lacks its filter, so clients should stay with the other nodes.
func describePendingFilters(pendingBytes int64) string {
	if pendingBytes <= maxPendingFilterBytes {
		return ""
	}
	return fmt.Sprintf("loading the store's filters, of which %d MiB remain", pendingBytes>>20)
}

func (n *Node) getPendingFilterBytes() int64 {
	if current := n.replicas.Load(); current != nil {
		return current.Replica.GetStore().GetPendingFilterBytes()
	}
	return 0
}

// describeMissingLinks is empty if the node has the links that a request needs.
func describeMissingLinks(status replica.Status, members []cluster.MemberStatus) string {
	if status.Role == cluster.RoleLeader {
		return describeMissingMajority(members)
	}
	for _, member := range members {
		if member.ID == status.LeaderID && !member.Connected {
			return fmt.Sprintf("it has no link to the leader, node %d", member.ID)
		}
	}
	return ""
}

// describeMissingMajority is empty if a leader has links to a majority of the voters.
// Raft's quorum check takes up to two seconds to notice their loss in an idle cluster.
func describeMissingMajority(members []cluster.MemberStatus) string {
	var voterCount, connectedCount int
	for _, member := range members {
		if !member.IsLearner {
			if voterCount++; member.Connected {
				connectedCount++
			}
		}
	}
	if voterCount == 0 || connectedCount >= cluster.GetMajority(voterCount) {
		return ""
	}
	return fmt.Sprintf("the leader has links to %d of %d voters, itself included, which is no majority", connectedCount, voterCount)
}
