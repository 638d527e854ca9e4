package consensus

import (
	"cmp"
	"math"
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// GetProposalBudget returns how many bytes of further entries the links to a majority can carry without a lasting queue.
func (n *Node) GetProposalBudget() int {
	// A voter that is not connected cannot limit the others, nor count among them.
	budgets, voterCount := make([]int, 0, typicalVoterCount), 0
	for _, member := range n.membership.Nodes {
		if member.IsLearner {
			continue
		}
		if voterCount++; member.ID == n.options.NodeID {
			budgets = append(budgets, math.MaxInt)
		} else if n.detector.IsConnected(member.ID) {
			firstHopID := cmp.Or(n.leadership.sender.GetRelayID(member.ID), member.ID)
			budgets = append(budgets, n.detector.GetLinkEstimate(firstHopID).GetBudgetBytes())
		}
	}
	if len(budgets) == 0 {
		return math.MaxInt
	}
	slices.Sort(budgets)
	return budgets[max(len(budgets)-cluster.GetMajority(voterCount), 0)]
}

// typicalVoterCount keeps a slice with one value for each voter on the stack.
const typicalVoterCount = 8
