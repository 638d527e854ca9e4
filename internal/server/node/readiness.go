package node

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/replica"
)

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
