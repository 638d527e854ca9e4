package consensus

import (
	"math"
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// Across sites, the batches of a term start at firstBatchBytes, and at most double its proposed bytes.
const firstBatchBytes = 1 << 10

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
			budgets = append(budgets, n.detector.GetLinkEstimate(n.getFirstHopID(member.ID)).GetBudgetBytes())
		}
	}
	if len(budgets) == 0 {
		return math.MaxInt
	}
	slices.Sort(budgets)
	budgetBytes := budgets[max(len(budgets)-cluster.GetMajority(voterCount), 0)]
	if n.detector.IsMajorityDistant() {
		// The requests that an election has held would form one batch, which commits only once all of it has crossed a link.
		return min(budgetBytes, max(n.leadership.proposedBytes, firstBatchBytes))
	}
	return budgetBytes
}

// getFirstHopID returns the follower whose link carries the entries for followerID.
func (n *Node) getFirstHopID(followerID ledger.NodeID) ledger.NodeID {
	return n.leadership.sender.GetFirstHopID(followerID)
}

// typicalVoterCount keeps a slice with one value for each voter on the stack.
const typicalVoterCount = 8
