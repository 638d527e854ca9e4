package node

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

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
